package gateway_test

import (
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func addKey(send *ir.Send, key string) *ir.Send {
	send.Key = &ir.SendKey{Producer: ir.DeriveProducerID("admin", key)}
	return send
}

// executeOwnTransaction runs send as the transaction with sequence of the producer of key.
func (f *fixture) executeOwnTransaction(send *ir.Send, key string, sequence uint64) (response ir.Response) {
	f.alpha.Include(f.alpha.Sign(ir.ClientTransaction{
		Producer: ir.DeriveProducerID("admin", key), Sequence: sequence, IsScoped: true, Operations: []ir.Operation{send},
	}), func(final ir.Response) { response = final })
	f.alpha.WaitForResponses()
	return response
}

func expectSameResult(t *testing.T, actual, expected ir.OperationResult) {
	t.Helper()
	if len(expected.Sent) != 1 || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the result is %+v, expected %+v with one message", actual, expected)
	}
}

func TestKeyedSendAndTheTransactionOfItsKeyRepeatEachOther(t *testing.T) {
	f := newFixture(t)
	own := f.executeOwnTransaction(newSend(beta), "own", 1).Results[0]
	results := f.alpha.Execute(
		addKey(newSend(beta), "own"), addKey(newSend(beta), "batched"), addKey(newSend(beta), "batched"), addKey(newSend(hub), "batched"))
	expectSameResult(t, results[0], own)
	expectSameResult(t, results[2], results[1])
	expectCode(t, results[3].Err, ir.CodeIdempotencyConflict)
	expectCode(t, f.executeOwnTransaction(newSend(hub), "batched", 1).Err, ir.CodeIdempotencyConflict)
	expectCode(t, f.executeOwnTransaction(newSend(beta), "batched", 2).Err, "")
	expectSameResult(t, f.executeOwnTransaction(newSend(beta), "batched", 1).Results[0], results[1])
	stored, err := f.alpha.GetKeyResults("admin", "batched")
	expectCode(t, err, "")
	expectSameResult(t, stored[0], results[1])
	_, err = f.alpha.GetKeyResults("user", "batched")
	expectCode(t, err, ir.CodeUnknownMessage)
	expectEqual(t, "the number of executions", f.Finish(ir.Minute).Executed, 3)
}

func TestKeyedSendNeedsAScopedTransaction(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	for _, isScoped := range []bool{false, true} {
		transaction := ir.ClientTransaction{Sequence: 1, IsScoped: isScoped, Operations: []ir.Operation{addKey(newSend(beta), "key")}}
		expectCode(t, f.alpha.Submit(f.alpha.Sign(transaction), nil), ir.CodeMalformed)
	}
}

func TestStoredRefusalOfAKeyedSendFencesEveryRepeatOfItsBatch(t *testing.T) {
	f := newFixture(t)
	first, second := addKey(newOrderedSend("orders"), "first"), addKey(newOrderedSend("orders"), "second")
	for _, isPaused := range []bool{true, false} {
		f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Paused = isPaused })
		results := f.alpha.Execute(first, second)
		expectCode(t, results[0].Err, ir.CodePaused)
		expectCode(t, results[1].Err, ir.CodePaused)
	}
	expectCode(t, f.alpha.Execute(second)[0].Err, "")
}

func TestKeyedSendStoresNoRefusalOfARateLimit(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RateLimit = 1 })
	results := f.alpha.Execute(append(repeatSend(10, newSend(beta)), addKey(newSend(beta), "batched"))...)
	expectCode(t, results[10].Err, ir.CodeRateLimited)
	f.alpha.Post(repeatSend(10, newSend(beta))...)
	expectCode(t, f.executeOwnTransaction(newSend(beta), "own", 1).Results[0].Err, ir.CodeRateLimited)
	f.Run(5 * ir.Second)
	results = f.alpha.Execute(addKey(newSend(beta), "batched"), addKey(newSend(beta), "own"))
	expectCode(t, results[0].Err, "")
	expectCode(t, results[1].Err, ir.CodeRateLimited)
	expectEqual(t, "whether the refusal is marked as stored", strings.HasPrefix(results[1].Err.Detail, ir.StoredPrefix), true)
}

func TestRestoredLedgerRefusesKeyedSendsThatItMayHaveLost(t *testing.T) {
	f := newFixture(t)
	saved := f.alpha.Execute(addKey(newSend(beta), "saved"))[0]
	f.restoreAlpha()
	newGeneratedSend := func(key string, incarnation ir.Incarnation, expiry ir.Time) *ir.Send {
		send := addKey(newSend(beta), key)
		send.Key.HasIncarnation, send.Key.Incarnation, send.Key.Expiry = true, incarnation, expiry
		return send
	}
	expiry := f.Now.Add(ir.Hour)
	results := f.alpha.Execute(addKey(newSend(beta), "saved"), addKey(newSend(beta), "lost"),
		newGeneratedSend("new", 1, expiry), newGeneratedSend("expired", 1, f.Now.Add(-1)))
	expectSameResult(t, results[0], saved)
	expectCode(t, results[1].Err, ir.CodeRolledBack)
	expectCode(t, results[2].Err, "")
	expectCode(t, results[3].Err, ir.CodeTransactionExpired)
	_, err := f.alpha.GetKeyResults("admin", "lost")
	expectCode(t, err, ir.CodeOutcomeUnknown)
	results = f.alpha.Execute(&ir.Reconcile{Keys: true}, addKey(newSend(beta), "lost"), newGeneratedSend("old", 0, expiry))
	expectCode(t, results[1].Err, "")
	expectCode(t, results[2].Err, ir.CodeRolledBack)
}

func TestKeyedSendsHoldTheirSharesUntilTheyExpire(t *testing.T) {
	for _, limits := range [][2]uint64{{40, 1 << 20}, {1000, 8000}} {
		gateway.SetProducerLimits(t, limits[0], limits[1])
		f := newSeededFixture(t, 1)
		var savedCounts [2]int
		for round := range savedCounts {
			results := f.alpha.Execute(buildOperations(100, func(index int) *ir.Send {
				return addKey(newSend(beta), strconv.Itoa(100*round+index))
			})...)
			expectCode(t, results[99].Err, ir.CodeBacklogFull)
			for results[savedCounts[round]].Err == nil {
				savedCounts[round]++
			}
			f.Settle(ir.Minute)
			f.Now = f.Now.Add(ir.ProducerRetention + ir.Hour)
		}
		if savedCounts[0] == 0 || savedCounts[1] != savedCounts[0] {
			t.Errorf("with the limits %v, two rounds saved %v messages, expected equal numbers above 0", limits, savedCounts)
		}
	}
}
