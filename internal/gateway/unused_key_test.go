package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// signKeepingKeys signs operations as the SDKs do under rules version 5.
func signKeepingKeys(ledger *gatewaytest.Ledger, producer ir.ProducerID, operations ...ir.Operation) []byte {
	return ledger.Sign(ir.ClientTransaction{
		Producer: producer, Sequence: 1, IsScoped: true, KeepsKeysUnused: true, Operations: operations,
	})
}

var keepingKeyWriters = map[string]keyWriter{
	"own transaction": func(f *fixture, send ir.Send, key string) []byte {
		return signKeepingKeys(f.alpha, ir.DeriveProducerID("admin", key), &send)
	},
	"keyed send": func(f *fixture, send ir.Send, key string) []byte {
		return signKeepingKeys(f.alpha, f.alpha.NewProducer(), addKey(&send, key))
	},
}

func (f *fixture) executeForResponse(transaction []byte) (response ir.Response) {
	response.Err = f.alpha.Submit(transaction, func(final ir.Response) { response = final })
	f.alpha.WaitForResponses()
	return response
}

func TestTransientRefusalLeavesItsKeyUnused(t *testing.T) {
	send := *newSend(beta)
	send.Payload = make([]byte, 1<<10)
	for code, addCause := range map[ir.Code]func(*registry.Ledger){
		ir.CodePaused:      func(ledger *registry.Ledger) { ledger.Paused = true },
		ir.CodeRateLimited: func(ledger *registry.Ledger) { ledger.RateLimit = 1 },
		ir.CodeBacklogFull: func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 16 << 10 },
	} {
		for firstName, signFirst := range keepingKeyWriters {
			for repeatName, signRepeat := range keepingKeyWriters {
				t.Run(string(code)+" of "+firstName+", then "+repeatName, func(t *testing.T) {
					f := newFixture(t)
					f.reviseLedger(alpha, addCause)
					f.alpha.Post(repeatSend(100, &send)...)
					expectCode(t, f.executeSigned(signFirst(f, send, "key")).Err, code)
					_, err := f.alpha.GetKeyResults("admin", "key")
					expectCode(t, err, ir.CodeUnknownMessage)

					f.reviseLedger(alpha, func(ledger *registry.Ledger) {
						ledger.Paused, ledger.RateLimit, ledger.Limits.BacklogBytes = false, 0, 1<<30
					})
					f.Run(5 * ir.Second)
					saved := f.executeSigned(signRepeat(f, send, "key"))
					expectCode(t, saved.Err, "")
					f.setAlphaPaused(true)
					expectSameResult(t, f.executeSigned(signFirst(f, send, "key")), saved)
				})
			}
		}
	}
}

func TestKeyedBatchContinuesAfterAPause(t *testing.T) {
	f := newFixture(t)
	first, second := addKey(newOrderedSend("orders"), "first"), addKey(newOrderedSend("orders"), "second")
	f.setAlphaPaused(true)
	refused := signKeepingKeys(f.alpha, f.alpha.NewProducer(), first, second)
	expectCode(t, f.executeSigned(refused).Err, ir.CodePaused)
	f.setAlphaPaused(false)
	f.Run(5 * ir.Second)
	expectCode(t, f.executeSigned(refused).Err, ir.CodePaused) // A delayed duplicate gets its transaction's response.
	for index, result := range f.executeForResponse(signKeepingKeys(f.alpha, f.alpha.NewProducer(), first, second)).Results {
		expectCode(t, result.Err, "")
		expectEqual(t, "the sequence", result.Sent[0].Sequence, uint64(index+1))
	}
}

// An SDK reports the refusal of a whole transaction as an unknown fate while another transmission has no answer.
func TestUnstoredRefusalOfAKeysOwnTransactionIsNoResult(t *testing.T) {
	f := newFixture(t)
	f.setAlphaPaused(true)
	response := f.executeForResponse(keepingKeyWriters["own transaction"](f, *newSend(beta), "key"))
	expectCode(t, response.Err, ir.CodePaused)
	expectEqual(t, "IsUnstoredRefusal", response.Err.IsUnstoredRefusal(), true)
}

func TestKeyWithAnEffectOrAPermanentRefusalIsUsed(t *testing.T) {
	tooShort := newOrderedSend("orders")
	tooShort.Timeout = 1
	for name, operations := range map[string][]ir.Operation{
		"saved in part":       repeatSend(10, newSend(beta)),
		"refused, and fenced": {tooShort, newOrderedSend("orders")},
	} {
		t.Run(name, func(t *testing.T) {
			f, producer := newFixture(t), ir.DeriveProducerID("admin", "key")
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RateLimit = 2 })
			first := f.executeForResponse(signKeepingKeys(f.alpha, producer, operations...))
			expectCode(t, first.Err, "")
			expectEqual(t, "whether the last refusal is transient", first.Results[len(operations)-1].Err.IsTransientRefusal(), true)
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RateLimit = 0 })
			repeat := f.executeForResponse(signKeepingKeys(f.alpha, producer, operations...))
			expectEqual(t, "the repeat's response", string(repeat.Encode()), string(first.Encode()))
		})
	}
}

func TestKeepsKeysUnusedNeedsRulesVersion5(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	refusal := f.executeSigned(keepingKeyWriters["own transaction"](f, *newSend(beta), "key")).Err
	expectCode(t, refusal, ir.CodeMalformed)
	expectEqual(t, "whether the refusal names the version", strings.Contains(refusal.Detail, "rules version 5"), true)
}

func TestDeferredCallLeavesItsKeyUnused(t *testing.T) {
	f := newFixture(t)
	executeCall := func(commands string) ir.Response {
		call := &ir.Call{Application: "script", Input: []byte(commands)}
		return f.executeForResponse(signKeepingKeys(f.alpha, ir.DeriveProducerID("admin", commands), call))
	}
	f.setAlphaPaused(true)
	expectCode(t, executeCall("send:beta:").Err, ir.CodeApplicationError)
	expectCode(t, executeCall("fail").Results[0].Err, ir.CodeApplicationError)
	f.setAlphaPaused(false)
	saved := executeCall("send:beta:").Results[0]
	expectEqual(t, "the number of sent messages", len(saved.Sent), 1)
	expectSameResult(t, executeCall("send:beta:").Results[0], saved)
}
