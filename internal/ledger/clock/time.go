package clock

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/ir"
)

// IsKnown reports whether the replica has heard from a leader or, as the leader, from a quorum.
func (c *Clock) IsKnown() bool { return c.isKnown }

// IsMedian reports whether this replica has computed the time as the current leader.
func (c *Clock) IsMedian() bool { return c.isMedian }

// StopLeading drops what only a leader has.
func (c *Clock) StopLeading() {
	c.isMedian, c.refusedStep, c.skipped, c.uncommittedSteps = false, 0, c.getUncommittedSkip(), nil
}

// GetLedgerOffset returns the ledger's time minus the monotonic time.
func (c *Clock) GetLedgerOffset() time.Duration { return c.ledgerOffset }

// GetStampOffset returns a leader's block time minus the monotonic time. A follower has an upper bound of it.
func (c *Clock) GetStampOffset() time.Duration { return c.stampOffset }

// GetMaxTime returns a time by which every block that any replica has applied is final.
func (c *Clock) GetMaxTime() time.Duration { return c.env.Elapsed() + c.maxOffset }

// GetTimeBounds returns the bounds of the ledger's current time.
func (c *Clock) GetTimeBounds() TimeBounds {
	now := c.env.Elapsed()
	return TimeBounds{Low: now + c.ledgerOffset, High: now + c.stampOffset, Steps: c.getRecentSteps()}
}

// GetQuorumTime returns the time that decides finality.
func (c *Clock) GetQuorumTime() time.Duration { return c.env.Elapsed() + c.offset - c.finalityMargin }

// GetLedgerTime is ahead of GetQuorumTime while a forward step does not count for finality yet.
func (c *Clock) GetLedgerTime() time.Duration { return c.env.Elapsed() + c.ledgerOffset }

// GetBlockTime returns the time of a block that closes at the monotonic time now. It rounds up, so that a block's time
// is not before its transactions' arrival.
func (c *Clock) GetBlockTime(now time.Duration, lastBlockTime ir.Time) ir.Time {
	offset := c.stampOffset
	if now < c.warmupEnd {
		offset = max(offset, c.warmupOffset)
	}
	return max(ir.Time((now + offset + time.Millisecond - 1).Milliseconds()), lastBlockTime)
}

// ToValue converts a block time, and saturates at never.
func ToValue(blockTime ir.Time) time.Duration {
	return time.Duration(min(int64(blockTime), eventloop.Never.Milliseconds()+1)) * time.Millisecond
}

// ToDeadline returns the monotonic time at which the quorum's clock reaches value.
func (c *Clock) ToDeadline(value time.Duration) time.Duration {
	if value >= eventloop.Never {
		return eventloop.Never
	}
	return value - c.offset + c.finalityMargin
}
