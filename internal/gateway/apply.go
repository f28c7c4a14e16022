package gateway

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// block is the output of the block that is being applied. Packets for links are in links.Outbound.
type block struct {
	batch        *verifier.Batch
	nextRegistry *registry.Registry
	decisions    []ir.Decision
	// arrivals holds the accepted deliveries that led to a decision.
	arrivals []*ir.Arrival
	// historyErr is the result of checkHistoryLimit at the start of the block.
	historyErr *ir.Error
	// events holds the block's header and eventCount events.
	events     []byte
	eventCount int
	// isIncarnationEnded is set by a revision that restores this ledger.
	isIncarnationEnded, hasClientTransaction bool
	// effects hashes the responses and the applications' writes.
	effects hash.Hash
}

// Apply implements statemachine.Machine.
func (g *Gateway) Apply(input statemachine.Block, value any) statemachine.Result {
	prepared := g.refreshPrepared(value.(*preparedBlock))
	if prepared.index == 0 {
		clear(g.state.StoredCovers)
	}
	heightOffset := g.ledger.Incarnation.GetOffset()
	g.state.Height, g.state.Time = heightOffset+input.Height, input.Time
	if input.ClockStep > 0 {
		addClockStep(&g.state.ClockSteps, input, g.registry)
	}
	if g.hasRulesV1() && !input.HasRulesV1 {
		g.migrateState()
	}
	g.work = workMeter{class: workExecution, isUnlimited: g.hasRulesV1()}
	g.block = block{
		batch: prepared.batch, nextRegistry: g.registry, effects: sha256.New(), historyErr: g.checkHistoryLimit(),
		events:    event.AppendBlockHeader(g.block.events[:0], g.events.Next(), g.state.Height, input.Time),
		decisions: g.block.decisions,
	}
	if !g.hasRulesV1() && !input.IsInterim { // an idle ledger has no other block that gives the producers' shares back
		g.producers.expireProducers()
	}
	g.state.Limiter.Advance(g.registry, g.state.Time)
	responses := make([][]byte, len(prepared.transactions))
	for index := range prepared.transactions {
		responses[index] = g.applyTransaction(&prepared.transactions[index])
		g.block.effects.Write(responses[index])
	}
	if !g.isStopped() && !input.PrecedesService {
		g.receiver.drainWaiting()
	}
	if !g.isStopped() && !input.PrecedesService && !input.IsInterim {
		g.host.retryDeferredCallbacks()
		g.settler.continueSettlement()
		g.retrier.serviceGroups()
		g.acknowledger.flushAcknowledgements()
		g.host.upgradeApplications()
	}
	result := g.sealBlock()
	result.Responses, result.HeightOffset, result.Applied = responses, heightOffset, prepared
	g.prune()
	g.activateRegistry()
	g.links.resizeOutboxShares()
	result.Work = g.work.getTotal()
	g.block = block{events: g.block.events, decisions: resetSlice(g.block.decisions)}
	return result
}

// resetSlice empties slice for reuse, and drops the references in its elements.
func resetSlice[T any](slice []T) []T { return slices.Delete(slice, 0, len(slice)) }

func (g *Gateway) applyTransaction(prepared *preparedTransaction) (response []byte) {
	err := cmp.Or(g.checkStopped(prepared.decoded), prepared.check.Err)
	switch transaction := prepared.decoded.(type) {
	case *ir.ClientTransaction:
		g.block.hasClientTransaction = true
		if err = cmp.Or(err, g.checkProducerIncarnation(transaction, g.state.Time)); err == nil {
			response, err = g.applyWithinShare(transaction, prepared)
		}
	case *ir.Delivery:
		if err == nil {
			err = g.applyDelivery(transaction, prepared)
		}
	case *ir.CursorTransaction:
		if err == nil {
			err = g.applyCursor(transaction.Cursor)
		}
	case *ir.DelayReport:
		if link := g.links.outbound[transaction.Sublink.Link()]; err == nil && link != nil {
			link.ApplyDelayReport(transaction, g.state.Time)
		}
	case *ir.SkipTransaction:
		if err == nil {
			err = g.applyOutboxStart(transaction.Start)
		}
	case *ir.ProtocolTransaction:
		if err == nil {
			err = prepared.linkChange.Execute(g.links.getLinkState(transaction.Link))
		}
	case *ir.CheckpointTransaction:
		if err == nil {
			err = g.applyCheckpoint(transaction)
		}
	case *ir.StreamEndsTransaction:
		if err == nil {
			err = g.applyStreamEnds(&transaction.StreamEnds)
		}
	case *ir.RevisionTransaction:
		err = g.applyRevision(transaction.Revision)
	case *ir.CongestionNotice:
		if err == nil {
			g.retrier.applyNotice(transaction)
		}
	case *ir.RefusalReport:
		g.refusals.logRefusal(transaction.Refusal)
	}
	if prepared.refusal = err; err == nil {
		return response
	}
	if isLogged(prepared.decoded, err) {
		g.refusals.logRefusal(g.describeRefusal(prepared.decoded, err))
	}
	return (&ir.Response{Err: err}).Encode()
}

