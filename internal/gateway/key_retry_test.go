package gateway_test

import (
	"strconv"
	"strings"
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

// The SDKs of 54749450 do not set KeepsKeysUnused, and report the refusal as the result of its key.
func TestPausedRefusalOfAKeyStays(t *testing.T) {
	forKeyWriterPairs(t, func(f *fixture, signFirst, signRepeat keyWriter) {
		f.setAlphaPaused(true)
		expectCode(f.t, f.executeSigned(signFirst(f, *newSend(beta), "key")).Err, ir.CodePaused)
		f.setAlphaPaused(false)
		f.Run(5 * ir.Second)
		expectCode(f.t, f.executeSigned(signRepeat(f, *newSend(beta), "key")).Err, ir.CodePaused)
		results, err := f.alpha.GetKeyResults("admin", "key")
		expectCode(f.t, err, "")
		expectCode(f.t, results[0].Err, ir.CodePaused)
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

func TestStoredBacklogRefusalOfAKeyedSendIsMarkedAndStays(t *testing.T) {
	f := newFixture(t)
	send := *newSend(beta)
	send.Payload = make([]byte, 1<<10)
	keyed := send
	for _, backlogBytes := range []uint64{16 << 10, 1 << 30} {
		f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = backlogBytes })
		f.Run(2 * ir.Second)
		refusal := f.alpha.Execute(append(repeatSend(100, &send), addKey(&keyed, "key"))...)[100].Err
		expectCode(t, refusal, ir.CodeBacklogFull)
		expectEqual(t, "the number of marks", strings.Count(refusal.Detail, ir.StoredPrefix), 1)
	}
}
