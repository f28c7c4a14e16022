package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (f *fixture) restoreAlpha() {
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Incarnation++ })
	f.skipDefaultValidity()
}

// skipDefaultValidity ends the refusal of the fixture's transactions, whose validity is shorter than an SDK's.
func (f *fixture) skipDefaultValidity() {
	f.Run(ir.Second)
	f.Now = f.Now.Add(ir.DefaultValidity)
}

// submitFirstTransaction returns alpha's refusal of the transaction, or else that of its operation.
func (f *fixture) submitFirstTransaction(transaction ir.ClientTransaction, operation ir.Operation) *ir.Error {
	transaction.Sequence, transaction.Operations = 1, []ir.Operation{operation}
	if transaction.Producer == (ir.ProducerID{}) {
		transaction.Producer = f.alpha.NewProducer()
	}
	var response *ir.Response
	f.alpha.Include(f.alpha.Sign(transaction), func(final ir.Response) { response = &final })
	f.RunUntil(ir.Minute, "the response", func() bool { return response != nil })
	if response.Err != nil {
		return response.Err
	}
	return response.Results[0].Err
}

func TestRestoreOfRulesVersion3RefusesUnknownKeysByDate(t *testing.T) {
	f, call := newFixtureWithRules(t, 3), &ir.Call{Application: "script"}
	known := ir.ClientTransaction{Producer: f.alpha.NewProducer(), KeyCreatedAt: ir.UnknownKeyTime}
	undated, earlier := ir.ClientTransaction{KeyCreatedAt: ir.UnknownKeyTime}, ir.ClientTransaction{KeyCreatedAt: f.Now}
	user := ir.ClientTransaction{Sender: "user", KeyCreatedAt: ir.UnknownKeyTime}
	expectEqual(t, "the first use", f.submitFirstTransaction(known, call), nil)
	f.restoreAlpha()
	for _, refused := range []ir.ClientTransaction{undated, earlier, user} {
		expectCode(t, f.submitFirstTransaction(refused, call), ir.CodeRolledBack)
	}
	expectEqual(t, "a known key", f.submitFirstTransaction(known, call), nil)
	expectEqual(t, "a new key", f.submitFirstTransaction(ir.ClientTransaction{KeyCreatedAt: f.Now}, call), nil)

	f.alpha.Execute(&ir.Reconcile{Sender: "user", Keys: true}, &ir.Reconcile{Channels: true})
	expectEqual(t, "a reconciled client's key", f.submitFirstTransaction(user, call), nil)
	f.Now = f.Now.Add(23 * ir.Hour)
	expectCode(t, f.submitFirstTransaction(undated, call), ir.CodeRolledBack)
	f.Now = f.Now.Add(ir.Hour)
	expectEqual(t, "a key after 25 hours", f.submitFirstTransaction(undated, call), nil)
}

func TestEachRestoreRefusesOrderedSendsUntilTheirOwnerReconciles(t *testing.T) {
	f, user := newFixture(t), ir.ClientTransaction{Sender: "user"}
	expectCode(t, f.alpha.Execute(&ir.Reconcile{Channels: true})[0].Err, ir.CodeInvalidArgument)
	f.restoreAlpha()
	f.alpha.Execute(&ir.Reconcile{Channels: true})
	f.restoreAlpha()
	user.IsScoped, user.Incarnation = true, 2
	for _, other := range []ir.Reconcile{{}, {Sender: "admin"}, {Application: "script"}} {
		other.Channels = true
		expectCode(t, f.submitFirstTransaction(user, &other), ir.CodeUnauthorized)
	}
	mixed := &ir.Reconcile{Sender: "user", Application: "script", Channels: true}
	expectCode(t, f.submitFirstTransaction(user, mixed), ir.CodeInvalidArgument)
	expectCode(t, f.submitFirstTransaction(user, newOrderedSend("c")), ir.CodeRolledBack)
	for _, operation := range []ir.Operation{&ir.Reconcile{Sender: "user", Channels: true}, newOrderedSend("c")} {
		expectEqual(t, "the error", f.submitFirstTransaction(user, operation), nil)
	}
	expectCode(t, f.alpha.Execute(newOrderedSend("c"))[0].Err, ir.CodeRolledBack)
}

// Without the revision beta accepts lost messages, which could then execute after the new one.
func TestDestinationWithoutTheRestoreRefusesTheNewIncarnation(t *testing.T) {
	f := newFixture(t)
	record := *f.Registry.GetLedger(alpha)
	record.Incarnation++
	revision := f.SignRevision(registry.Records{Ledgers: []registry.Ledger{record}})
	for _, ledger := range []*gatewaytest.Ledger{f.alpha, f.hub} {
		ledger.Include(revision.Encode(), nil)
	}
	f.skipDefaultValidity()
	f.alpha.Send(1, newPinnedSend(ir.Hour))
	f.Run(3 * ir.Second)
	expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, 0)
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeSequenceGap), 1)
	f.beta.Include(revision.Encode(), nil)
	f.RunUntil(ir.Minute, "the execution", func() bool { return f.beta.GetOverview(f.Now).Totals.Executed == 1 })
}
