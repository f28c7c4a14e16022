package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// skipInterval is the time between the operator's checks for ledgers that wait for their witnesses.
	skipInterval = time.Second
	// rollbackSkipDelay is the time after a rollback from which an operator may wrongly skip the silent witnesses.
	rollbackSkipDelay = 5 * ir.Second
)

// skipWitnesses runs `ledger skip-witness` where selectSkip allows it, now and at every skipInterval.
func (s *simulation) skipWitnesses() {
	for _, l := range s.ledgers {
		for _, name := range l.replicas {
			replica := s.GetReplica(name)
			if replica == nil {
				continue
			}
			s.announceRestore(l, name)
			s.dismissStoppingWitness(l, name)
			for _, blocker := range replica.ListBlockers() {
				if reason := s.selectSkip(l, replica, blocker); reason != "" {
					s.logger.Info("a witness is skipped", "ledger", l.name, "witness", blocker.Ledger, "reason", reason)
					s.count("run/witness_skipped_" + reason)
					s.World.Post(name, func() { replica.SkipWitnesses([]ir.LedgerID{blocker.Ledger}) })
				}
			}
		}
	}
	s.World.After(skipInterval, s.skipWitnesses)
}

// dismissStoppingWitness is the remedy for a ledger that has its current disks, and that a witness's batch has stopped.
func (s *simulation) dismissStoppingWitness(l *ledgerState, name string) {
	r, replica := s.rollback, s.GetReplica(name)
	machine, isServing := replica.Peek().(*monitoredMachine)
	if !isServing || machine.GetStoppingWitness() == 0 || r.hasHappened(l) && !l.hasRevision(r.restoreRevision) {
		return
	}
	witness := machine.GetStoppingWitness()
	s.World.Post(name, func() { replica.SkipWitnesses([]ir.LedgerID{witness}) })
}

// announceRestore sends the replica of l called name the request that `ledger restore` repeats until every other
// ledger has its revision.
func (s *simulation) announceRestore(l *ledgerState, name string) {
	r, replica := s.rollback, s.GetReplica(name)
	blockers := replica.ListBlockers()
	if r == nil || r.restoreRevision == 0 || l == r.ledger || len(blockers) == 0 {
		return
	}
	lacksRevision := func(other *ledgerState) bool { return other != r.ledger && !other.hasRevision(r.restoreRevision) }
	isBehind := func(b witness.Blocker) bool { return b.Ledger == r.ledger.id && b.Reason == witness.BlockClock }
	if slices.ContainsFunc(s.ledgers, lacksRevision) && !slices.ContainsFunc(blockers, isBehind) {
		s.count("run/witness_skipped_by_restore")
		s.World.Post(name, func() {
			_, _ = replica.SkipRestoredWitnesses([]ir.LedgerID{r.ledger.id}, s.getTime()) // A refused one is repeated.
		})
	}
}

// selectSkip returns why the operator lets the leader of l serve without blocker, or "".
func (s *simulation) selectSkip(l *ledgerState, leader *ledger.Replica, blocker witness.Blocker) string {
	r := s.rollback
	// Every printed remedy that skips a witness requires this, because a skip also ends the check of the time.
	hasNoFastTime := l.clock.step.offset <= 0 && leader.GetStatus().OwnClockOffset > -maxFollowedStep
	switch isRolledBack := r.hasHappened(l) && r.restoreRevision == 0; {
	case isRolledBack && r.isSkipPlanned && blocker.Reason == witness.BlockSilent && hasNoFastTime &&
		s.getTime().Sub(r.time) > rollbackSkipDelay:
		r.isSkipped = true
		return "after_rollback"
	case isRolledBack:
	case blocker.Reason == witness.BlockClock && s.getLedger(blocker.Ledger).clock.hasStepped &&
		l.clock.step.offset == 0 && hasNoFastTime:
		return "with_slow_time"
	case s.theft.hasValidatorKeys(s.getLedger(blocker.Ledger)) && blocker.Reason == witness.BlockStopped:
		return "after_theft"
	case isContradiction(blocker) && (!r.hasHappened(l) || l.hasRevision(r.restoreRevision)):
		// This is the condition of the remedy that `health` prints. The operator does not know what was forged.
		if !l.forged.explainsRefusal(blocker.Refusal) && !s.theft.hasValidatorKeys(l) {
			s.fail(CheckFalseStop, "%s waits without a loss or a forgery: %v", l.name, blocker.Refusal)
		}
		return "with_current_disks"
	}
	return ""
}

func isContradiction(blocker witness.Blocker) bool {
	return blocker.Refusal != nil && blocker.Refusal.Code == ir.CodeRolledBack
}

// isContradicted reports whether l waits because a witness has accepted a block that l lacks, or its disks are copies.
func (s *simulation) isContradicted(l *ledgerState) bool {
	return slices.ContainsFunc(l.replicas, func(name string) bool {
		replica := s.GetReplica(name)
		return replica != nil && slices.ContainsFunc(replica.ListBlockers(), func(blocker witness.Blocker) bool {
			return isContradiction(blocker) || blocker.Reason == witness.BlockCopy
		})
	})
}

// describeWaits lists the ledgers that wait for their witnesses, for the text of a failure.
func (s *simulation) describeWaits() (text string) {
	for _, l := range s.ledgers {
		for _, name := range l.replicas {
			if replica := s.GetReplica(name); replica != nil && len(replica.ListBlockers()) > 0 {
				text += fmt.Sprintf("; %s waits for %+v", name, replica.ListBlockers())
			}
		}
	}
	return text
}
