package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

var firstTerm = registry.NextTerm(1, beta)

// extendRegistry returns current after a new revision, and the transaction of that revision.
func (f *fixture) extendRegistry(
	t *testing.T, current *registry.Registry, changes registry.Records,
) (*registry.Registry, []byte) {
	t.Helper()
	signed, err := current.SignRevision("test", changes, f.GetOperatorKeys())
	expectEqual(t, "the signing error", err, nil)
	next, err := current.Apply(signed)
	expectEqual(t, "the revision's error", err, nil)
	return next, (&ir.RevisionTransaction{Revision: signed}).Encode()
}

func (f *fixture) signMove(t *testing.T, current *registry.Registry) (*registry.Registry, []byte) {
	t.Helper()
	return f.extendRegistry(t, current, registry.Records{Sequencer: &registry.Sequencer{Ledger: beta, Term: firstTerm}})
}

// signFence returns the fence that brings ledger to current.
func (f *fixture) signFence(
	t *testing.T, ledger *gatewaytest.Ledger, current *registry.Registry, term registry.Term,
) []byte {
	t.Helper()
	fence, err := current.SignFence(ledger.ID, term, ledger.GetRegistry().Revision(), f.GetOperatorKeys())
	expectEqual(t, "the signing error", err, nil)
	return fence.Encode()
}

func TestFencedLedgerRefusesRevisionsOfTheOldTerm(t *testing.T) {
	f := newFixture(t)
	ledger := f.GetLedger("beta")
	_, late := f.extendRegistry(t, f.Registry, registry.Records{})
	expectCode(t, ledger.Submit(f.signFence(t, ledger, f.Registry, firstTerm), nil), "")
	expectCode(t, ledger.Submit(late, nil), ir.CodeInvalidRevision)
	ledger.ChangeLeader()
	expectCode(t, ledger.Submit(late, nil), ir.CodeInvalidRevision)
	f.Run(5 * ir.Second)
	ledger.ChangeLeader()
	expectCode(t, ledger.Submit(late, nil), ir.CodeInvalidRevision)
	expectEqual(t, "the fence's term", ledger.GetFenceTerm(), firstTerm)

	_, move := f.signMove(t, f.Registry)
	expectCode(t, ledger.Submit(move, nil), "")
	f.Run(5 * ir.Second)
	expectEqual(t, "the sequencer", ledger.GetRegistry().GetSequencer().ID, beta)
}

func TestFenceCarriesTheRevisionsThatPrecedeAMove(t *testing.T) {
	f := newFixture(t)
	ledger := f.GetLedger("beta")
	newest, _ := f.extendRegistry(t, f.Registry, registry.Records{})
	laterTerm := registry.NextTerm(firstTerm+1, beta)
	expectCode(t, ledger.Submit(f.signFence(t, ledger, f.Registry, laterTerm), nil), "")
	expectCode(t, ledger.Submit(f.signFence(t, ledger, newest, firstTerm), nil), ir.CodeInvalidRevision)
	expectCode(t, ledger.Submit(f.signFence(t, f.alpha, newest, laterTerm), nil), ir.CodeUnauthorized)
	expectCode(t, ledger.Submit((&ir.FenceTransaction{Term: uint64(laterTerm)}).Encode(), nil), ir.CodeUnauthorized)
	expectCode(t, ledger.Submit(f.signFence(t, ledger, newest, laterTerm), nil), "")
	f.Run(5 * ir.Second)
	expectEqual(t, "the revision", ledger.GetRegistry().Revision(), newest.Revision())
}

func TestLedgerWithAnOmittedRevisionStops(t *testing.T) {
	f := newFixture(t)
	omitted, transaction := f.extendRegistry(t, f.Registry, registry.Records{})
	_, move := f.signMove(t, f.Registry)
	witness := f.GetLedger("beta")
	expectCode(t, f.alpha.Submit(transaction, nil), "")
	expectCode(t, witness.Submit(move, nil), "")
	f.Run(5 * ir.Second)
	expectCode(t, f.alpha.CheckRollback(), "")

	answer := witness.AnswerWitnessQuery(f.alpha.EncodeWitnessQuery())
	expectEqual(t, "the witness's answer starts with the move", len(answer) > 0 && string(answer[0]) == string(move), true)
	expectCode(t, f.alpha.Submit(move, nil), "")
	f.Run(5 * ir.Second)
	expectCode(t, f.alpha.CheckRollback(), ir.CodeRolledBack)
	_, successor := f.extendRegistry(t, omitted, registry.Records{})
	expectCode(t, f.alpha.Submit(successor, nil), ir.CodeRolledBack)
}

func TestReplacedOperatorKeyStopsNoLedger(t *testing.T) {
	f := newFixture(t)
	_, move := f.signMove(t, f.Registry)
	keys := []ir.PublicKey{signature.NewPrivateKey([32]byte{1}).Public()}
	f.Revise(registry.Records{Operators: &registry.Epoch{Keys: keys, Threshold: 1}})
	expectCode(t, f.alpha.Submit(move, nil), ir.CodeInvalidRevision)
}

// The backup of a restored ledger lacks the fence, or has it and lacks revisions from before the move.
func TestRestoredLedgerFollowsTheRegistryOfItsStart(t *testing.T) {
	f := newFixture(t)
	shared, sharedTransaction := f.extendRegistry(t, f.Registry, registry.Records{})
	_, omitted := f.extendRegistry(t, shared, registry.Records{})
	moved, move := f.signMove(t, shared)
	for _, hasFence := range []bool{false, true} {
		restored := f.GetLedger("beta").OpenEmpty(moved)
		if hasFence {
			expectCode(t, restored.Admit(f.signFence(t, f.GetLedger("beta"), f.Registry, firstTerm), f.Now).Err, "")
		}
		expectCode(t, restored.Admit(sharedTransaction, f.Now).Err, "")
		expectCode(t, restored.Admit(omitted, f.Now).Err, ir.CodeInvalidRevision)
		expectCode(t, restored.Admit(move, f.Now).Err, "")
	}
}

func TestWitnessStopsALedgerAfterLaterMoves(t *testing.T) {
	f := newFixture(t)
	_, omitted := f.extendRegistry(t, f.Registry, registry.Records{})
	expectCode(t, f.alpha.Submit(omitted, nil), "")
	witness, current := f.GetLedger("beta"), f.Registry
	for _, moved := range []*registry.Sequencer{
		{Ledger: beta, Term: firstTerm}, nil, {Ledger: beta, Term: registry.NextTerm(firstTerm+1, beta)},
	} {
		var transaction []byte
		current, transaction = f.extendRegistry(t, current, registry.Records{Sequencer: moved})
		expectCode(t, witness.Submit(transaction, nil), "")
		f.Run(5 * ir.Second)
	}
	for _, transaction := range witness.AnswerWitnessQuery(f.alpha.EncodeWitnessQuery()) {
		_ = f.alpha.Submit(transaction, nil) // The later revisions do not follow its revision.
	}
	f.Run(5 * ir.Second)
	expectCode(t, f.alpha.CheckRollback(), ir.CodeRolledBack)
}
