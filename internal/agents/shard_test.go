package agents_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// The links of the hub fill two shards.
	spokeCount      = 2 * registry.LinksPerRelayer
	hubTickInterval = 200 * time.Millisecond
)

// newHubFixture returns a network in which the ledger source has a link to each of spokeCount others.
func newHubFixture(t *testing.T) *fixture {
	t.Helper()
	description := &topology.Topology{}
	for index := range spokeCount + 1 {
		name := fmt.Sprint("l", index)
		description.Ledgers = append(description.Ledgers, topology.Ledger{
			Name: name, Replicas: 4, FinalityDelay: 200, BlockInterval: ir.Duration(hubTickInterval.Milliseconds()),
		})
		if index > 0 {
			description.Links = append(description.Links, topology.Link{Between: []string{"l0", name}, Protocol: "light_client"})
		}
	}
	network, err := virtualnet.New(description, virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}})
	if err != nil {
		t.Fatal(err)
	}
	network.World.OnFail = func(name string, err error) { t.Errorf("%s failed: %v", name, err) }
	network.World.RunFor(2 * time.Second)
	return &fixture{Network: network, t: t, profile: network.Registry.GetProfile(linkID), current: network.Registry, payload: []byte("payload")}
}

// broadcast sends one message per tick from the hub to each other ledger, for duration.
func (f *fixture) broadcast(duration time.Duration) {
	var sends []ir.Operation
	for _, ledger := range f.current.Records().Ledgers[1:] {
		sends = append(sends, &ir.Send{Destination: ledger.ID, Application: inbox.Name, Payload: f.payload})
	}
	for range duration / hubTickInterval {
		f.Submit(source, f.SignOperations(source, sends...), func(ir.Response) {})
		f.savedCount += uint64(len(sends))
		f.World.RunFor(hubTickInterval)
	}
}

func (f *fixture) countUnexecuted() uint64 {
	count := f.savedCount
	for _, ledger := range f.current.Records().Ledgers {
		count -= f.getOverview(ledger.ID).Totals.Executed
	}
	return count
}

// A relayer on a small machine needs a fixed time per delivery, with which all of the hub's links would need 150% of it.
func TestShardsKeepAHubsRelayersBelowSaturation(t *testing.T) {
	t.Parallel()
	const deliveryCost = hubTickInterval * 3 / 2 / spokeCount
	// Those of five ticks wait for the finality delays and for the last deliveries of a tick.
	const maxUnexecutedCount = 5 * spokeCount
	for name, isSharded := range map[string]bool{"sharded": true, "one primary": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newHubFixture(t)
			hub := *f.current.GetLedger(source)
			primaries := hub.GetPrimaryRelayers()
			if !isSharded {
				hub.Relayers = primaries[:1]
				f.revise(registry.Records{Ledgers: []registry.Ledger{hub}}, source)
				f.World.RunFor(3 * time.Second)
			}
			busyUntil := map[string]time.Duration{}
			f.World.Filter = func(from, _ string, frame []byte) bool {
				if slices.Contains(primaries, from) && getDeliveryLink(frame) != 0 {
					busyUntil[from] = max(busyUntil[from], f.World.Elapsed()) + deliveryCost
					f.World.Pause(from)
					f.World.After(busyUntil[from]-f.World.Elapsed(), func() {
						if f.World.Elapsed() >= busyUntil[from] {
							f.World.Resume(from)
						}
					})
				}
				return true
			}
			f.broadcast(5 * time.Second)
			if count := f.countUnexecuted(); count <= maxUnexecutedCount != isSharded {
				t.Errorf("%d messages wait, and relayers that keep up leave at most %d", count, maxUnexecutedCount)
			}
		})
	}
}

func TestEachShardHasItsOwnPublicationsAndFailsOverAlone(t *testing.T) {
	t.Parallel()
	f := newHubFixture(t)
	f.payload = make([]byte, 1000)
	hub := f.current.GetLedger(source)
	first, second, standby := hub.Relayers[0], hub.Relayers[1], hub.Relayers[2]
	receivers, publishedBytes := map[string]map[ir.LedgerID]bool{first: {}, second: {}, standby: {}}, map[string]int{}
	f.World.Filter = func(from, to string, frame []byte) bool {
		if request, _ := clientwire.DecodeRequest(frame); receivers[from] != nil && getDeliveryLink(frame) != 0 && request.Ledger != source {
			receivers[from][request.Ledger] = true
		}
		if clientwire.Kind(frame[0]) == clientwire.KindPublication {
			publishedBytes[to] += len(frame)
		}
		return true
	}
	f.broadcast(time.Second)
	f.waitUntil(time.Second, "every message executes", func() bool { return f.countUnexecuted() == 0 })
	payloadBytes := int(f.savedCount) * len(f.payload)
	for _, name := range []string{first, second} {
		if len(receivers[name]) != registry.LinksPerRelayer || publishedBytes[name] < payloadBytes/2 || publishedBytes[name] >= payloadBytes {
			t.Errorf("%s delivered to %d ledgers and got %d bytes for %d bytes of payloads, expected half of the links and of the payloads",
				name, len(receivers[name]), publishedBytes[name], payloadBytes)
		}
	}

	f.World.PowerOff(second)
	f.broadcast(time.Second)
	f.waitUntil(3*time.Second, "the standby delivers the second shard", func() bool { return f.countUnexecuted() == 0 })
	if !maps.Equal(receivers[standby], receivers[second]) {
		t.Errorf("the standby delivered to %v, expected %v", receivers[standby], receivers[second])
	}
}

func TestLinkBeyondTheShardsGetsANewRelayer(t *testing.T) {
	t.Parallel()
	f := newHubFixture(t)
	extension, err := topology.Extend(f.current, []topology.Ledger{{Name: "added", Replicas: 4, FinalityDelay: 200}},
		[]topology.Link{{Between: []string{"l0", "added"}, Protocol: "light_client"}},
		topology.Options{Protocols: f.Protocols, Random: rand.NewChaCha8([32]byte{2})})
	if err != nil {
		t.Fatal(err)
	}
	extension.Records.Links[0].Pending = false
	f.revise(extension.Records, source)
	for _, profile := range f.Registry.GetOutbound(source) {
		if relayers := f.current.GetProfile(profile.ID).GetRelayers(); !slices.Equal(relayers, profile.GetRelayers()) {
			t.Errorf("link %d moved from the relayers %v to %v", profile.ID, profile.GetRelayers(), relayers)
		}
	}
	relayers := f.current.GetProfile(extension.Records.Links[0].ID).GetRelayers()
	if f.Registry.GetProcess(relayers[0]) != nil {
		t.Fatalf("the new link has the relayers %v, expected a new primary", relayers)
	}
	maps.Copy(f.ProcessKeys, extension.ProcessKeys)
	for _, process := range extension.Records.Processes {
		f.Add(process.Name, f.current)
	}
	f.World.PowerOff(relayers[1])
	f.broadcast(hubTickInterval)
	f.waitUntil(5*time.Second, "every message executes", func() bool { return f.countUnexecuted() == 0 })
}
