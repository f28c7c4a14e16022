package gateway_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

func TestDecisionIsFoundAmongOverlappingSpans(t *testing.T) {
	f := newFixture(t)
	f.dropFirstAttempts(2, 50)
	var ids []ir.MessageID
	for range 21 {
		ids = append(ids, f.alpha.Send(3, newSend(beta))...)
	}
	f.Settle(ir.Hour)
	for _, id := range ids {
		packet := f.beta.GetDestinationStatus(id).Packet
		if packet == nil || readHeader(packet).ID != id {
			t.Fatalf("the status of %v has the packet %+v", id, packet)
		}
	}
	first := f.beta.LocateDecision(ids[1], 0)
	if second := f.beta.LocateDecision(ids[1], first.NextPosition); second.History.First <= first.History.First {
		t.Fatalf("the candidates of a resent message are the records %d and %d", first.History.First, second.History.First)
	}
}

func TestDecisionOfDelayedMessageIsFoundInBoundedSteps(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("hub", "beta")
	for _, profile := range f.Registry.GetOutbound(beta) {
		f.GetLinkByID(profile.ID.Reverse()).Filter = func(packet *ir.Packet) bool { return readHeader(packet).ID.Sequence != 1 }
	}
	id := f.alpha.Send(1, newSend(beta))[0]
	f.runLoad(90*ir.Second, 1, newSend(beta))
	link.Filter = nil
	f.Settle(ir.Hour)
	if first := f.beta.LocateDecision(id, 0); len(first.History.Ranges) > 0 || first.NextPosition == 0 {
		t.Errorf("the first step has %d ranges and NextPosition %d, expected only a position", len(first.History.Ranges), first.NextPosition)
	}
	if packet := f.beta.GetDestinationStatus(id).Packet; packet == nil || readHeader(packet).ID != id {
		t.Errorf("the status of %v has the packet %+v", id, packet)
	}
}

func TestListArrivalsAgreesWithFindArrival(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub").ID
	expectEqual(t, "the batch count of an unused link", len(f.hub.ListArrivals(link, 3).Batches), 0)
	f.runLoad(ir.Second, 1, newSend(hub))
	f.Settle(ir.Minute)
	all, newest := f.hub.ListArrivals(link, 1000), f.hub.ListArrivals(link, 3)
	if all.IsTruncated || !newest.IsTruncated || !slices.Equal(newest.Batches, all.Batches[len(all.Batches)-3:]) {
		t.Fatalf("limit 3 gives %+v, and limit 1000 gives %+v", newest, all)
	}
	for _, batch := range all.Batches {
		expectEqual(t, "the arrival", f.hub.FindArrival(link, batch.SenderHeight), inspect.Arrival{Accepted: true, Height: batch.Height, Time: batch.Time})
	}
	expectEqual(t, "the arrival after the list", f.hub.FindArrival(link, newest.Batches[2].SenderHeight+1), inspect.Arrival{})
}

func TestLocatedPageEqualsReadPage(t *testing.T) {
	f := newFixture(t)
	f.runLoad(2*ir.Second, 3, newSend(beta))
	for after := range f.alpha.ReadLog(inspect.LogEvents, 0, 0).Next + 1 {
		for _, maxBytes := range []int{0, 1000, 1 << 20} {
			page, expected := f.alpha.LocateLog(inspect.LogEvents, after, maxBytes), f.alpha.ReadLog(inspect.LogEvents, after, maxBytes)
			if err := page.Load(); err != nil || page.First != expected.First || !slices.EqualFunc(page.Records, expected.Records, bytes.Equal) {
				t.Fatalf("after %d, maxBytes %d: %d records from %d and the error %v, expected %d from %d",
					after, maxBytes, len(page.Records), page.First, err, len(expected.Records), expected.First)
			}
			size := len(slices.Concat(page.Records...))
			following := f.alpha.ReadLog(inspect.LogEvents, after+uint64(len(page.Records)), 0).Records
			if size > maxBytes && len(page.Records) > 1 || len(following) > 0 && size+len(following[0]) <= maxBytes {
				t.Fatalf("after %d: %d records of %d bytes are not the longest page within maxBytes %d", after, len(page.Records), size, maxBytes)
			}
		}
	}
}

// BenchmarkReads measures reads after ten blocks of 1,000 three-hop messages, with 50,000 more unsettled.
// Of GetDestinationStatus and BuildProof, the API runs only LocateDecision on the event loop.
func BenchmarkReads(b *testing.B) {
	network := gatewaytest.New(b, 1, description, script{})
	source, destination := network.GetLedger("alpha"), network.GetLedger("gamma")
	send := &ir.Send{Destination: gamma, Application: "script", Payload: bytes.Repeat([]byte("x"), 256)}
	var decided, pending ir.MessageID
	for range 10 {
		decided = source.Send(1000, send)[500]
	}
	network.Settle(ir.Hour)
	network.GetLedger("hub").IsDown = true
	network.GetLedger("bypass").IsDown = true
	for range 50 {
		pending = source.Send(1000, send)[500]
	}
	link := network.GetLink("beta", "gamma").ID
	for name, read := range map[string]func(){
		"LocateDecision":       func() { destination.LocateDecision(decided, 0) },
		"GetDestinationStatus": func() { destination.GetDestinationStatus(decided) },
		"BuildProof":           func() { _, _ = destination.BuildProof(decided) },
		"FindArrival":          func() { destination.FindArrival(link, 1) },
		"GetSourceStatus":      func() { _, _ = source.GetSourceStatus(pending) },
		"GetOverview":          func() { source.GetOverview(network.Now) },
		"ListUnsettled/20": func() {
			source.ListUnsettled(inspect.UnsettledCursor{}, 20, inspect.UnsettledFilter{}, network.Now)
		},
		"ListUnsettled/1000": func() {
			source.ListUnsettled(inspect.UnsettledCursor{}, 1000, inspect.UnsettledFilter{}, network.Now)
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				read()
			}
		})
	}
}
