package client

import (
	"context"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// maxSigningLead is how far the local time may be ahead of a ledger's and still date a transaction whose
// Acknowledged is above 0. Those in flight then stay valid if a ledger that is behind steps forward.
const maxSigningLead = ir.MaxValidity - 2*ir.DefaultValidity

// timeSample is a time that a ledger reported.
type timeSample struct {
	ledgerTime ir.Time
	receivedAt time.Time
}

// ledgerClocks estimates the ledgers' times. A ledger refuses a producer's first transaction that is dated ahead.
type ledgerClocks struct {
	// samples maps an ir.LedgerID to its latest timeSample.
	samples sync.Map
}

// recordTime ignores a timeMs of 0, which a replica of an earlier release reports.
func (l *ledgerClocks) recordTime(ledger ir.LedgerID, timeMs uint64) {
	if timeMs > 0 {
		l.samples.Store(ledger, timeSample{ledgerTime: ir.Time(timeMs), receivedAt: time.Now()})
	}
}

// getTimes returns the local time and ledger's time, which defaults to the local time.
func (l *ledgerClocks) getTimes(ledger ir.LedgerID) (localTime, ledgerTime ir.Time) {
	now := ir.Time(time.Now().UnixMilli())
	if stored, isKnown := l.samples.Load(ledger); isKnown {
		sample := stored.(timeSample)
		return now, sample.ledgerTime.Add(ir.Duration(time.Since(sample.receivedAt).Milliseconds()))
	}
	return now, now
}

// estimateTime returns the earlier of the local time and ledger's time.
func (l *ledgerClocks) estimateTime(ledger ir.LedgerID) ir.Time {
	localTime, ledgerTime := l.getTimes(ledger)
	return min(localTime, ledgerTime)
}

// estimateMaxTime returns the later of the local time and ledger's time.
func (l *ledgerClocks) estimateMaxTime(ledger ir.LedgerID) ir.Time {
	localTime, ledgerTime := l.getTimes(ledger)
	return max(localTime, ledgerTime)
}

// GetKeyTime returns the KeyCreatedAt for a new idempotency key on the ledger called ledgerName. Unlike time.Now, it
// is not ahead of that ledger, if the ledger answers. It makes no request that a write would not make.
func (c *Client) GetKeyTime(ctx context.Context, ledgerName string) (time.Time, error) {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return time.Time{}, err
	}
	c.awaitReplicas(ctx, ledger)
	keyTime := c.clocks.estimateTime(ledger).Std()
	c.lastKeyTimeMs.Store(keyTime.UnixMilli())
	return keyTime, ctx.Err()
}
