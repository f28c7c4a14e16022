package promises

import (
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A restored ledger names the sequences that its lost blocks may have saved or decided. After the restore, an answer
// about such a message may be missing. No answer may contradict another, and no message may execute twice.

// runEnd is later than every answer.
const runEnd = time.Duration(math.MaxInt64)

// isRestoredAt reports whether an answer at answeredAt may have followed a restore of ledger.
func (c *checker) isRestoredAt(ledger string, answeredAt time.Duration) bool {
	restore, isRestored := c.Restores[ledger]
	return isRestored && answeredAt >= restore.At-c.tolerance
}

// isSaveLost reports whether the source of a message may have forgotten it at answeredAt.
func (c *checker) isSaveLost(reference Reference, answeredAt time.Duration) bool {
	flow, send := c.getSend(reference)
	return containsSequence(flow.LostSaves, send.Sequence) && c.isRestoredAt(flow.Source, answeredAt)
}

// isDecisionLost is isSaveLost for the destination.
func (c *checker) isDecisionLost(reference Reference, answeredAt time.Duration) bool {
	flow, send := c.getSend(reference)
	return containsSequence(flow.LostDecisions, send.Sequence) && c.isRestoredAt(flow.Destination, answeredAt)
}

func (c *checker) isLost(reference Reference, answeredAt time.Duration) bool {
	return c.isSaveLost(reference, answeredAt) || c.isDecisionLost(reference, answeredAt)
}

// mayNeedResolution also holds for a message whose settlement its source may have lost: the destination may have
// released the outcome.
func (c *checker) mayNeedResolution(reference Reference, answeredAt time.Duration) bool {
	flow, send := c.getSend(reference)
	return c.isDecisionLost(reference, answeredAt) ||
		c.isRestoredAt(flow.Source, answeredAt) && send.Sequence <= c.Restores[flow.Source].Offset
}

// lacksOutcomeByRestore reports whether a restore explains that the source of a message has no outcome at the end.
func (c *checker) lacksOutcomeByRestore(reference Reference) bool {
	return c.isSaveLost(reference, runEnd) || c.needsResolution[reference] && c.mayNeedResolution(reference, runEnd)
}

// isRenumbered reports whether a restore of ledger lies between two cursors of its inbox.
func (c *checker) isRenumbered(ledger string, earlier, later uint64) bool {
	return earlier/ir.IncarnationSpan < later/ir.IncarnationSpan && earlier < c.Restores[ledger].Offset
}

// isEntryOfBackup reports whether later is first under the cursor of another incarnation, and no second execution.
// A backup may have later messages of a range of LostDecisions, but never its first.
func (c *checker) isEntryOfBackup(ledger string, first, later Entry) bool {
	isRenumbered := c.isRenumbered(ledger, first.Cursor, later.Cursor)
	first.Cursor, first.SeenAt, later.Cursor, later.SeenAt = first.Cursor%ir.IncarnationSpan, 0, later.Cursor%ir.IncarnationSpan, 0
	startsRange := func(lost SequenceRange) bool { return lost.First == later.Sequence }
	return isRenumbered && first == later && !slices.ContainsFunc(c.Flows[later.FlowIndex].LostDecisions, startsRange)
}
