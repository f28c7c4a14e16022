package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func newScopedTransaction(incarnation ir.Incarnation) ir.ClientTransaction {
	return ir.ClientTransaction{Sender: "user", IsScoped: true, Incarnation: incarnation}
}

// The second fixture is the backup. It is restored at an earlier time than that of the lost block.
func TestLostKeyIsRefusedAfterARestoreWithClocksThatAreBehind(t *testing.T) {
	var producer ir.ProducerID
	lost := newBudgetFixture(t, 1)
	lost.Now = lost.Now.Add(ir.Minute)
	createdAt := lost.Now
	expectEqual(t, "the refusal of the first try", lost.submitKey(producer, createdAt), nil)
	restored := newBudgetFixture(t, 1)
	restored.restoreAlpha()
	expectCode(t, restored.submitKey(producer, createdAt), ir.CodeRolledBack)
}

func TestOnlyItsIncarnationAppliesAScopedTransaction(t *testing.T) {
	for _, rulesVersion := range []uint32{3, 4} {
		t.Run(fmt.Sprintf("restored under rules %d", rulesVersion), func(t *testing.T) {
			f, call := newFixtureWithRules(t, rulesVersion), &ir.Call{Application: "script"}
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Incarnation++ })
			f.Run(ir.Second)
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RulesVersion = 4 })
			f.Run(ir.Second)
			expectEqual(t, "the current incarnation", f.submitFirstTransaction(newScopedTransaction(1), call), nil)
			expectCode(t, f.submitFirstTransaction(newScopedTransaction(2), call), ir.CodeRateLimited)
			expectCode(t, f.submitFirstTransaction(newScopedTransaction(0), call), ir.CodeRolledBack)
			f.alpha.Execute(&ir.Reconcile{Keys: true})
			f.Now = f.Now.Add(100 * ir.Hour)
			expectCode(t, f.submitFirstTransaction(newScopedTransaction(0), call), ir.CodeRolledBack)
		})
	}
}

func TestRestoredLedgerOnlyRepeatsTheAnswersOfAKnownProducer(t *testing.T) {
	f, known := newFixture(t), newScopedTransaction(0)
	known.Producer = f.alpha.NewProducer()
	expectEqual(t, "the first use", f.submitFirstTransaction(known, newSend(beta)), nil)
	f.restoreAlpha()
	for _, incarnation := range []ir.Incarnation{0, 1} {
		known.Incarnation = incarnation
		expectEqual(t, "the repeat", f.submitFirstTransaction(known, newSend(beta)), nil)
		next := known
		next.Sequence = 2
		expectCode(t, f.alpha.Submit(f.alpha.Sign(next), nil), ir.CodeRolledBack)
	}
	expectEqual(t, "the saved count", f.alpha.GetOverview(f.Now).Totals.Saved, 1)
}

func TestEarlierKeyNeedsAReconciliationAndTheCurrentIncarnation(t *testing.T) {
	for _, rulesVersion := range []uint32{3, 4} {
		t.Run(fmt.Sprintf("restored under rules %d", rulesVersion), func(t *testing.T) {
			f, call := newFixtureWithRules(t, rulesVersion), &ir.Call{Application: "script"}
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Incarnation++ })
			f.Run(ir.Second)
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RulesVersion = 4 })
			f.Run(ir.Second)
			lost, repeated := newScopedTransaction(0), newScopedTransaction(1)
			lost.HasEarlierKey, repeated.HasEarlierKey = true, true
			expectCode(t, f.submitFirstTransaction(repeated, call), ir.CodeRolledBack)
			f.alpha.Execute(&ir.Reconcile{Sender: "user", Keys: true})
			expectCode(t, f.submitFirstTransaction(lost, call), ir.CodeRolledBack)
			expectEqual(t, "the refusal after the reconciliation", f.submitFirstTransaction(repeated, call), nil)
		})
	}
}

func (f *fixture) rotateClient(name string) {
	f.Revise(registry.Records{Clients: []registry.Client{f.RotateClient(name)}})
	f.Run(ir.Second)
}

