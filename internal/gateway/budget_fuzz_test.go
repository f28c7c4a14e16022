package gateway_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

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
}

func (z *transactionFuzzer) drawInt(choices ...int) int { return choices[z.Random.IntN(len(choices))] }

func (z *transactionFuzzer) drawID(index int) ir.MessageID {
	return z.sent[z.drawInt(0, index, z.Random.IntN(len(z.sent)))%len(z.sent)]
}

// drawOperations returns one kind of operation, as often as a transaction allows.
func (z *transactionFuzzer) drawOperations() []ir.Operation {
	destination := ir.LedgerID(z.drawInt(int(hub), int(beta), int(rollup)))
	size, count := z.drawInt(1, 1024, largePayloadSize, ir.MaxPayloadSize), z.drawInt(1, 15, 60, ir.MaxOperations)
	action := []string{"set", "append", "scan", "send", "return"}[z.Random.IntN(5)]
	switch offset := z.Random.IntN(20_000); z.Random.IntN(9) {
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
		return slices.Repeat([]ir.Operation{&ir.DetachArchive{}}, ir.MaxOperations)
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

func TestRandomTransactionsStayWithinBudgets(t *testing.T) {
	for seed := 1; seed <= *budgetSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			z := &transactionFuzzer{fixture: newBudgetFixture(t, uint8(seed))}
			z.limitBlocks(z.alpha, 96, 512)
			z.limitBlocks(z.hub, 96, 512)
			z.reviseLedger(alpha, func(ledger *registry.Ledger) {
				ledger.Limits = registry.Limits{PayloadBytes: ir.MaxPayloadSize, BacklogBytes: 64 << 20}
				ledger.Limits.OutboxBytes, ledger.RateLimit = uint64(z.drawInt(24, 64))<<20, uint32(z.drawInt(0, 5000))
			})
			z.GetLedger("rollup").IsDown = true
			z.sent = z.sendHeavy(14, newSizedSend(rollup, largePayloadSize))
			var results [][]ir.OperationResult
			for range 40 {
				z.GetLink("alpha", "hub").IsCut = z.Random.IntN(2) == 0
				for range z.drawInt(1, 1, 4) {
					z.submitTransaction()
				}
				results = append(results, z.alpha.Post(
					newSizedSend(hub, 1024), newSizedSend(rollup, 1024), newAmplifierCall("send", 2, 1024)))
				z.Run(100)
			}
			z.GetLink("alpha", "hub").IsCut, z.GetLedger("rollup").IsDown = false, false
			z.Finish(10 * ir.Minute)
			for _, result := range slices.Concat(results...) {
				expectCode(t, result.Err, "")
				for _, id := range result.Sent {
					expectEqual(t, "the verdict", z.getVerdict(id), ir.VerdictExecuted)
				}
			}
			expectEqual(t, "the held shares", z.alpha.CountHeldShares(), 0)
			t.Logf("%d transactions saved %d messages, and %d exceeded a share",
				z.appliedCount, len(z.sent), z.refusalCount)
			if z.appliedCount < 10 || z.refusalCount == 0 {
				t.Fatal("the client has not reached its limits")
			}
		})
	}
}
