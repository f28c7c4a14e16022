package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestSenderSkipsToACursorBeyondItsOutbox(t *testing.T) {
	const forgedCount = 500
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	for sequence := uint64(1); sequence <= forgedCount; sequence++ {
		forged := ir.Delivery{Link: link.ID, Sequence: sequence, Checkpoint: ir.Checkpoint{Ledger: alpha, Height: 1, Time: f.Now}}
		expectCode(t, f.hub.Submit(f.ReplaceBody(forged, []byte("signed with stolen keys")).Encode(), nil), "")
	}
	f.Run(ir.Second)
	expectEqual(t, "the receiver's cursor", f.hub.GetInbound(link.ID).Final, forgedCount)
	id := f.alpha.Send(1, newPinnedSend(0))[0]
	f.Finish(ir.Minute)
	expectEqual(t, "the verdict", f.getVerdict(id), ir.VerdictExecuted)
}

func (f *fixture) certify(signer ir.LedgerID, statement ir.Statement) ir.Quorum {
	certificate, err := f.Certify(signer, statement)
	expectEqual(f.t, "the signing error", err, nil)
	return certificate
}

func (f *fixture) forgeCursor(signer ir.LedgerID, link ir.LinkID, sequence uint64) []byte {
	cursor := ir.Cursor{Link: link, Sequence: sequence}
	return (&ir.CursorTransaction{Cursor: cursor, Certificate: f.certify(signer, cursor)}).Encode()
}

func (f *fixture) forgeSkip(signer ir.LedgerID, link ir.LinkID, sequence uint64) []byte {
	start := ir.OutboxStart{Link: link, Sequence: sequence}
	return (&ir.SkipTransaction{Start: start, Certificate: f.certify(signer, start)}).Encode()
}

func TestRepeatedCursorSkipsOnceAndTheReceiverFollows(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	// One record per skipped sequence would exhaust the memory. The second skip adds to the offset of the first.
	for round, sequence := range []uint64{1 << 49, 1 << 50} {
		link.IsCut = true
		dropped := f.alpha.Send(1, newPinnedSend(0))[0]
		cursor := f.forgeCursor(hub, link.ID, sequence)
		expectCode(t, f.alpha.Submit(cursor, func(response ir.Response) { expectCode(t, response.Err, "") }), "")
		for range 19 {
			expectCode(t, f.alpha.Submit(cursor, func(response ir.Response) { expectCode(t, response.Err, ir.CodeDuplicateBatch) }), "")
		}
		later := append(f.alpha.Send(1, newPinnedSend(0)), f.alpha.Send(1, newPinnedSend(0))...)
		expectCode(t, f.alpha.Submit(cursor, nil), ir.CodeDuplicateBatch)
		expectEqual(t, "the outbox's first sequence", f.alpha.ListOutboxes()[0].First, sequence+1)
		for _, claimed := range []uint64{1, sequence + 1, sequence + 2} {
			_, isEndorsed := f.alpha.Endorse(ir.OutboxStart{Link: link.ID, Sequence: claimed}.Encode())
			expectEqual(t, "the endorsement", isEndorsed, claimed <= sequence+1)
		}
		link.IsCut = false
		f.Settle(ir.Minute)
		f.expectVerdict(ir.VerdictExecuted, dropped, later[0], later[1])
		f.Verify(f.Prove(dropped))
		for _, id := range later {
			expectEqual(t, "the executed attempt of a message sent after the skip", f.Verify(f.Prove(id)).Packet.Attempt.Number, 1)
		}
		expectEqual(t, "the sender's log entries", f.countRefusals(alpha, ir.CodeSequenceGap), uint64(round+1))
		expectEqual(t, "the receiver's log entries", f.countRefusals(hub, ir.CodeSequenceGap), uint64(round+1))
	}

	link.IsCut = true
	first := f.hub.GetInbound(link.ID).Admitted + 1
	f.alpha.Send(1, newPinnedSend(0))
	f.alpha.Send(1, newPinnedSend(0))
	expectCode(t, f.hub.Submit(f.ReadDelivery(link.ID, first).Encode(), nil), "")
	expectCode(t, f.alpha.Submit(f.forgeCursor(hub, link.ID, first), nil), "")
	f.Run(ir.Second)
	expectEqual(t, "the outbox's first sequence after the release of one of two batches", f.alpha.ListOutboxes()[0].First, first+1)
	link.IsCut = false
	f.Finish(ir.Minute)
}

