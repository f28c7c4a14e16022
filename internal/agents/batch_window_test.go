package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	lightSource ir.LedgerID = 3
	// The destination replicates replicationRate bytes per second, which is two messages of heavyPayloadSize per sendInterval.
	replicationRate, heavyPayloadSize = 600_000, 12_000
)

// bottleneckFixture is a fixture whose destination has a limited capacity, and a second inbound link from lightSource.
type bottleneckFixture struct {
	*fixture
	// uploadedBytes counts the submissions of the fixture's link.
	uploadedBytes int
	// maxOverheads is by source.
	maxOverheads map[ir.LedgerID]time.Duration
}

// newBottleneckFixture omits the state of links, so no source limits or withholds its messages.
func newBottleneckFixture(t *testing.T) *bottleneckFixture {
	t.Helper()
	t.Parallel()
	description, err := topology.Parse([]byte(`
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 200}
  - {name: b, replicas: 4, finality_delay_ms: 200}
  - {name: c, replicas: 4, finality_delay_ms: 200}
links: [{between: [a, b], protocol: light_client}, {between: [c, b], protocol: light_client}]`))
	if err != nil {
		t.Fatal(err)
	}
	f := &bottleneckFixture{fixture: &fixture{t: t, payload: make([]byte, heavyPayloadSize)}, maxOverheads: map[ir.LedgerID]time.Duration{}}
	f.Network, err = virtualnet.New(description, virtualnet.Options{
		Seed: 1, Applications: []app.Application{inbox.Application{}}, OmitsLinkState: true, ObserveHistory: f.recordOverheads,
	})
	if err != nil {
		t.Fatal(err)
	}
	f.profile, f.current = f.Registry.GetProfile(linkID), f.Registry
	f.World.OnFail = func(name string, err error) { t.Errorf("%s failed: %v", name, err) }
	replicas, idleAt := f.listReplicas(destination), map[string]time.Duration{}
	f.World.Filter = func(from, to string, frame []byte) bool {
		if now := f.World.Elapsed(); slices.Contains(replicas, from) && slices.Contains(replicas, to) {
			startAt := max(idleAt[from+to], now)
			idleAt[from+to] = startAt + time.Duration(len(frame))*time.Second/replicationRate
			f.reportFrameParts(from, to, len(frame), replicationRate, startAt)
			f.World.SetLinkDelay(from, to, idleAt[from+to]-now)
		} else if isDelivery(frame) {
			f.uploadedBytes += len(frame)
		}
		return true
	}
	f.World.RunFor(2 * time.Second)
	return f
}

func (f *bottleneckFixture) recordOverheads(_ *registry.Registry, history *ir.History) {
	for _, decision := range history.Decisions {
		header, _ := ir.DecodeHeader(decision.Packet.Header)
		overhead := f.getTime().Sub(header.Deadline.Add(-ir.DefaultTimeout)).Std() - 2*finalityDelay
		f.maxOverheads[header.ID.Source] = max(f.maxOverheads[header.ID.Source], overhead)
	}
}

// runLoad offers heavyCount large messages of the source and a small one of lightSource per sendInterval.
func (f *bottleneckFixture) runLoad(heavyCount int, duration time.Duration) {
	for range duration / sendInterval {
		for range heavyCount {
			f.sendWithTimeout(0)
		}
		f.Submit(lightSource, f.SignOperations(lightSource, &ir.Send{Destination: destination, Application: inbox.Name}), func(ir.Response) {})
		f.World.RunFor(sendInterval)
	}
}

func TestSaturatedLedgerLeavesTheBacklogInTheOutboxOfItsHeavyLink(t *testing.T) {
	const duration = 10 * time.Second
	f := newBottleneckFixture(t)
	f.runLoad(3, 8*time.Second)
	clear(f.maxOverheads)
	f.uploadedBytes = 0
	executedBefore := f.getOverview(destination).Totals.Executed
	f.runLoad(3, duration)
	heavyBytes := int(f.getOverview(destination).Totals.Executed-executedBefore-uint64(duration/sendInterval)) * heavyPayloadSize
	if overhead := f.maxOverheads[lightSource]; overhead > 1500*time.Millisecond {
		t.Errorf("the light link has an overhead of %v, expected at most 1.5 s", overhead)
	}
	if capacity := replicationRate * int(duration.Seconds()); heavyBytes < capacity*75/100 || f.uploadedBytes > 4*capacity {
		t.Errorf("the heavy link carried %d bytes and uploaded %d, expected 75%% and at most 400%% of %d", heavyBytes, f.uploadedBytes, capacity)
	}
	if refusals := f.getOverview(destination).Refusals; refusals[ir.CodeOverloaded]+refusals[ir.CodeSequenceGap] > 0 {
		t.Errorf("the destination has logged the refusals %v, expected no delay among them", refusals)
	}
}
