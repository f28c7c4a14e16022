package gateway_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
)

// FuzzTransactions offers input as a transaction, as a client's signed operations, and as the
// body of a faulty hub's authentic batch. The harness fails on a panic and on shadows that differ.
func FuzzTransactions(fuzz *testing.F) {
	stream := ir.Stream{Source: hub, Destination: beta, Application: "script"}
	executed := []ir.OutcomeRange{{First: 1, Count: 1, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}}
	acknowledgement := ir.EncodeAcknowledgementV1(executed)
	for kind := ir.KindDeliver; kind <= ir.KindAcknowledge; kind++ {
		for _, path := range []ir.Path{{}, {4}, {4, 6}, {4, 5}} {
			header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: uint64(ir.KindAcknowledge - kind)}, ChannelSequence: uint64(kind), Deadline: ir.Never}
			packet := ir.RawPacket{Header: header.Append(nil), Payload: acknowledgement, Attempt: ir.Attempt{Number: 1, Kind: kind, Path: path}}
			fuzz.Add((&ir.RawBundle{Packets: []ir.RawPacket{packet, packet}}).Encode())
			if kind == ir.KindAcknowledge {
				packet.Payload = ir.EncodeAcknowledgement([]ir.OutcomeGroup{{Commitment: ir.Hash{1}, Ranges: executed}})
				fuzz.Add((&ir.RawBundle{Packets: []ir.RawPacket{packet, packet}}).Encode())
			}
		}
	}
	id := ir.MessageID{Stream: ir.Stream{Source: beta, Destination: hub, Application: "script"}, Sequence: 1}
	for _, transaction := range []ir.Transaction{
		&ir.ClientTransaction{Sequence: 1, Operations: []ir.Operation{
			newSend(hub), &ir.Retry{ID: id, Via: []ir.LedgerID{beta, hub}}, &ir.Cancel{ID: id}, &ir.Archive{}, &ir.Call{Application: "script", Input: []byte("send:hub")},
		}},
		&ir.Delivery{Link: 4, Sequence: 1}, &ir.CursorTransaction{Cursor: ir.Cursor{Link: 5}}, &ir.ProtocolTransaction{Link: 4},
		&ir.RevisionTransaction{}, &ir.RefusalReport{}, &ir.SkipTransaction{Start: ir.OutboxStart{Link: 4, Sequence: 9}},
	} {
		fuzz.Add(transaction.Encode())
	}
	fuzz.Fuzz(func(t *testing.T, input []byte) {
		if len(input) > 64<<10 {
			t.Skip("the input may exceed a batch")
		}
		f := newSeededFixture(t, 1)
		link := f.GetLink("hub", "beta")
		link.IsCut = true
		f.beta.Send(1, newSend(hub))
		_ = f.beta.Submit(input, nil)
		f.beta.Include(input, nil)
		_, _ = f.beta.Query(input) // only a panic matters
		if decoded, err := ir.DecodeTransaction(input); err == nil {
			if client, ok := decoded.(*ir.ClientTransaction); ok {
				_ = f.beta.Submit(f.beta.Sign(ir.ClientTransaction{Sequence: client.Sequence, Acknowledged: client.Acknowledged, Operations: client.Operations}), nil)
			}
		}
		header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{Source: hub, Destination: beta, Application: "inbox"}, Sequence: 1 << 32}, Deadline: ir.Never}
		packet := ir.NewPacket(f.Registry.Network(), header.Append(nil), bytes.Clone(input), ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link.ID)})
		genuine, err := f.Deliver(link.ID, forge.Position{Sequence: 2, Height: 2, Time: f.Now}, packet)
		expectEqual(t, "the signing error", err, nil)
		garbage := ir.Delivery{Link: link.ID, Sequence: 1, Checkpoint: ir.Checkpoint{Ledger: hub, Height: 1, Time: f.Now}}
		expectCode(t, f.beta.Submit(f.ReplaceBody(garbage, input).Encode(), nil), "")
		expectCode(t, f.beta.Submit(genuine.Encode(), nil), "")
		f.Run(8 * ir.Second)
		expectEqual(t, "the link's cursor", f.beta.GetInbound(link.ID).Final, 2)
		f.Verify(f.Prove(header.ID))
		for _, ledger := range f.Ledgers {
			ledger.GetOverview(f.Now)
			ledger.ListRefusals(0, 100)
		}
	})
}
