package client

import (
	"context"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// maxReportAge is how long a report gives the incarnation of new keys. A restore takes longer.
const maxReportAge = time.Second

// scope is the only incarnation that may apply a transaction. The zero value is no scope.
type scope struct {
	isSet       bool
	incarnation ir.Incarnation
	// hasEarlierKey is set if an earlier incarnation may have applied the idempotency key.
	hasEarlierKey bool
}

// ledgerReport is a heartbeat or the answer to a poll.
type ledgerReport interface {
	GetTimeMs() uint64
	GetIncarnation() uint32
	GetRulesVersion() uint32
}

// incarnationSample is the incarnation that a ledger reported.
type incarnationSample struct {
	incarnation   ir.Incarnation
	acceptsScopes bool
	receivedAt    time.Time
}

func acceptsScopes(report ledgerReport) bool { return report.GetRulesVersion() >= 4 }

func (c *Client) recordReport(ledger ir.LedgerID, report ledgerReport) {
	c.clocks.recordTime(ledger, report.GetTimeMs())
	if report.GetRulesVersion() > 0 { // A replica of an earlier release reports no incarnation.
		c.incarnations.Store(ledger, incarnationSample{ir.Incarnation(report.GetIncarnation()), acceptsScopes(report), time.Now()})
	}
}

func (c *Client) getIncarnationSample(ledger ir.LedgerID) incarnationSample {
	stored, _ := c.incarnations.Load(ledger)
	sample, _ := stored.(incarnationSample)
	return sample
}

// recordHeartbeat handles the time, the incarnation and the rules version of a heartbeat.
func (p *Producer) recordHeartbeat(heartbeat *hopgatev1.SubmitStreamResponse) {
	p.client.recordReport(p.ledger, heartbeat)
	// A replica of an earlier release reports no incarnation.
	incarnation := max(ir.Incarnation(heartbeat.GetIncarnation()), p.client.Registry().GetLedger(p.ledger).Incarnation)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ledgerScope = scope{isSet: acceptsScopes(heartbeat), incarnation: incarnation}
	p.hasRulesV5 = heartbeat.GetRulesVersion() >= 5
}

// fetchIncarnation returns the incarnation for a new key: the current one if the ledger answers, or else the last known.
func (c *Client) fetchIncarnation(ctx context.Context, ledgerName string) (ir.LedgerID, ir.Incarnation, error) {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return 0, 0, err
	}
	if time.Since(c.getIncarnationSample(ledger).receivedAt) > maxReportAge {
		select {
		case <-c.startPollAfter(ledger, maxReportAge, maxReportAge):
		case <-ctx.Done():
		}
	}
	return ledger, max(c.getIncarnationSample(ledger).incarnation, c.Registry().GetLedger(ledger).Incarnation), ctx.Err()
}

// selectScope returns the scope of transaction, which is the producer's next. It needs the mutex.
func (p *Producer) selectScope(transaction *ir.ClientTransaction) scope {
	if !p.window.hasStarted() {
		p.window.incarnation = p.ledgerScope.incarnation
	}
	switch key := p.options.key; {
	// The client can learn of rules version 4 before the producer's next heartbeat, and a SendKey is invalid without a scope.
	case !p.ledgerScope.isSet && !transaction.HasSendKeys():
		return scope{}
	case p.options.keyCreatedAt == 0:
		return scope{isSet: true, incarnation: p.window.incarnation}
	case key.generated != nil:
		return scope{isSet: true, incarnation: key.generated.Incarnation}
	case key.dateScope.isSet && key.dateScope.incarnation >= p.window.incarnation:
		return key.dateScope
	}
	return scope{isSet: true, incarnation: p.window.incarnation, hasEarlierKey: true}
}

// dateTransaction sets the scope, the flags, ValidUntil and KeyCreatedAt of the producer's next transaction. It needs the mutex.
func (p *Producer) dateTransaction(transaction *ir.ClientTransaction, now time.Time) {
	selected := p.selectScope(transaction)
	transaction.IsScoped, transaction.Incarnation = selected.isSet, selected.incarnation
	transaction.HasEarlierKey = selected.hasEarlierKey
	transaction.ContinuesAfterRefusal = selected.isSet && p.options.ContinueAfterRefusal
	transaction.KeepsKeysUnused = p.hasRulesV5 && (p.options.keyProducer != ir.ProducerID{} || transaction.HasSendKeys())
	localTime, signedAt := ir.Time(now.UnixMilli()), p.client.clocks.getLedgerTime(p.ledger, now)
	if !selected.isSet {
		signedAt = min(signedAt, localTime)
	}
	// Below rules version 4, a restored ledger checks the date of every transaction with Acknowledged 0.
	if p.window.getAcknowledged() > 0 && localTime.Sub(signedAt) <= maxSigningLead {
		signedAt = max(signedAt, localTime)
	}
	transaction.ValidUntil = signedAt.Add(ir.DefaultValidity)
	if generated := p.options.key.generated; generated != nil {
		transaction.ValidUntil = generated.ClampValidUntil(transaction.ValidUntil)
		if !selected.isSet && generated.Incarnation < p.ledgerScope.incarnation {
			transaction.ValidUntil = 0 // Like an earlier scope, this gets the stored response or a refusal.
		}
	}
	switch {
	case selected.isSet:
	case p.options.keyCreatedAt != 0:
		transaction.KeyCreatedAt = p.options.keyCreatedAt
	default:
		transaction.KeyCreatedAt = signedAt
	}
}
