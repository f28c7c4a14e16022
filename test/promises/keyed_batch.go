package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// keyedBatchSize is above the number of concurrent keyed calls of Client.Send from which they share transactions.
const keyedBatchSize = 32

// keyedMessage is a message of a keyed batch.
type keyedMessage struct {
	Reference
	client.Message
}

// sendResult is what one call of Send returned.
type sendResult struct {
	id  ir.MessageID
	err error
}

// sendFunction has the contract of Producer.Send.
type sendFunction func(ctx context.Context, message client.Message, done func(ir.MessageID, error)) error

// startKeyedBatch adds keyedBatchSize messages to flow, on a channel of their own if it is ordered.
func (g *generator) startKeyedBatch(ctx context.Context, flow *flowState) {
	send := Send{Kind: KindIdempotent, Timeout: ir.DefaultTimeout.Std()}
	if flow.Ordered {
		send.Channel = flow.allocateChannel()
	}
	batch := make([]keyedMessage, keyedBatchSize)
	for index := range batch {
		reference, message := g.addSend(flow, send)
		message.IdempotencyKey = g.formatKey(reference)
		batch[index] = keyedMessage{reference, message}
	}
	random := rand.New(rand.NewPCG(g.random.Uint64(), 0))
	g.batches.Go(func() { g.runKeyedBatch(ctx, flow, batch, random) })
}

func (r *recorder) formatKey(reference Reference) string {
	return fmt.Sprintf("%s-%d-%d", r.runID, reference.FlowIndex, reference.SendIndex)
}

// runKeyedBatch acts like a process that crashes within batch, and its successor, which sends all of batch while the
// first one's transactions may be in flight. Later in the load it repeats the saved messages.
func (g *generator) runKeyedBatch(ctx context.Context, flow *flowState, batch []keyedMessage, random *rand.Rand) {
	prefix := batch[:random.IntN(len(batch)+1)]
	var prefixResults []sendResult
	var firstProcess sync.WaitGroup
	firstProcess.Go(func() { prefixResults = g.sendKeyedMessages(ctx, g.keyedProducer.Send, prefix, false) })
	sleepFor(ctx, time.Duration(random.Int64N(int64(flow.SourceFinality+timeoutSpread))))
	resend := g.repeatProducer.Send
	if !flow.Ordered && random.IntN(2) == 0 {
		resend = g.newConcurrentSend(flow.Source)
	}
	results := g.sendKeyedMessages(ctx, resend, batch, false)
	firstProcess.Wait()

	var saved []keyedMessage
	for index, result := range results {
		// A refusal says nothing about the other process's call, and a saved call settles an unknown fate.
		if index < len(prefix) && (prefixResults[index].err == nil || classifyResult(result.err) == ResultRefused) {
			result = prefixResults[index]
		}
		g.recordAnswer(batch[index].Reference, result.id, result.err)
		if result.err == nil {
			saved = append(saved, batch[index])
		}
	}
	if len(saved) == 0 || !sleepFor(ctx, time.Duration(random.Float64()*float64(g.options.Duration-g.getElapsed()))) {
		return
	}
	g.sendKeyedMessages(ctx, g.keyedProducer.Send, saved, false)
	probe := saved[random.IntN(len(saved))]
	g.lookUpKey(ctx, flow.Source, probe)
	probe.Payload = append(slices.Clone(probe.Payload), 0)
	g.sendKeyedMessages(ctx, g.repeatProducer.Send, []keyedMessage{probe}, true)
}

func (r *recorder) newConcurrentSend(source string) sendFunction {
	return func(ctx context.Context, message client.Message, done func(ir.MessageID, error)) error {
		go func() { done(r.repeatClient.Send(ctx, source, message)) }()
		return nil
	}
}

// sendKeyedMessages passes messages to send, waits for their results, and records each as a Repeat.
func (r *recorder) sendKeyedMessages(ctx context.Context, send sendFunction, messages []keyedMessage, isConflicting bool) []sendResult {
	results := make([]sendResult, len(messages))
	var pending sync.WaitGroup
	pending.Add(len(messages))
	for index, message := range messages {
		done := func(id ir.MessageID, err error) {
			results[index] = sendResult{id, err}
			appendLocked(r, &r.record.Repeats, Repeat{message.Reference, classifyResult(err), id.Sequence, isConflicting})
			pending.Done()
		}
		if err := send(ctx, message.Message, done); err != nil {
			done(ir.MessageID{}, err)
		}
	}
	pending.Wait()
	return results
}

// lookUpKey records what source stores for the key of message, which is saved.
func (r *recorder) lookUpKey(ctx context.Context, source string, message keyedMessage) {
	ids, err := r.chooseReader().FindMessagesByKey(ctx, source, "", message.IdempotencyKey)
	if r.isTransient(err) || ctx.Err() != nil { // That is no answer, so it cannot be wrong.
		return
	}
	lookup := KeyLookup{Reference: message.Reference, AnsweredAt: r.getElapsed()}
	if len(ids) == 1 && ids[0].Stream == r.flows[message.FlowIndex].stream {
		lookup.Sequence = ids[0].Sequence
	}
	appendLocked(r, &r.record.KeyLookups, lookup)
}
