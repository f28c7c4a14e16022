package sim

import (
	"crypto/sha256"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// getClockSkew returns the constant clock offset of the process name, and draws it at the first call.
func (s *simulation) getClockSkew(name string) time.Duration {
	if _, ok := s.clockSkews[name]; !ok && s.plan.maxClockSkew > 0 {
		limit := s.plan.maxClockSkew.Std()
		s.clockSkews[name] = s.drawDuration(2*limit) - limit
	}
	return s.clockSkews[name]
}

// recordAdmission also checks that blockTime has not gained on true time, which would shorten
// challenge windows. A clock that jumps can move the median, so the check ends with the first jump.
func (s *simulation) recordAdmission(l *ledgerState, transaction []byte, blockTime ir.Time) {
	if hash := sha256.Sum256(transaction); l.admissions[hash].IsZero() {
		l.admissions[hash] = s.World.Now()
	}
	offset := blockTime.Sub(s.getTime())
	l.minTimeOffset = min(l.minTimeOffset, offset)
	if gain := offset - l.minTimeOffset; gain > clockTolerance && !l.hasClockJumped {
		s.fail(CheckBlockTime, "the block time of %s has gained %d ms on true time", l.name, gain)
	}
}

// checkBlockTime checks a block's time, and the true time of its first application.
func (s *simulation) checkBlockTime(l *ledgerState, replica string, block statemachine.Block) {
	finalityDelay := s.Registry.GetLedger(l.id).FinalityDelay
	if early := block.Time.Add(finalityDelay).Sub(s.getTime()); early > clockTolerance+s.plan.maxClockSkew {
		s.fail(CheckEarlyApply, "%s applied height %d %d ms before its finality", replica, block.Height, early)
	}
	for _, transaction := range block.Transactions {
		if age := s.World.Now().Sub(l.admissions[sha256.Sum256(transaction)]); age < finalityDelay.Std() {
			s.fail(CheckEarlyApply, "%s applied height %d %s after a transaction's admission; the finality delay is %d ms", replica, block.Height, age, finalityDelay)
		}
	}
	if block.Time < l.blockTime {
		s.fail(CheckBlockTime, "height %d of %s has time %d, after time %d", block.Height, l.name, block.Time, l.blockTime)
	}
}
