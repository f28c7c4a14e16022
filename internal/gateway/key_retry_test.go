package gateway_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// keyWriter signs a write of send under key, as the key's own transaction or as a KeyedSend.
type keyWriter func(f *fixture, send ir.Send, key string) []byte

var keyWriters = map[string]keyWriter{
	"own transaction": func(f *fixture, send ir.Send, key string) []byte {
		return f.alpha.Sign(ir.ClientTransaction{
			Producer: ir.DeriveProducerID("admin", key), Sequence: 1, IsScoped: true, HasEarlierKey: true,
			Incarnation: f.Registry.GetLedger(alpha).Incarnation, Operations: []ir.Operation{&send},
		})
	},
	"keyed send": func(f *fixture, send ir.Send, key string) []byte {
		return f.alpha.Sign(ir.ClientTransaction{
			Producer: f.alpha.NewProducer(), Sequence: 1, IsScoped: true,
			Incarnation: f.Registry.GetLedger(alpha).Incarnation, Operations: []ir.Operation{addKey(&send, key)},
		})
	},
}

// executeSigned returns the first result of transaction, or its refusal as a result.
func (f *fixture) executeSigned(transaction []byte) (result ir.OperationResult) {
	result.Err = f.alpha.Submit(transaction, func(response ir.Response) {
		if result.Err = response.Err; response.Err == nil {
			result = response.Results[0]
		}
	})
	f.alpha.WaitForResponses()
	return result
}

func (f *fixture) setAlphaPaused(isPaused bool) {
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Paused = isPaused })
}

func forKeyWriterPairs(t *testing.T, test func(f *fixture, signFirst, signRepeat keyWriter)) {
	for firstName, signFirst := range keyWriters {
		for repeatName, signRepeat := range keyWriters {
			t.Run(firstName+", then "+repeatName, func(t *testing.T) { test(newFixture(t), signFirst, signRepeat) })
		}
	}
}

func TestOnlyALaterWriteReplacesTheTransientRefusalOfAKey(t *testing.T) {
	forKeyWriterPairs(t, func(f *fixture, signFirst, signRepeat keyWriter) {
		t, send := f.t, *newOrderedSend("orders")
		f.setAlphaPaused(true)
		delayed := signRepeat(f, send, "key")
		expectCode(t, f.executeSigned(signFirst(f, send, "key")).Err, ir.CodePaused)
		f.Run(ir.Second)
		secondRefused := signRepeat(f, send, "key")
		expectCode(t, f.executeSigned(secondRefused).Err, ir.CodePaused)
		f.setAlphaPaused(false)
		f.Run(ir.Second)
		expectCode(t, f.executeSigned(delayed).Err, ir.CodePaused)
		expectCode(t, f.executeSigned(secondRefused).Err, ir.CodePaused)
		expectCode(t, f.executeSigned(signRepeat(f, *newSend(hub), "key")).Err, ir.CodeIdempotencyConflict)
		saved := f.executeSigned(signRepeat(f, send, "key"))
		f.Run(ir.Second)
		expectSameResult(t, f.executeSigned(signFirst(f, send, "key")), saved)
		expectSameResult(t, f.executeSigned(signRepeat(f, send, "key")), saved)
		expectEqual(t, "the number of executions", f.Finish(ir.Minute).Executed, 1)
		f.Now = f.Now.Add(ir.ProducerRetention + ir.Hour)
		f.Run(ir.Second)
		f.alpha.Include([]byte{0}, nil) // A block expires the producers.
		f.Run(ir.Minute)
		expectEqual(t, "the shares of producers and responses", f.alpha.SumProducerShares(), 0)
	})
}

func TestPermanentRefusalOfAKeyStays(t *testing.T) {
	forKeyWriterPairs(t, func(f *fixture, signFirst, signRepeat keyWriter) {
		send := *newSend(beta)
		send.Timeout = 1
		expectCode(f.t, f.executeSigned(signFirst(f, send, "key")).Err, ir.CodeDeadlineTooShort)
		f.setAlphaPaused(true) // A write that ran would get ir.CodePaused.
		f.Run(ir.Second)
		expectCode(f.t, f.executeSigned(signRepeat(f, send, "key")).Err, ir.CodeDeadlineTooShort)
	})
}

func TestRateLimitedKeyIsSavedLater(t *testing.T) {
	forKeyWriterPairs(t, func(f *fixture, signFirst, signRepeat keyWriter) {
		f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RateLimit = 1 })
		f.alpha.Post(repeatSend(10, newSend(beta))...)
		expectCode(f.t, f.executeSigned(signFirst(f, *newSend(beta), "key")).Err, ir.CodeRateLimited)
		f.Run(5 * ir.Second)
		expectCode(f.t, f.executeSigned(signRepeat(f, *newSend(beta), "key")).Err, "")
	})
}

// A lost block may have replaced the refusal.
func TestRestoredLedgerKeepsAKeyWithATransientRefusalFromRunning(t *testing.T) {
	forKeyWriterPairs(t, func(f *fixture, signFirst, signRepeat keyWriter) {
		f.setAlphaPaused(true)
		expectCode(f.t, f.executeSigned(signFirst(f, *newSend(beta), "key")).Err, ir.CodePaused)
		f.setAlphaPaused(false)
		f.restoreAlpha()
		f.Run(ir.Second)
		expectCode(f.t, f.executeSigned(signRepeat(f, *newSend(beta), "key")).Err, ir.CodeRolledBack)
		f.alpha.Execute(&ir.Reconcile{Keys: true})
		expectCode(f.t, f.executeSigned(signRepeat(f, *newSend(beta), "key")).Err, "")
	})
}

func TestClientAtItsShareOfKeysCanRepeatAndCommit(t *testing.T) {
	for _, limits := range [][2]uint64{{3 * 2048, 1 << 30}, {1 << 20, 2 << 20}} {
		gateway.SetProducerLimits(t, limits[0], limits[1])
		f, producer := newSeededFixture(t, 1), ir.ProducerID{1}
		var first, last ir.OperationResult
		for sequence := uint64(1); last.Err == nil; sequence++ {
			last = f.executeSigned(f.alpha.Sign(ir.ClientTransaction{
				Producer: producer, Sequence: sequence, Acknowledged: sequence - 1, IsScoped: true,
				Operations: buildOperations(8, func(index int) *ir.Send {
					return addKey(newSend(beta), strconv.Itoa(100*int(sequence)+index))
				}),
			}))
			if sequence == 1 {
				first = last
			}
		}
		expectCode(t, last.Err, ir.CodeBacklogFull)
		executeInNewProducer := func(operation ir.Operation) ir.OperationResult {
			return f.executeSigned(f.alpha.Sign(ir.ClientTransaction{
				Producer: f.alpha.NewProducer(), Sequence: 1, IsScoped: true, Operations: []ir.Operation{operation},
			}))
		}
		for last.Err = nil; last.Err == nil; {
			last = executeInNewProducer(newSend(beta)) // It is like the transaction of a generated key.
		}
		expectSameResult(t, executeInNewProducer(addKey(newSend(beta), "100")), first)
		expectCode(t, executeInNewProducer(&ir.Call{Application: inbox.Name, Input: []byte{1, 0}}).Err, "")
	}
}
