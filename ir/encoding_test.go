package ir_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

var (
	sampleID     = ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 300, Application: "inbox"}, Sequence: math.MaxUint64}
	samplePolicy = ir.Policy{Protocols: []string{"committee"}, MinThreshold: 3, MaxHops: 2, ExcludedLedgers: []ir.LedgerID{7}}
	sampleQuorum = ir.Quorum{Epoch: 2, Signers: 0b101, Signatures: []ir.Signature{{1}, {2}}}
	sampleError  = ir.Error{Code: ir.CodeBrokenChain, Hop: 2, Detail: "détail"}
)

func newClientTransaction() *ir.ClientTransaction {
	return &ir.ClientTransaction{Ledger: 1, Sender: "admin", Producer: ir.ProducerID{1}, Sequence: 5, Acknowledged: 4, ValidUntil: ir.MaxTime, Signature: ir.Signature{9}, Operations: []ir.Operation{
		&ir.Send{Destination: 2, Application: "inbox", Channel: "c", Ordered: true, Timeout: ir.Hour, Policy: samplePolicy, Via: []ir.LedgerID{1, 2}, Payload: []byte("p")},
		&ir.Call{Application: "inbox", Input: []byte("i")}, &ir.Cancel{ID: sampleID}, &ir.Retry{ID: sampleID, Via: []ir.LedgerID{1, 3, 2}}, &ir.Archive{Index: 8}, &ir.DetachArchive{},
		&ir.Archive{Index: 8, ID: "first", ReplacesOwner: true},
		&ir.AdvanceStream{Destination: 2, Application: "inbox", Next: 9},
		&ir.Reconcile{Sender: "admin", Application: "inbox", Keys: true},
		&ir.DeleteChannel{Destination: 2, Application: "inbox", Sender: "admin", Channel: "c"},
		&ir.Resolve{ID: sampleID, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted, Result: []byte("r")}},
	}}
}

func newTransactions() []ir.Transaction {
	return []ir.Transaction{
		newClientTransaction(),
		&ir.Delivery{Link: 2, Sequence: 3, Checkpoint: ir.Checkpoint{Ledger: 1, Height: 2, Time: 3}, Evidence: []byte{1}, Proof: []byte{1}, PacketsRoot: ir.Hash{4}, Body: []byte{5}},
		&ir.Delivery{Link: 2, Sequence: 3, Checkpoint: ir.Checkpoint{Ledger: 1, Height: 2, Time: 3}, Evidence: []byte{1}, Proof: []byte{1}, Body: []byte{5}, Certificate: []byte{6}},
		&ir.CursorTransaction{Cursor: ir.Cursor{Link: 3, Sequence: 4}, Certificate: sampleQuorum},
		&ir.SkipTransaction{Start: ir.OutboxStart{Link: 3, Sequence: 4}, Certificate: sampleQuorum},
		&ir.ProtocolTransaction{Link: 2, Body: []byte("claim")},
		&ir.RevisionTransaction{Revision: []byte("revision")},
		&ir.LostDeliveryReport{Witness: 2, Checkpoint: ir.Checkpoint{Ledger: 1, Height: 7, Time: 9, Root: ir.Hash{3}}},
		&ir.LoadReport{QueuedLinks: []ir.LinkID{2, 5}, LateLedgers: []ir.LedgerID{1, 2}, BusyLedgers: []ir.LedgerID{3}},
		&ir.LinkReport{Link: 5, Reporter: 2, Time: 9000, Fault: ir.LinkStalled, HeldSince: 7000, Delay: 3},
		&ir.EvidenceDismissal{StatementHashes: []ir.Hash{{1}, {2}}},
		&ir.RefusalReport{Refusal: ir.Refusal{Err: sampleError, Link: 2, ID: sampleID, Count: 7}},
	}
}

