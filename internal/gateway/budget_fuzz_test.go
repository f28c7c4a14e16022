package gateway_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

var budgetSeedCount = flag.Int("budget-seeds", 2, "seeds of TestRandomTransactionsStayWithinBudgets, at most 255")

// transactionFuzzer submits the transactions of heavyClient to alpha.
type transactionFuzzer struct {
	*fixture
	sent                       []ir.MessageID
	last                       ir.ClientTransaction
	appliedCount, refusalCount int
	// lightResults are those of the other client, and endorsedIDs its messages that passed checkSettled.
	lightResults [][]ir.OperationResult
	endorsedIDs  map[ir.MessageID]bool
}

func (z *transactionFuzzer) drawInt(choices ...int) int { return choices[z.Random.IntN(len(choices))] }

func (z *transactionFuzzer) drawID(index int) ir.MessageID {
	return z.sent[z.drawInt(0, index, z.Random.IntN(len(z.sent)))%len(z.sent)]
}

// drawOperations returns one kind of operation, as often as a transaction allows.
func (z *transactionFuzzer) drawOperations() []ir.Operation {
	destination := ir.LedgerID(z.drawInt(int(hub), int(beta), int(rollup)))
	size, count := z.drawInt(1, 1024, largePayloadSize, ir.MaxPayloadSize), z.drawInt(1, 15, 60, ir.MaxOperations)
	action := []string{"set", "append", "scan", "send", "return", "defer"}[z.Random.IntN(6)]
	switch offset := z.Random.IntN(20_000); z.Random.IntN(14) {
	case 0:
		return repeatSend(min(ir.MaxBatchSize/(size+32), ir.MaxOperations), newSizedSend(destination, size))
	case 1:
		return buildOperations(ir.MaxOperations, func(index int) *ir.Send {
			return newDistinctSend(destination, offset+index)
		})
	case 2:
		return buildOperations(1000, func(index int) *ir.Send {
			send := newSizedSend(destination, 0)
			send.Ordered, send.Channel, send.Timeout = true, fmt.Sprint(offset+index/2), 20*ir.Second<<(index%2)
			return send
		})
	case 3:
		return buildOperations(ir.MaxOperations, func(index int) *ir.Retry { return &ir.Retry{ID: z.drawID(index)} })
	case 4:
		return buildOperations(ir.MaxOperations, func(index int) *ir.Cancel { return &ir.Cancel{ID: z.drawID(index)} })
	case 5:
		handler := []string{"message", "outcome"}[z.Random.IntN(2)]
		return repeatSend(8, newAmplifierSend(handler, action, count, size))
	case 6:
		return slices.Repeat([]ir.Operation{&ir.Archive{}, &ir.DetachArchive{}}, ir.MaxOperations/2)
	case 7:
		return buildOperations(ir.MaxOperations, func(index int) *ir.DeleteChannel {
			return &ir.DeleteChannel{
				Destination: destination, Application: "amplifier", Sender: heavyClient, Channel: fmt.Sprint(index),
			}
		})
	case 8:
		return buildOperations(ir.MaxOperations, func(index int) *ir.AdvanceStream {
			return &ir.AdvanceStream{Destination: destination, Application: "amplifier", Next: uint64(offset + index)}
		})
	case 9:
		outcome := ir.Outcome{Verdict: ir.VerdictExecuted, Result: make([]byte, ir.MaxResultSize)}
		return buildOperations(1000, func(index int) *ir.Resolve {
			return &ir.Resolve{ID: z.drawID(index), Outcome: outcome}
		})
	case 10, 11: // a deferred head expires, and closes its channel
		handler := []string{"message", "outcome"}[z.Random.IntN(2)]
		return buildOperations(1000, func(index int) *ir.Send {
			send := newAmplifierSend(handler, "defer", 1, min(size, largePayloadSize))
			send.Ordered, send.Channel, send.Timeout = true, fmt.Sprint(index/2), ir.Second<<(index%7)
			return send
		})
	}
	return slices.Repeat([]ir.Operation{newAmplifierCall(action, count, size)}, z.drawInt(1, 64, ir.MaxOperations))
}