func TestSkipNeedsTheSendersCertificateAndABoundedTarget(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	link.IsCut = true
	f.alpha.Send(1, newPinnedSend(0))
	cursorCertificate := f.certify(alpha, ir.Cursor{Link: link.ID, Sequence: 9})
	for _, test := range []struct {
		ledger      ir.LedgerID
		transaction []byte
		expected    ir.Code
	}{
		{hub, f.forgeSkip(alpha, link.ID, 0), ir.CodeDuplicateBatch},
		{hub, f.forgeSkip(alpha, link.ID, 1), ir.CodeDuplicateBatch},
		{hub, f.forgeSkip(alpha, link.ID, 1<<60), ir.CodeSequenceGap},
		{hub, f.forgeSkip(alpha, link.ID, 1<<64-1), ir.CodeSequenceGap},
		{hub, f.forgeSkip(hub, link.ID, 9), ir.CodeInvalidSignature},
		{hub, (&ir.SkipTransaction{Start: ir.OutboxStart{Link: link.ID, Sequence: 9}, Certificate: cursorCertificate}).Encode(), ir.CodeInvalidSignature},
		{beta, f.forgeSkip(alpha, link.ID, 9), ir.CodeWrongEndpoint},
		{alpha, f.forgeCursor(alpha, link.ID, 1), ir.CodeInvalidSignature},
		{alpha, f.forgeCursor(hub, link.ID, 1<<60), ir.CodeSequenceGap},
		{alpha, f.forgeCursor(hub, link.ID, 1<<64-1), ir.CodeSequenceGap},
	} {
		ledger := f.Ledgers[test.ledger-1]
		expectCode(t, ledger.Submit(test.transaction, nil), test.expected)
		ledger.Include(test.transaction, func(response ir.Response) { expectCode(t, response.Err, test.expected) })
		ledger.WaitForResponses()
	}
	expectEqual(t, "the receiver's cursor", f.hub.GetInbound(link.ID).Final, 0)
	expectEqual(t, "the outbox's first sequence", f.alpha.ListOutboxes()[0].First, 1)
	f.reviseLink("alpha", "hub", func(record *registry.Link) { record.Paused = true })
	expectCode(t, f.hub.Submit(f.forgeSkip(alpha, link.ID, 9), nil), ir.CodePaused)
}

// The messages accept no light client, and the skip has only the validators' signatures.
func TestFalseSkipAmongAdmittedBatchesFailsNoMessage(t *testing.T) {
	f := newFixture(t)
	link, send := f.GetLink("alpha", "hub"), newSend(hub)
	link.IsCut, send.Policy.Protocols = true, []string{"committee"}
	ids := append(f.alpha.Send(1, send), f.alpha.Send(1, send)...)
	highest := uint64(f.Now) << 10
	for _, transaction := range [][]byte{f.ReadDelivery(link.ID, 1).Encode(), f.forgeSkip(alpha, link.ID, highest), f.ReadDelivery(link.ID, 2).Encode()} {
		expectCode(t, f.hub.Submit(transaction, nil), "")
	}
	f.hub.ChangeLeader()
	f.Run(ir.Second)
	expectEqual(t, "the admitted cursor", f.hub.GetInbound(link.ID).Admitted, highest-1)
	expectEqual(t, "the dropped message's verdict", f.getVerdict(ids[1]), 0)
	link.IsCut = false
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}