func TestKeyCreationTimeIsEncodedAndSigned(t *testing.T) {
	plain := ir.ClientTransaction{Ledger: 1, Sender: "admin", Sequence: 1}
	keyed := plain
	keyed.KeyCreatedAt = 7
	decoded, err := ir.DecodeTransaction(keyed.Encode())
	if transaction, ok := decoded.(*ir.ClientTransaction); !ok || transaction.KeyCreatedAt != keyed.KeyCreatedAt {
		t.Errorf("the decoded transaction is %+v (%v), expected %+v", decoded, err, keyed)
	}
	if sender := ir.ReadClaimedSender(keyed.Encode()); sender != keyed.Sender {
		t.Errorf("the claimed sender is %q, expected %q", sender, keyed.Sender)
	}
	plainDigest, _ := plain.Hash(ir.Hash{})
	if digest, _ := keyed.Hash(ir.Hash{}); digest == plainDigest {
		t.Error("the digest does not cover KeyCreatedAt")
	}
}

func TestScopeIsEncodedAndSigned(t *testing.T) {
	digests := map[ir.Hash]bool{}
	transactions := []ir.ClientTransaction{{}, {KeyCreatedAt: 1}, {IsScoped: true}, {IsScoped: true, Incarnation: 1}, {IsScoped: true, HasEarlierKey: true}}
	for _, expected := range transactions {
		expected.Ledger, expected.Sender = 1, "admin"
		decoded, err := ir.DecodeTransaction(expected.Encode())
		actual, _ := decoded.(*ir.ClientTransaction)
		if err != nil || actual.IsScoped != expected.IsScoped || actual.Incarnation != expected.Incarnation || actual.HasEarlierKey != expected.HasEarlierKey ||
			ir.ReadClaimedSender(expected.Encode()) != expected.Sender {
			t.Fatalf("the decoded transaction is %+v (%v), expected %+v", decoded, err, expected)
		}
		digest, _ := expected.Hash(ir.Hash{})
		digests[digest] = true
	}
	if len(digests) != len(transactions) {
		t.Errorf("%d transactions have %d digests", len(transactions), len(digests))
	}
}

func TestTransactionsRoundTrip(t *testing.T) {
	for _, transaction := range newTransactions() {
		encoded := transaction.Encode()
		decoded, err := ir.DecodeTransaction(encoded)
		if client, ok := decoded.(*ir.ClientTransaction); ok {
			// Copy the exported fields, because decoding also keeps the operations' bytes.
			decoded = &ir.ClientTransaction{
				Ledger: client.Ledger, Sender: client.Sender, Producer: client.Producer, Sequence: client.Sequence, Acknowledged: client.Acknowledged,
				ValidUntil: client.ValidUntil, Operations: client.Operations, Signature: client.Signature,
			}
		}
		if err != nil || !reflect.DeepEqual(decoded, transaction) {
			t.Errorf("decoded %+v, %v, expected %+v", decoded, err, transaction)
		}
		for size := range encoded {
			if _, err := ir.DecodeTransaction(encoded[:size]); err == nil {
				t.Errorf("%T truncated to %d bytes decodes", transaction, size)
			}
		}
		if _, err := ir.DecodeTransaction(append(encoded, 0)); err == nil {
			t.Errorf("%T with a trailing byte decodes", transaction)
		}
	}
	if _, err := ir.DecodeTransaction(make([]byte, ir.MaxTransactionSize+1)); ir.GetCode(err) != ir.CodeTooLarge {
		t.Errorf("an oversize transaction gives %v", err)
	}
}

func TestClientDigestBindsEveryByteAndTheNetwork(t *testing.T) {
	transaction := newClientTransaction()
	expected, _ := transaction.Hash(network)
	if other, _ := transaction.Hash(ir.Hash{2}); other == expected {
		t.Fatal("the digest does not depend on the network")
	}
	encoded := transaction.Encode()
	for index := range len(encoded) - len(transaction.Signature) {
		altered := bytes.Clone(encoded)
		altered[index] ^= 1
		decoded, _ := ir.DecodeTransaction(altered)
		if client, ok := decoded.(*ir.ClientTransaction); ok {
			if digest, _ := client.Hash(network); digest == expected {
				t.Errorf("the digest does not depend on byte %d", index)
			}
		}
	}
}

