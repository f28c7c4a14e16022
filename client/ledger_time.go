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

// ledgerClocks estimates the ledgers' times.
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

// getLedgerTime returns ledger's time at the local time now, which is also the default.
func (l *ledgerClocks) getLedgerTime(ledger ir.LedgerID, now time.Time) ir.Time {
	if stored, isKnown := l.samples.Load(ledger); isKnown {
		sample := stored.(timeSample)
		return sample.ledgerTime.Add(ir.Duration(max(now.Sub(sample.receivedAt), 0).Milliseconds()))
	}
	return ir.Time(now.UnixMilli())
}

// estimateTime returns the earlier of the local time and ledger's time.
func (l *ledgerClocks) estimateTime(ledger ir.LedgerID) ir.Time {
	now := time.Now()
	return min(ir.Time(now.UnixMilli()), l.getLedgerTime(ledger, now))
}

// estimateMaxTime returns the later of the local time and ledger's time.
func (l *ledgerClocks) estimateMaxTime(ledger ir.LedgerID) ir.Time {
	now := time.Now()
	return max(ir.Time(now.UnixMilli()), l.getLedgerTime(ledger, now))
}

// keyTime is a result of GetKeyTime. Its monotonic reading separates it from any time that was stored or parsed.
type keyTime struct {
	ledger ir.LedgerID
	value  time.Time
}

// GetKeyTime returns the KeyCreatedAt for a new free-text idempotency key on the ledger called ledgerName. With that
// very value, this client can use the key on a restored ledger. NewIdempotencyKey needs no such time.
func (c *Client) GetKeyTime(ctx context.Context, ledgerName string) (time.Time, error) {
	ledger, incarnation, err := c.fetchIncarnation(ctx, ledgerName)
	if err != nil {
		return time.Time{}, err
	}
	// Below rules version 4, a ledger accepts no new key before its time. Add keeps the monotonic reading.
	ledgerTime, now := c.clocks.estimateTime(ledger).Std(), time.Now()
	value := now.Add(ledgerTime.Sub(now))
	c.keyTimes.setValue(keyTime{ledger, value}, scope{isSet: true, incarnation: incarnation})
	return value, nil
}
