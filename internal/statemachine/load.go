package statemachine

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Load is what a leader has measured since its previous Load.
type Load struct {
	Now ir.Time
	// ApplyLag is the mean time from a block's finality to the start of its Apply.
	ApplyLag time.Duration
	// CommitLag is the time that the last entry took from the log to its commit and the leader's disk, or
	// that the next one has taken so far if that is longer.
	CommitLag time.Duration
	// CommittedCount transactions with CommittedSize bytes have completed that.
	CommittedCount, CommittedSize int
	// The leader was busy for BusyTime with BlockCount blocks, whose TransactionCount transactions had Size bytes.
	BusyTime                           time.Duration
	BlockCount, TransactionCount, Size int
}