func TestSettlementLinksAreDistinctAndReversible(t *testing.T) {
	ledgers, seen := []ir.LedgerID{1, 2, 3, 255, 256, ir.MaxLedgerID - 1, ir.MaxLedgerID}, map[ir.LinkID]bool{}
	for _, from := range ledgers {
		for _, to := range slices.DeleteFunc(slices.Clone(ledgers), func(id ir.LedgerID) bool { return id == from }) {
			link := ir.GetSettlementLink(from, to)
			if sender, receiver := link.SettlementEnds(); sender != from || receiver != to || seen[link] || !link.IsSettlement() || link.Reverse() != ir.GetSettlementLink(to, from) {
				t.Errorf("link %d from %d to %d has ends %d and %d, is repeated or has another reverse", link, from, to, sender, receiver)
			}
			seen[link] = true
		}
	}
	if reversed := ir.NewPath(2, 5, 8).Reverse(); reversed != ir.NewPath(9, 4, 3) {
		t.Errorf("the reversed path is %v", reversed)
	}
}

func TestQuorumKeepsSignaturesInMemberOrder(t *testing.T) {
	var quorum ir.Quorum
	for _, member := range []int{30, 0, 7, 0, 3} {
		quorum.Add(member, ir.Signature{byte(member)})
	}
	if expected := []ir.Signature{{0}, {3}, {7}, {30}}; !slices.Equal(quorum.Signatures, expected) || quorum.Signers != 1<<30|1<<7|1<<3|1 {
		t.Fatalf("got signers %b with %d signatures", quorum.Signers, len(quorum.Signatures))
	}
}

func TestAcknowledgementBounds(t *testing.T) {
	failed := ir.Outcome{Verdict: ir.VerdictExpired, Result: []byte{}}
	ranges := []ir.OutcomeRange{{First: 1, Count: ir.MaxAcknowledged - 1, Outcome: failed}, {First: 1 << 60, Count: 1, Outcome: failed}}
	if decoded, err := ir.DecodeAcknowledgementV1(ir.EncodeAcknowledgementV1(ranges)); err != nil ||
		!reflect.DeepEqual(decoded, ranges) {
		t.Fatalf("decoded %v, %v", decoded, err)
	}
	for name, second := range map[string]ir.OutcomeRange{
		"too many": {First: 1 << 60, Count: 2}, "overlap": {First: 5, Count: 1}, "overflow": {First: math.MaxUint64, Count: 1},
	} {
		second.Outcome = failed
		if _, err := ir.DecodeAcknowledgementV1(ir.EncodeAcknowledgementV1([]ir.OutcomeRange{ranges[0],
			second})); err == nil {
			t.Errorf("%s: the acknowledgement decodes", name)
		}
	}
}

func TestLongErrorDetailIsTruncatedToValidText(t *testing.T) {
	response := ir.Response{Err: ir.Errorf(ir.CodeInternal, "x%s", strings.Repeat("é", 1000))}
	decoded, err := ir.DecodeResponse(response.Encode())
	if err != nil || len(decoded.Err.Detail) != 1023 || ir.GetCode(fmt.Errorf("wrapped: %w", decoded.Err)) != ir.CodeInternal {
		t.Fatalf("decoded %v, %v", decoded.Err, err)
	}
}

// fuzzCodec checks that reencode never panics, and that what it accepts has only one encoding.
func fuzzCodec(f *testing.F, reencode func([]byte) ([]byte, error), seeds ...[]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, seed := range seeds {
		if _, err := reencode(seed); err != nil {
			f.Fatalf("seed %x: %v", seed, err)
		}
		f.Add(seed)
		for range 40 {
			altered := bytes.Clone(seed)
			altered[random.IntN(len(seed))] = byte(random.Uint32())
			f.Add(altered)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if reencoded, err := reencode(encoded); err == nil && !bytes.Equal(reencoded, encoded) {
			t.Fatalf("%x is encoded again as %x", encoded, reencoded)
		}
	})
}

