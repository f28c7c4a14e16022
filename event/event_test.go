package event_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

func newBlock() event.Block {
	id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: 3}
	attempt := event.Attempt{Number: 2, Kind: ir.KindDeliver, Path: ir.NewPath(2, 5), Chain: event.NewFingerprint(ir.Hash{1})}
	message := event.Message{Sender: "admin", Channel: "c", ChannelSequence: 4, Deadline: 5, PayloadSize: 6, Payload: event.Fingerprint{7}}
	return event.Block{Index: 1, Height: 2, Time: 3, Events: []event.Event{
		{Kind: event.Saved, ID: id, Attempt: attempt, Message: message},
		{Kind: event.Saved, ID: id, Attempt: attempt, Message: message, IsPinned: true},
		{Kind: event.Attempted, ID: id, Attempt: attempt},
		{Kind: event.Forwarded, ID: id, Attempt: attempt, HopCount: 1, Previous: event.Fingerprint{8}},
		{Kind: event.Decided, ID: id, Attempt: attempt, Message: message, HopCount: 2, Previous: event.Fingerprint{9}, Verdict: ir.VerdictExecuted, EvidenceBytes: 900},
		{Kind: event.Settled, ID: id, Verdict: ir.VerdictExpired},
		{Kind: event.Settled, ID: id, Verdict: ir.VerdictIDConflict},
		{Kind: event.OutcomeUnknown, ID: id},
		{Kind: event.Resolved, ID: id},
		{Kind: event.Advanced, ID: id},
		{Kind: event.ChannelDeleted, ID: id, Message: event.Message{Sender: "admin", Channel: "c"}},
		{Kind: event.Refused, ID: id, Refusal: &ir.Refusal{Err: ir.Error{Code: ir.CodeBrokenChain, Hop: 1, Detail: "d"}, Link: 2, ID: id, Count: 1}},
		{Kind: event.Claimed, Claim: event.NewClaim(2, ir.Checkpoint{Height: 3, Time: 4, Root: ir.Hash{5}})},
		{Kind: event.Accepted, Claim: event.NewClaim(6, ir.Checkpoint{Height: 7, Time: 8, Root: ir.Hash{9}})},
	}}
}

func encodeBlock(block event.Block) []byte {
	encoded := event.AppendBlockHeader(nil, block.Index, block.Height, block.Time)
	for _, logged := range block.Events {
		encoded = logged.Append(encoded)
	}
	return encoded
}

func TestEveryKindRoundTripsIntoAReusedBlock(t *testing.T) {
	expected := newBlock()
	var decoded event.Block
	for _, events := range [][]event.Event{expected.Events, expected.Events[5:]} {
		expected.Events = events
		if err := decoded.Decode(encodeBlock(expected)); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Fatalf("decoded %+v, %v, expected %+v", decoded, err, expected)
		}
	}
}

func TestMalformedBlocksAreRefused(t *testing.T) {
	encoded := encodeBlock(newBlock())
	for name, malformed := range map[string][]byte{
		"empty": nil, "version": append([]byte{event.Version + 1}, encoded[1:]...), "truncated": encoded[:len(encoded)-1], "unknown kind": append(bytes.Clone(encoded), byte(event.Accepted)+1),
	} {
		if err := new(event.Block).Decode(malformed); err == nil {
			t.Errorf("%s: the block decodes", name)
		}
	}
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(encodeBlock(newBlock()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var block event.Block
		if block.Decode(encoded) == nil && !bytes.Equal(encodeBlock(block), encoded) {
			t.Fatalf("%x is encoded again as %x", encoded, encodeBlock(block))
		}
	})
}
