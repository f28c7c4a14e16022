package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// checkStatementsAboutAlpha returns what a restarted alpha concludes from the statements that hub retains.
func (f *fixture) checkStatementsAboutAlpha() *ir.Error {
	return f.alpha.CheckWitnessedStatements(hub, f.hub.ListWitnessedStatements(f.alpha.EncodeWitnessQuery()))
}

func TestAcceptedOutboxStartContradictsItsSenderUntilARestore(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(1, newSend(hub))
	f.Settle(ir.Minute)
	expectCode(t, f.checkStatementsAboutAlpha(), "")
	start := ir.OutboxStart{Link: f.GetLink("alpha", "hub").ID, Sequence: 100}
	skip := &ir.SkipTransaction{Start: start, Certificate: f.certify(alpha, start)}
	expectCode(t, f.hub.Submit(skip.Encode(), nil), "")
	expectCode(t, f.checkStatementsAboutAlpha(), ir.CodeRolledBack)
	f.restoreAlpha()
	expectCode(t, f.checkStatementsAboutAlpha(), "")
}

func TestStreamEndsBeyondTheSavedMessagesContradictTheirSource(t *testing.T) {
	f := newFixture(t)
	id := f.alpha.Send(1, newSend(hub))[0]
	for next, expected := range map[uint64]ir.Code{2: "", 3: ir.CodeRolledBack} {
		end := ir.StreamEnd{Application: id.Application, Next: next}
		ends := ir.StreamEnds{Source: alpha, Destination: hub, Incarnation: 1, Ends: []ir.StreamEnd{end}}
		expectCode(t, f.alpha.CheckWitnessedStatements(hub, [][]byte{ends.Encode()}), expected)
	}
}

// A new leader reads the pending blocks while it still replays the revision that they need.
func TestWitnessDoesNotAnswerBeforeAnUndecodedBlockIsApplied(t *testing.T) {
	f := newFixture(t)
	pending := &ir.CursorTransaction{Cursor: ir.Cursor{Link: f.GetLink("hub", "alpha").ID, Sequence: 1}}
	pending.Certificate = f.certify(alpha, pending.Cursor)
	pending.Certificate.Epoch++
	height := f.hub.GetOverview(0).Height + 1
	f.hub.ResetAdmission([]statemachine.Block{{Height: height, Transactions: [][]byte{pending.Encode()}}})
	expectEqual(t, "CanAnswerWitnessQuery before the block", f.hub.CanAnswerWitnessQuery(), false)
	f.hub.Execute(&ir.Call{Application: "script"})
	expectEqual(t, "CanAnswerWitnessQuery after the block", f.hub.CanAnswerWitnessQuery(), true)
}
