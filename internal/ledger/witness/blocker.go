package witness

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// BlockReason says why a ledger keeps a restarted one from serving.
type BlockReason string

// Values of BlockReason.
const (
	// BlockSilent is for a witness that has not answered.
	BlockSilent BlockReason = "silent"
	// BlockClock is for a witness whose time is behind after an unmeasured outage, or for the leader's own ledger
	// while its clocks are not synchronized.
	BlockClock BlockReason = "clock"
	// BlockStopped is for a witness that has lost blocks itself.
	BlockStopped BlockReason = "stopped"
	// BlockAnswer is for an answer that is not final yet, or that the machine refuses.
	BlockAnswer BlockReason = "answer"
	// BlockWaiting is for a ledger that waits for its own witnesses.
	BlockWaiting BlockReason = "waiting"
	// BlockCopy is for the leader's own ledger, which has too few original disks.
	BlockCopy BlockReason = "copy"
	// BlockPermit is for the leader's own ledger, which has original disks and lacks the permit of its restore.
	BlockPermit BlockReason = "permit"
)

// Blocker is a ledger for which a restarted leader waits.
type Blocker struct {
	Ledger ir.LedgerID `json:"ledger"`
	Reason BlockReason `json:"reason"`
	// TimeLead is set for BlockClock, and Refusal for BlockAnswer unless the answer is being applied.
	TimeLead time.Duration `json:"time_lead_ns,omitempty"`
	Refusal  *ir.Error     `json:"refusal,omitempty"`
}

// AwaitsClockSync reports whether the waiting ledger is its own blocker, because its clocks are not synchronized.
func (b Blocker) AwaitsClockSync() bool { return b.Reason == BlockClock && b.TimeLead == 0 }

// AwaitsRestore reports whether the waiting ledger is its own blocker until a restore is finished. No skip ends that.
func (b Blocker) AwaitsRestore() bool { return b.Reason == BlockCopy || b.Reason == BlockPermit }

// IsContradiction reports whether the ledger has shown a block that the waiting one lacks.
func (b Blocker) IsContradiction() bool {
	return b.Refusal != nil && b.Refusal.Code == ir.CodeRolledBack
}