// newCodec returns a function that decodes and, on success, encodes again.
func newCodec[T any](decode func([]byte) (T, error), encode func(T) []byte) func([]byte) ([]byte, error) {
	return func(encoded []byte) ([]byte, error) {
		value, err := decode(encoded)
		if err != nil {
			return nil, err
		}
		return encode(value), nil
	}
}

func newForwardedPackets(tb testing.TB) []*ir.Packet {
	c := newCarrier(tb)
	return c.carry(append(c.carry([]*ir.Packet{newPacket(1, 2, 2, 4), newPacket(2, 0, 2, 4)}), newPacket(3, 1, 4)))
}

func FuzzDecodeTransaction(f *testing.F) {
	var seeds [][]byte
	for _, transaction := range newTransactions() {
		seeds = append(seeds, transaction.Encode())
	}
	fuzzCodec(f, newCodec(ir.DecodeTransaction, ir.Transaction.Encode), seeds...)
}

func FuzzDecodeHeader(f *testing.F) {
	header := ir.Header{ID: sampleID, Sender: "admin", Channel: "c", ChannelSequence: 2, Deadline: 9, Policy: samplePolicy}
	fuzzCodec(f, newCodec(ir.DecodeHeader, func(h ir.Header) []byte { return h.Append(nil) }), header.Append(nil))
}

func FuzzDecodeStatement(f *testing.F) {
	fuzzCodec(f, newCodec(ir.DecodeStatement, ir.Statement.Encode),
		ir.Checkpoint{Ledger: 1, Height: 2, Time: 3}.Encode(), ir.Cursor{Link: 2, Sequence: 1}.Encode(), ir.Status{ID: sampleID, Verdict: ir.VerdictExpired}.Encode(),
		ir.OutboxStart{Link: 2, Sequence: 1}.Encode())
}

func FuzzDecodeQuorum(f *testing.F) {
	fuzzCodec(f, newCodec(ir.DecodeQuorum, func(q ir.Quorum) []byte { return q.Append(nil) }), sampleQuorum.Append(nil))
}

func FuzzDecodeAcknowledgement(f *testing.F) {
	outcome := ir.Outcome{Verdict: ir.VerdictExecuted, Result: []byte("r")}
	fuzzCodec(f, newCodec(ir.DecodeAcknowledgementV1, ir.EncodeAcknowledgementV1),
		ir.EncodeAcknowledgementV1([]ir.OutcomeRange{{First: 1, Count: 3, Outcome: outcome},
			{First: 1 << 40, Count: 1, Outcome: outcome}}))
}

func FuzzDecodeResponse(f *testing.F) {
	codec := newCodec(ir.DecodeResponse, func(r ir.Response) []byte { return r.Encode() })
	response := ir.Response{Results: []ir.OperationResult{{Err: &sampleError}, {Sent: []ir.MessageID{sampleID}, Output: []byte("o")}}}
	fuzzCodec(f, func(encoded []byte) ([]byte, error) {
		if len(encoded) == 0 { // the documented short form of a success
			return nil, nil
		}
		return codec(encoded)
	}, response.Encode())
}

func FuzzDecodeProof(f *testing.F) {
	journey := &ir.Journey{Bundle: []byte{1}, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}, Revision: 1, OutcomeProof: []byte{1}}
	fuzzCodec(f, newCodec(ir.DecodeProof, (*ir.Proof).Encode),
		(&ir.Proof{Journey: journey, Certificate: sampleQuorum, Revisions: [][]byte{make([]byte, 70)}}).Encode(),
		(&ir.Proof{Status: &ir.Status{ID: sampleID, Verdict: ir.VerdictCancelled}, Certificate: sampleQuorum}).Encode())
}

