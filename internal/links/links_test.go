package links

import (
	"encoding/json"
	"testing"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

func newPacket(source ir.LedgerID, payloadSize int) *ir.Packet {
	stream := ir.Stream{Source: source, Destination: 9, Application: "a"}
	header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: 1}}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(2)}
	return ir.NewPacket(ir.Hash{}, header.Append(nil), make([]byte, payloadSize), attempt)
}

// sealBatches stores a batch of height on each of sublinks, and returns the batches as a receiver decodes them.
func sealBatches(t *testing.T, link *Outbound, height uint64, sublinks ...ir.Sublink) (decoded []*ir.Delivery) {
	t.Helper()
	for _, sublink := range sublinks {
		link.EnqueuePacket(newPacket(1, 100), sublink)
	}
	deliveries := link.AppendDeliveries(nil, new(ir.Encoder), height)
	ir.SealCheckpoint(&ir.Checkpoint{Ledger: 1, Height: height, Time: ir.Time(10 * height)}, deliveries, nil)
	for _, delivery := range deliveries {
		link.StoreBatch(delivery, delivery.Encode(), 0)
		stored, err := ir.DecodeDelivery(link.FindOutbox(delivery.Sublink).ReadBatch(delivery.Sequence))
		if err != nil {
			t.Fatal(err)
		}
		decoded = append(decoded, stored)
	}
	return decoded
}

func expectEqual[T comparable](t *testing.T, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", subject, actual, expected)
	}
}

func TestReleaseFindsTheOldestBatchWithAndWithoutItsTimestamp(t *testing.T) {
	const batchCount, offset = 6, 100
	link := NewOutbound(storage.NewMemoryStore(), 2, offset)
	for height := uint64(1); height <= batchCount; height++ {
		sealBatches(t, link, height, 0)
	}
	link.timestamps.Release(1 + batchCount/2)
	for height := uint64(1); height <= batchCount; height++ {
		expectEqual(t, "the skipped count", link.ReleaseThrough(offset+height), 0)
		expected := (height + 1) % (batchCount + 1)
		expectEqual(t, "the oldest height", link.OldestHeight, expected)
		expectEqual(t, "the oldest time", link.OldestTime, ir.Time(10*expected))
	}
	expectEqual(t, "the size of an empty outbox's timestamps", link.timestamps.Size(), 0)
}

func TestSublinkAndOverlapAreSigned(t *testing.T) {
	link := NewOutbound(storage.NewMemoryStore(), 2, 0)
	sealBatches(t, link, 1, 0)
	genuine := sealBatches(t, link, 2, 0, ir.BulkSublink)[1]
	expectEqual(t, "the overlap", genuine.Overlap, ir.Overlap{OpenHeight: 1, Siblings: 1})
	expected, _ := genuine.ComputeCheckpoint()
	for name, alter := range map[string]func(*ir.Delivery){
		"sublink":     func(d *ir.Delivery) { d.Sublink = 0 },
		"open height": func(d *ir.Delivery) { d.Overlap.OpenHeight++ },
		"siblings":    func(d *ir.Delivery) { d.Overlap.Siblings = 0 },
	} {
		altered := *genuine
		alter(&altered)
		if actual, _ := altered.ComputeCheckpoint(); actual == expected {
			t.Errorf("the checkpoint does not bind the %s", name)
		}
	}
}

func TestHeightIsAcceptedOnlyOnceEverySublinkHasPassedIt(t *testing.T) {
	sender, receiver := NewOutbound(storage.NewMemoryStore(), 2, 0), NewInbound(storage.NewMemoryStore(), 2, 0)
	backlog := sealBatches(t, sender, 1, 0)
	shared, newest := sealBatches(t, sender, 2, 0, 1), sealBatches(t, sender, 3, 1)
	for index, step := range []struct {
		delivery *ir.Delivery
		expected [3]bool
	}{
		{shared[1], [3]bool{}}, {newest[0], [3]bool{2: true}},
		{backlog[0], [3]bool{true, false, true}}, {shared[0], [3]bool{true, true, true}},
	} {
		expectEqual(t, "the refusal", CheckSequence(step.delivery, receiver.GetCursor(step.delivery.Sublink)), nil)
		receiver.AcceptBatch(step.delivery, 1, uint64(index+1), 1)
		repeat := CheckSequence(step.delivery, receiver.GetCursor(step.delivery.Sublink))
		expectEqual(t, "the refusal of a repeat", repeat.Code, ir.CodeDuplicateBatch)
		for offset, expected := range step.expected {
			expectEqual(t, "the acceptance", receiver.FindArrival(uint64(offset+1)).Accepted, expected)
		}
		batches, _ := receiver.ListArrivals(10)
		expectEqual(t, "the number of listed batches", len(batches), index/2)
	}
	_, next := sender.GetTotalRange()
	expectEqual(t, "the total cursor", receiver.GetTotalCursor(), next-1)
}