// sealBlock makes the block's batches and checkpoint, and stores them with its history and events.
func (g *Gateway) sealBlock() (result statemachine.Result) {
	if !g.hasRulesV1() {
		g.encoder.Chain = &g.state.Chain
	}
	g.encoder.Reset() // The previous block's Publish needed its bodies until now.
	var deliveries []*ir.Delivery
	for _, link := range g.state.Outbound {
		deliveries = link.AppendDeliveries(deliveries, &g.encoder, g.state.Height)
	}
	history := ir.History{
		Checkpoint: ir.Checkpoint{Ledger: g.config.Ledger, Height: g.state.Height, Time: g.state.Time},
		Revision:   g.registry.Revision(), RevisionDigest: g.registry.GetRevisionDigest(), Decisions: g.block.decisions,
		Arrivals: g.block.arrivals,
	}
	history.OutcomesProof = g.encoder.Chain.Seal(&history.Checkpoint, deliveries, history.ComputeLeaves())
	statement := history.Checkpoint.Encode()
	g.checkpoints.Append(statement)
	for _, delivery := range deliveries {
		g.links.appendBatch(delivery)
	}
	if len(history.Decisions) > 0 {
		g.recordHistory(&history)
	}
	if g.block.eventCount > 0 {
		g.events.Append(g.block.events)
	}
	for _, part := range [][]byte{g.state.Digest[:], statement, g.block.events} {
		g.block.effects.Write(part)
	}
	g.block.effects.Sum(g.state.Digest[:0])
	result.Digest = g.state.Digest
	if current := g.registry; !g.isStopped() && (len(deliveries) > 0 || g.isWitnessDue()) {
		g.state.PublishedAt = g.state.Time
		result.Statement = statement
		result.Publish = func(topic statemachine.Topic) []byte { return linkquery.Publish(current, topic, deliveries) }
	}
	return result
}

// GetNextWake implements statemachine.Machine.
func (g *Gateway) GetNextWake() ir.Time {
	if g.isStopped() {
		return ir.Never
	}
	if len(g.state.Draining) > 0 || g.needsMigration() {
		return g.state.Time
	}
	wake := g.host.getApplicationWake()
	for _, stream := range g.state.OutStreams {
		if stream.isSettling() || stream.IsSpilling {
			return g.state.Time
		}
		for _, group := range stream.Groups {
			wake = min(wake, group.getWakeTime(g.state.Time), group.getReleaseWake(g.state.Time))
		}
	}
	for _, stream := range g.state.InStreams {
		if !stream.Waiting.Ready.IsEmpty() {
			return g.state.Time
		}
		for _, pending := range stream.Pending {
			wake = min(wake, pending.DueAt)
		}
	}
	return wake
}

// roundUp returns the first time at or after t that is phase past a multiple of interval. Timers
// that are rounded alike share a block, and their packets share a checkpoint's signatures.
func roundUp(t ir.Time, interval, phase ir.Duration) ir.Time {
	return t.Add((phase%interval - ir.Duration(t)%interval + interval) % interval)
}

// getPhase spreads different ledgers' timers over time.
func (c *blockContext) getPhase() ir.Duration { return ir.Duration(c.head.Ledger) * 797 }
