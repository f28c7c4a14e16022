package admission

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

// A link's budget of signatures in forged upstream hops, which admission estimates and their block counts.
// Beyond it the link's batches wait, so that they cannot take the CPU from the other links.
const forgedSignaturesPerSecond, forgedSignatureBurst = 2000, 8000

type linkAdmission struct {
	// cursor is the link's cursor once the pending batches are applied.
	cursor         uint64
	pendingBatches []uint64
	packetBudget   quota.TokenBucket
	// smallBatchBudget admits batches while packetBudget is in debt.
	smallBatchBudget quota.TokenBucket
	forgeryBudget    quota.TokenBucket
	sampler          hopSampler
	// delayErr is why the batch with delayedSequence had to wait at its last submission, or nil.
	delayErr        *ir.Error
	delayedSequence uint64
	speculation
}

func (c *Controller) getLinkAdmission(id ir.LinkID) *linkAdmission {
	link := c.view.links[id]
	if link == nil {
		link = &linkAdmission{}
		c.view.links[id] = link
	}
	link.cursor = max(link.cursor, c.parts.Links.GetCursor(id))
	return link
}

func (l *linkAdmission) addBatch(sequence uint64) {
	l.pendingBatches = append(l.pendingBatches, sequence)
	if sequence == l.cursor+1 {
		l.cursor++
	}
}

// resetCursor sets the cursor to what the batches of pending will reach from cursor.
func (l *linkAdmission) resetCursor(cursor uint64, pending []uint64) {
	l.cursor, l.pendingBatches = cursor, nil
	for _, sequence := range pending {
		l.addBatch(sequence)
	}
}

func (c *Controller) checkPause(link ir.LinkID) *ir.Error {
	if c.parts.Block.Registry.GetProfile(link).Link.Paused || c.parts.Block.Ledger.Paused && !link.IsSettlement() {
		return ir.Errorf(ir.CodePaused, "%s or its receiver is paused", c.parts.Block.Registry.FormatLink(link))
	}
	return nil
}

// checkDelay says whether delivery, the next batch of link, must wait.
func (c *Controller) checkDelay(delivery *ir.Delivery, link *linkAdmission, now ir.Time) *ir.Error {
	id := delivery.Link
	if err := c.checkPause(id); err != nil {
		return err
	}
	if delivery.IsLinked() && !c.parts.Block.HasRulesV4() { // The revision has reached the sender first.
		return ir.Errorf(ir.CodePaused, "batch %d of %s has a linked checkpoint, and waits until %s has activated "+
			"rules version 4", delivery.Sequence, c.parts.Block.Registry.FormatLink(id), c.parts.Block.Ledger.Name)
	}
	limit := int64(c.parts.Block.Registry.GetProfile(id).Link.RateLimit)
	if limit > 0 && link.packetBudget.Refill(now, limit, limit) <= 0 && !link.hasSmallBatchTokens(delivery, limit, now) {
		return ir.Errorf(ir.CodeRateLimited, "%s accepts %d packets per second", c.parts.Block.Registry.FormatLink(id),
			limit)
	}
	if link.forgeryBudget.Refill(now, forgedSignaturesPerSecond, forgedSignatureBurst) <= 0 {
		return ir.Errorf(ir.CodeRateLimited,
			"%s has carried more than %d forged signatures per second; see the refusal log",
			c.parts.Block.Registry.FormatLink(id), forgedSignaturesPerSecond)
	}
	if wait := c.view.batches.GetWait(id, now); wait > 0 {
		err := ir.Errorf(ir.CodeOverloaded, "%s applies its blocks late, and %s has used its share; retry after %d ms",
			c.parts.Block.Ledger.Name, c.parts.Block.Registry.FormatLink(id), wait)
		err.RetryAfter = wait
		return err
	}
	return nil
}

// hasSmallBatchTokens reports whether delivery fits into half of the link's rate limit. The excess of an earlier batch then
// need not delay it: that is repaid from the other half, while its source makes the responsible client wait.
func (l *linkAdmission) hasSmallBatchTokens(delivery *ir.Delivery, limit int64, now ir.Time) bool {
	tokens := l.smallBatchBudget.Refill(now, limit/2, limit/2)
	if tokens <= 0 {
		return false
	}
	bundle, _ := delivery.DecodeRawBody() // A malformed body costs what decoded of it.
	return countCharged(&bundle) <= tokens
}