func TestUnscopedTransactionIsRefusedUntilItsSenderIsRotatedAndReconciled(t *testing.T) {
	f, call := newFixture(t), &ir.Call{Application: "script"}
	f.rotateClient("user") // A lost block may have a signature of this key too.
	f.restoreAlpha()
	f.Now = f.Now.Add(100 * ir.Hour)
	unscoped := []ir.ClientTransaction{
		{Sender: "user"}, {Sender: "user", KeyCreatedAt: ir.UnknownKeyTime}, {Sender: "user", KeyCreatedAt: f.Now},
	}
	expectRemedy := func(remedy string) {
		for _, transaction := range unscoped {
			refusal := f.submitFirstTransaction(transaction, call)
			expectCode(t, refusal, ir.CodeRolledBack)
			expectEqual(t, "the remedy in "+refusal.Detail, strings.Contains(refusal.Detail, remedy), true)
		}
	}
	expectRemedy("client rotate user")
	f.rotateClient("user")
	expectRemedy("reconcile and run `hopgate ledger reconcile alpha --keys --sender user`")
	f.alpha.Execute(&ir.Reconcile{Sender: "user", Keys: true})
	for _, transaction := range unscoped {
		expectEqual(t, "the refusal after the reconciliation", f.submitFirstTransaction(transaction, call), nil)
	}
	expectCode(t, f.submitFirstTransaction(ir.ClientTransaction{}, call), ir.CodeRolledBack)
}

// An SDK resends an unanswered transaction by itself, so its sender cannot promise that there is none.
func TestReconciliationDoesNotAdmitATransactionThatWasSignedBeforeTheRestore(t *testing.T) {
	f, call := newFixture(t), &ir.Call{Application: "script"}
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Incarnation++ })
	f.alpha.Execute(&ir.Reconcile{Keys: true})
	var resent [][]byte
	for _, keyCreatedAt := range []ir.Time{0, ir.UnknownKeyTime, f.Now} {
		transaction := ir.ClientTransaction{
			Producer: f.alpha.NewProducer(), Sequence: 1, KeyCreatedAt: keyCreatedAt, ValidUntil: f.Now.Add(2 * ir.DefaultValidity),
			Operations: []ir.Operation{call},
		}
		expectCode(t, f.submitFirstTransaction(transaction, call), ir.CodeRolledBack)
		resent = append(resent, f.alpha.Sign(transaction))
	}
	f.rotateClient("admin")
	for _, signed := range resent {
		expectCode(t, f.alpha.Submit(signed, nil), ir.CodeInvalidSignature)
	}
	expectEqual(t, "the refusal of a new transaction", f.submitFirstTransaction(ir.ClientTransaction{}, call), nil)
}

func TestReconciliationDoesNotAdmitAnUnscopedProducerOfTheLostBlocks(t *testing.T) {
	f := newFixture(t)
	f.restoreAlpha()
	f.alpha.Execute(&ir.Reconcile{Keys: true})
	continued := ir.ClientTransaction{Producer: f.alpha.NewProducer(), Sequence: 8, Acknowledged: 7}
	expectCode(t, f.alpha.Submit(f.alpha.Sign(continued), nil), ir.CodeRolledBack)
	f.rotateClient("admin") // An idle producer is forgotten, and may continue.
	expectCode(t, f.alpha.Submit(f.alpha.Sign(continued), nil), "")
}

func TestActivationOfRulesVersion4AdmitsScopesAndRefusesNoEarlierClient(t *testing.T) {
	f, call := newFixtureWithRules(t, 3), &ir.Call{Application: "script"}
	f.restoreAlpha()
	expectCode(t, f.alpha.Submit(f.alpha.Sign(newScopedTransaction(1)), nil), ir.CodeMalformed)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RulesVersion = 4 })
	f.Run(ir.Second)
	expectEqual(t, "a scoped transaction", f.submitFirstTransaction(newScopedTransaction(1), call), nil)
	expectEqual(t, "a dated transaction", f.submitFirstTransaction(ir.ClientTransaction{KeyCreatedAt: f.Now}, call), nil)
}