func TestStateSurvivesARestartAndARestore(t *testing.T) {
	store := storage.NewMemoryStore()
	sender, receiver := NewOutbound(store, 2, 0), NewInbound(store, 2, 0)
	receiver.AcceptBatch(sealBatches(t, sender, 7, 3)[0], 1, 1, 1)
	receiver.SkipTo(0, 5)
	loaded := struct {
		Sender   *Outbound
		Receiver *Inbound
	}{}
	encoded, _ := json.Marshal(map[string]any{"Sender": sender, "Receiver": receiver})
	expectEqual(t, "the error", json.Unmarshal(encoded, &loaded), nil)
	sender, receiver = loaded.Sender, loaded.Receiver
	sender.Attach(store, 0)
	receiver.Attach(store, 0)
	expectEqual(t, "the cursors", [2]uint64{receiver.GetCursor(0), receiver.GetCursor(3)}, [2]uint64{5, 1})
	expectEqual(t, "the open height", sealBatches(t, sender, 8, 0)[0].Overlap.OpenHeight, 7)

	sender.DropBatches(ir.IncarnationSpan)
	receiver.SkipAllTo(ir.IncarnationSpan)
	for _, delivery := range sealBatches(t, sender, 9, 0, 1, 3) {
		expectEqual(t, "the first sequence of the incarnation", delivery.Sequence, ir.IncarnationSpan+1)
		expectEqual(t, "its refusal", CheckSequence(delivery, receiver.GetCursor(delivery.Sublink)), nil)
	}
}

func TestReportMovesNewPacketsOnlyToASmallerOutbox(t *testing.T) {
	link := NewOutbound(storage.NewMemoryStore(), 2, 0)
	for sublink := range ir.DefaultSublinkCount {
		expectEqual(t, "the sublink", link.ChooseSublink(newPacket(1, 10), Conditions{}), sublink)
		sealBatches(t, link, uint64(sublink+1), sublink)
		for range 2 {
			link.ApplyDelayReport(&ir.DelayReport{Sublink: link.Link.Sublink(sublink)}, 1)
		}
	}
	expectEqual(t, "the sublink", link.ChooseSublink(newPacket(1, 10), Conditions{}), ir.DefaultSublinkCount-1)
	expectEqual(t, "that of bulk", link.ChooseSublink(newPacket(1, minBulkSize), Conditions{}), ir.BulkSublink)
	expectEqual(t, "that of a backlog", link.ChooseSublink(newPacket(1, 10), Conditions{IsLate: true}), ir.LateSublink)
}

func TestCongestedLinkIsolatesItsLargestFlows(t *testing.T) {
	link := NewOutbound(storage.NewMemoryStore(), 2, 0)
	now := ir.Time(1_000_000)
	link.ApplyDelayReport(&ir.DelayReport{Sublink: 2, IsCongested: true}, now)
	choose := func(source ir.LedgerID) ir.Sublink {
		return link.ChooseSublink(newPacket(source, 200), Conditions{Now: now})
	}
	for index := range 10 * maxFlowCount {
		now += 10
		for range 5 {
			choose(1)
			choose(2)
		}
		expectEqual(t, "the sublink of a small flow", choose(3), 0)
		expectEqual(t, "the sublink of a new flow", choose(ir.LedgerID(10+index)), 0)
	}
	expectEqual(t, "the sublinks of the large flows", [2]ir.Sublink{choose(1), choose(2)},
		[2]ir.Sublink{ir.FirstIsolatedSublink, ir.FirstIsolatedSublink + 1})
	expectEqual(t, "the flow count", len(link.Classifier.Flows), maxFlowCount)
	now = now.Add(congestionPeriod)
	expectEqual(t, "the sublink after the congestion", choose(1), 0)
}

func TestSourcesDivideTheShareOfTheirNeighbour(t *testing.T) {
	const limit, payloadSize = 1 << 20, 100
	link := NewOutbound(storage.NewMemoryStore(), 2, 0)
	fill := func(neighbour, source string) (filledSize uint64) {
		owner, packet := Owner{Name: neighbour, IsTransit: true, Source: source}, newPacket(1, payloadSize)
		for size := GetPacketSize(packet.Header, packet.Payload); link.Allows(owner, size, limit); filledSize += size {
			link.ChargeOwner(owner, size, limit)
			link.EnqueuePacket(packet, 0)
		}
		return filledSize
	}
	fill("first", "a")
	if size := fill("first", "b"); size < limit/64 {
		t.Fatalf("a second source of one neighbour got %d bytes, expected at least %d", size, limit/64)
	}
	for source := 'c'; source <= 'z'; source++ {
		fill("first", string(source))
	}
	if size := fill("second", "a"); size < limit/64 {
		t.Fatalf("a second neighbour got %d bytes, expected at least %d", size, limit/64)
	}
}