// checkDelivery drops a repeat by an integer comparison, before any hashing or signature check.
// It sets prepared.Checkpoint and prepared.Check. With mayDefer, the signatures stay pending in batch.
func (c *Controller) checkDelivery(
	batch *verifier.Batch, prepared *prepare.Transaction, delivery *ir.Delivery, now ir.Time, mayDefer bool,
) *ir.Error {
	link := c.getLinkAdmission(delivery.Link)
	record := c.parts.Block.Registry.GetProfile(delivery.Link).Link
	if link.delayErr != nil && link.delayedSequence == link.cursor+1 && delivery.Sequence > link.delayedSequence {
		return link.delayErr // The relayer has pipelined this batch behind the delayed one, so it is no gap to log.
	}
	if err := links.CheckSequence(delivery, link.cursor); err != nil {
		return err
	}
	if link.delayErr = c.checkDelay(delivery, link, now); link.delayErr != nil {
		link.delayedSequence = delivery.Sequence
		return link.delayErr
	}
	checkpoint, err := delivery.ComputeCheckpoint()
	if err != nil {
		return ir.AsError(err, ir.CodeMalformed)
	}
	prepared.Checkpoint = checkpoint
	prepared.Check = batch.AddEvidence(delivery.Link, checkpoint, delivery.Evidence)
	if !mayDefer {
		batch.Verify()
	}
	if prepared.Check.Err != nil {
		return prepared.Check.Err
	}
	stateErr := c.parts.Block.Protocols[record.Protocol].CheckDelivery(c.speculate(delivery.Link, now), checkpoint)
	if stateErr != nil {
		batch.Verify() // A forgery is logged as one.
	}
	return cmp.Or(prepared.Check.Err, stateErr)
}

// admitDelivery adds a checked delivery to the view and returns its timing and its work.
func (c *Controller) admitDelivery(delivery *ir.Delivery, now ir.Time) (_ statemachine.Timing, work int) {
	link := c.getLinkAdmission(delivery.Link)
	bundle, _ := delivery.DecodeRawBody() // a malformed body costs what decoded of it
	if c.parts.Block.Registry.GetProfile(delivery.Link).Link.RateLimit > 0 {
		cost := countCharged(&bundle)
		if link.packetBudget.GetTokens() <= 0 {
			link.smallBatchBudget.Add(-cost)
		}
		link.packetBudget.Add(-cost)
	}
	c.chargeSampledForgeries(delivery, &bundle, now)
	c.meterPackets(bundle.Packets, now)
	link.addBatch(delivery.Sequence)
	work = producers.EstimateWork(len(delivery.Body), len(bundle.Packets))
	c.view.batches.AddBatch(delivery.Link, delivery.Sequence, work, now)
	return c.getBatchTiming(delivery, &bundle), work
}

// countCharged returns what a batch counts against its link's rate limit.
func countCharged(bundle *ir.RawBundle) int64 { return int64(max(len(bundle.Packets), 1)) }

// ChargeForgeries replaces the estimate of an applied delivery's forged signatures with signatureCount.
func (c *Controller) ChargeForgeries(delivery *ir.Delivery, signatureCount int, now ir.Time) {
	link := c.view.links[delivery.Link]
	if link == nil {
		return
	}
	signatureCount -= link.sampler.estimates[delivery.Sequence]
	delete(link.sampler.estimates, delivery.Sequence)
	if signatureCount != 0 {
		link.forgeryBudget.Refill(now, forgedSignaturesPerSecond, forgedSignatureBurst)
		link.forgeryBudget.Add(-int64(signatureCount))
	}
}

// SetApplyLag implements the method of statemachine.LagObserver.
func (c *Controller) SetApplyLag(lag ir.Duration) { c.view.applyLag = lag }

// FinishDelivery removes an applied delivery from the view. After a refusal, the view's cursor
// falls back to what the remaining pending batches will reach from cursor.
func (c *Controller) FinishDelivery(delivery *ir.Delivery, cursor uint64, err *ir.Error) {
	link := c.view.links[delivery.Link]
	if link == nil || len(link.pendingBatches) == 0 {
		return
	}
	c.view.batches.FinishBatch(delivery.Link, delivery.Sequence, c.parts.Block.Time.Add(c.parts.Block.Ledger.FinalityDelay), c.view.applyLag)
	pending := link.pendingBatches[1:]
	link.pendingBatches, link.isStale = pending, true
	if err != nil {
		link.resetCursor(cursor, pending)
	}
}

// GetInbound implements the method of linkquery.Server.
func (c *Controller) GetInbound(link ir.LinkID) linkquery.Inbound {
	cursor := c.parts.Links.GetCursor(link)
	inbound := linkquery.Inbound{Final: cursor, Admitted: cursor}
	if admitted := c.view.links[link]; admitted != nil {
		inbound.Admitted = max(cursor, admitted.cursor)
	}
	return inbound
}

// ResetForgeryBudgets follows a revision, which may have revoked a forger's keys.
func (c *Controller) ResetForgeryBudgets() {
	for _, link := range c.view.links {
		link.forgeryBudget = quota.TokenBucket{}
	}
}