// submitTransaction submits a new transaction, or repeats the last one.
func (z *transactionFuzzer) submitTransaction() {
	if z.last.Sequence == 0 || z.Random.IntN(8) > 0 {
		z.last = ir.ClientTransaction{Sender: heavyClient, Producer: z.alpha.NewProducer(), Sequence: 1}
		z.last.Operations = z.drawOperations()
	}
	if refusal := z.alpha.Submit(z.alpha.Sign(z.last), func(response ir.Response) {
		if response.Err == nil {
			z.appliedCount++
		}
		for _, result := range response.Results {
			if z.sent = append(z.sent, result.Sent...); result.Err != nil && result.Err.Code == ir.CodeBacklogFull {
				z.refusalCount++
			}
		}
	}); refusal != nil {
		expectCode(z.t, refusal, ir.CodeOverloaded)
	}
}

// checkSettled requires each settled message of the other client to be endorsed as executed, with the
// digest that its send returned. It runs after every tick, because a busy stream soon releases its digests.
func (z *transactionFuzzer) checkSettled() {
	for _, result := range slices.Concat(z.lightResults...) {
		expectCode(z.t, result.Err, "")
		for index, id := range result.Sent {
			if z.endorsedIDs[id] {
				continue
			}
			if status := z.getSourceStatus(id); status.Verdict != 0 {
				expectEqual(z.t, "the source's digest", status.Digest, result.Digests[index])
				z.expectVerdict(ir.VerdictExecuted, id)
				z.endorsedIDs[id] = true
			}
		}
	}
}

// runChecked is RunUntil with checkSettled.
func (z *transactionFuzzer) runChecked(description string, isReached func() bool) {
	z.RunUntil(10*ir.Minute, description, func() bool {
		z.checkSettled()
		return isReached()
	})
}

func (f *fixture) reviseHeavyClient(change func(*registry.Client)) {
	record := *f.Registry.GetClient(heavyClient)
	change(&record)
	f.Revise(registry.Records{Clients: []registry.Client{record}})
}

func TestRandomTransactionsStayWithinBudgets(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := 1; seed <= *budgetSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			z := &transactionFuzzer{fixture: newBudgetFixture(t, uint8(seed)), endorsedIDs: map[ir.MessageID]bool{}}
			z.limitBlocks(z.alpha, 96, 512)
			z.limitBlocks(z.hub, 96, 512)
			z.reviseLedger(alpha, func(ledger *registry.Ledger) {
				ledger.Limits = registry.Limits{PayloadBytes: ir.MaxPayloadSize, BacklogBytes: 64 << 20}
				ledger.Limits.OutboxBytes, ledger.RateLimit = uint64(z.drawInt(24, 64))<<20, uint32(z.drawInt(0, 5000))
			})
			z.reviseHeavyClient(func(client *registry.Client) { client.Administrator = seed%2 == 0 })
			z.GetLedger("rollup").IsDown = true
			z.sent = z.sendHeavy(14, newSizedSend(rollup, largePayloadSize))
			roundCount := 0
			for ; roundCount < 40 || z.refusalCount == 0 && roundCount < 400; roundCount++ {
				z.GetLink("alpha", "hub").IsCut = z.Random.IntN(2) == 0
				for range z.drawInt(1, 2, 6) {
					z.submitTransaction()
				}
				z.lightResults = append(z.lightResults, z.alpha.Post(
					newSizedSend(hub, 1024), newSizedSend(rollup, 1024), newAmplifierCall("send", 2, 1024)))
				end := z.Now.Add(100)
				z.runChecked("the next round", func() bool { return z.Now >= end })
			}
			z.reviseHeavyClient(func(client *registry.Client) { client.Revoked = seed%4 < 2 })
			z.GetLink("alpha", "hub").IsCut, z.GetLedger("rollup").IsDown = false, false
			z.runChecked("the other client's outcomes", func() bool { return len(z.endorsedIDs) == 4*roundCount })
			z.alpha.Post(newAmplifierCall("resume", 1, 1))
			z.hub.Post(newAmplifierCall("resume", 1, 1))
			z.Finish(10 * ir.Minute)
			for _, ledger := range z.Ledgers {
				expectEqual(t, fmt.Sprint("the held shares of ledger ", ledger.ID), ledger.CountHeldShares(), 0)
			}
			t.Logf("%d transactions saved %d messages, and %d exceeded a share",
				z.appliedCount, len(z.sent), z.refusalCount)
			if z.appliedCount < 10 || z.refusalCount == 0 {
				t.Fatal("the client has not reached its limits")
			}
		})
	}
}