func FuzzDecodeRawBundle(f *testing.F) {
	fuzzCodec(f, newCodec(ir.DecodeRawBundle, func(b ir.RawBundle) []byte { return b.Encode() }),
		ir.EncodeBundle(newForwardedPackets(f)), newLinkedBundle(f))
}

// FuzzDecodeBundle checks that encoding is canonical. Only gaps and skipped hashes, which no receipt binds, may change.
func FuzzDecodeBundle(f *testing.F) {
	fuzzCodec(f, func(encoded []byte) ([]byte, error) {
		packets, err := ir.DecodeBundle(network, encoded)
		if err != nil {
			return nil, err
		}
		reencoded := ir.EncodeBundle(packets)
		if hasGapsOrSkippedHashes(encoded) && haveEqualReceipts(packets, reencoded) {
			return encoded, nil
		}
		return reencoded, nil
	}, ir.EncodeBundle(newForwardedPackets(f)), newLinkedBundle(f))
}

// FuzzOpenDelivery checks that whatever an intermediate ledger accepts, it can also forward.
func FuzzOpenDelivery(f *testing.F) {
	f.Add(ir.EncodeBundle(newForwardedPackets(f)))
	f.Add(newLinkedBundle(f))
	f.Add(ir.EncodeBundle([]*ir.Packet{newPacket(1, 1, 2, 6, 9), newPacket(2, 1, 4, 6, 8)}))
	f.Fuzz(func(t *testing.T, body []byte) {
		packets, err := ir.DecodeBundle(network, body)
		if err != nil {
			if arrival, err := (&ir.Delivery{Link: 2, Proof: []byte{1}, Body: body}).Open(network, 1); err != nil || arrival.BodyErr == nil {
				t.Fatalf("a malformed body gives %v, body error %v", err, arrival.BodyErr)
			}
			return
		}
		for range 2 {
			if packets = slices.DeleteFunc(packets, func(p *ir.Packet) bool { return len(p.Hops()) == ir.MaxHops }); len(packets) == 0 {
				return
			}
			deliveries := ir.NewDeliveries(6, 1, packets)
			ir.SealCheckpoint(&ir.Checkpoint{Ledger: 1, Height: 1, Time: 1}, deliveries, nil)
			arrival, err := deliveries[0].Open(network, 1)
			if err != nil || arrival.BodyErr != nil {
				t.Fatalf("the forwarded batch gives %v, body error %v", err, arrival.BodyErr)
			}
			packets = arrival.Packets
		}
	})
}

// FuzzDecodeHistory checks that encoding is stable; the split into bundles is not canonical.
func FuzzDecodeHistory(f *testing.F) {
	history := &ir.History{OutcomesProof: []byte{1}}
	for _, packet := range newForwardedPackets(f) {
		history.Decisions = append(history.Decisions, ir.Decision{Packet: packet, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}})
	}
	f.Add(history.Encode())
	history.Covers, history.CoverDistance = []*ir.Cover{{Anchor: ir.Checkpoint{Ledger: 1}}}, 1
	f.Add(history.Encode())
	f.Add(makeArrivedHistory(newCarrier(f), rand.New(rand.NewPCG(1, 0))).Encode())
	f.Add(append([]byte{ir.Version}, make([]byte, 38)...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := ir.DecodeHistory(network, encoded)
		if err != nil {
			return
		}
		if checkpoint, err := ir.DecodeHistoryCheckpoint(decoded.Encode()); err != nil || checkpoint != decoded.Checkpoint {
			t.Fatalf("the checkpoint is decoded again as %v, %v", checkpoint, err)
		}
		if journey, err := decoded.BuildJourney(0); err == nil && journey.Checkpoint != decoded.Checkpoint {
			t.Fatalf("the journey has checkpoint %v", journey.Checkpoint)
		}
	})
}
