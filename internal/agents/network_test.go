package agents_test

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestAgentsServeALedgerThatARevisionAdds(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		const added ir.LedgerID = 3
		extension, err := topology.Extend(f.current, []topology.Ledger{{Name: "c", Replicas: 4, FinalityDelay: 200}},
			[]topology.Link{{Between: []string{"b", "c"}, Protocol: f.profile.Link.Protocol}},
			topology.Options{Protocols: f.Protocols, Random: rand.NewChaCha8([32]byte{2}), ChallengeWindow: ir.Second})
		if err != nil {
			t.Fatal(err)
		}
		extension.Records.Links[0].Pending = false
		f.revise(extension.Records, source, destination)
		maps.Copy(f.ProcessKeys, extension.ProcessKeys)
		for _, process := range extension.Records.Processes {
			f.Add(process.Name, f.current)
		}
		f.submit(source, f.SignOperations(source, &ir.Send{Destination: added, Application: inbox.Name}))
		f.waitUntil(15*time.Second, "the message settles", func() bool { return f.getOverview(source).Totals.Settled == 1 })
		if executed := f.getOverview(added).Totals.Executed; executed != 1 {
			t.Errorf("the new ledger executed %d messages, expected 1", executed)
		}
	})
}

// injectRandomFaults crashes, pauses or isolates one process every 300 ms for duration, and undoes
// each fault within three seconds.
func (f *fixture) injectRandomFaults(random *rand.Rand, duration time.Duration) {
	var names []string
	for _, process := range f.Registry.Records().Processes {
		if process.Role != registry.RoleReplica || process.Name == f.GetLeader(source) || process.Name == f.GetLeader(destination) {
			names = append(names, process.Name)
		}
	}
	for at := time.Duration(0); at < duration; at += 300 * time.Millisecond {
		name, peer, until := names[random.IntN(len(names))], names[random.IntN(len(names))], at+time.Duration(random.Int64N(int64(3*time.Second)))
		fault := [][2]func(){
			{func() { f.World.PowerOff(name) }, func() { f.Start(name) }},
			{func() { f.World.Pause(name) }, func() { f.World.Resume(name) }},
			{func() { f.World.Block(name, peer) }, func() { f.World.Unblock(name, peer) }},
		}[random.IntN(3)]
		f.World.After(at, fault[0])
		f.World.After(until, fault[1])
	}
}

func TestEveryOutboxDrainsAfterRandomFaults(t *testing.T) {
	for seed := range uint64(3) {
		runForEachProtocol(t, func(_ *testing.T, f *fixture) {
			f.injectRandomFaults(rand.New(rand.NewPCG(seed, 0)), 10*time.Second)
			f.send(10 * time.Second)
			f.World.RunFor(6 * time.Second)
			f.savedCount = f.getOverview(source).Totals.Saved
			f.waitForExecution(3 * time.Second)
			f.waitForRelease()
		})
	}
}
