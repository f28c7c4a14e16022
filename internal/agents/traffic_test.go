package agents_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// write is the frames that one process sent to another at one time, which a transport puts into one socket write.
type write struct {
	time   time.Duration
	frames [][]byte
}

type direction struct{ from, to string }

func (f *fixture) recordWrites() map[direction][]*write {
	recorded := map[direction][]*write{}
	f.World.Filter = func(from, to string, frame []byte) bool {
		writes := recorded[direction{from, to}]
		if len(writes) == 0 || writes[len(writes)-1].time != f.World.Elapsed() {
			writes = append(writes, &write{time: f.World.Elapsed()})
		}
		last := writes[len(writes)-1]
		last.frames, recorded[direction{from, to}] = append(last.frames, frame), writes
		return true
	}
	return recorded
}

func countWritesWithout(kind clientwire.Kind, writes []*write) (count int) {
	for _, sent := range writes {
		if !slices.ContainsFunc(sent.frames, func(frame []byte) bool { return clientwire.Kind(frame[0]) == kind }) {
			count++
		}
	}
	return count
}

func TestPollsOfABusyLinkShareTheWritesOfItsDeliveries(t *testing.T) {
	f := newStarFixture(t, 6)
	primary := f.profile.From.Relayers[0]
	f.send(time.Second)
	writes := f.recordWrites()
	f.send(10 * time.Second)
	// The relayer may also serve the destination, whose outboxes it then lists twice per second.
	toReceiver := writes[direction{primary, f.GetLeader(destination)}]
	if count := countWritesWithout(clientwire.KindSubmit, toReceiver); count > 26 {
		t.Errorf("%d writes to the receiver in 10 s had no submission, expected at most 26", count)
	}
}

func TestOptimisticAgentsThatNobodyWaitsForGetFewWrites(t *testing.T) {
	f := newFixture(t, optimistic.Name, 6*ir.Second)
	watcher := f.profile.KeySets[optimistic.RoleWatcher].Members[0]
	proposers, leader := f.profile.KeySets[optimistic.RoleProposer].Members, f.GetLeader(source)
	f.send(8 * time.Second)
	writes := f.recordWrites()
	f.send(10 * time.Second)
	// A deferred topic takes 25 writes. A watcher adds a status and a reply for each of its 20 ticks, and 5 polls.
	for counted, maxCount := range map[direction]int{
		{f.profile.From.Relayers[0], watcher}: 25,
		{leader, watcher}:                     70,
		{leader, proposers[1]}:                55,
	} {
		if count := len(writes[counted]); count == 0 || count > maxCount {
			t.Errorf("%v has %d writes for over 140 checkpoints, expected 1 to %d", counted, count, maxCount)
		}
	}
	f.waitForExecution(time.Second)
}

func TestProposerClaimsEachCheckpointAtOnce(t *testing.T) {
	f := newFixture(t, optimistic.Name, 6*ir.Second)
	proposer := f.profile.KeySets[optimistic.RoleProposer].Members[0]
	f.send(time.Second)
	writes := f.recordWrites()
	f.send(2 * time.Second)
	claims, publicationCount := writes[direction{proposer, f.GetLeader(destination)}], 0
	for _, published := range writes[direction{f.GetLeader(source), proposer}] {
		if clientwire.Kind(published.frames[0][0]) != clientwire.KindPublication {
			continue
		}
		publicationCount++
		isPrompt := func(claim *write) bool { return (claim.time - published.time).Abs() < time.Millisecond }
		if !slices.ContainsFunc(claims, isPrompt) {
			t.Errorf("no claim followed the publication at %s within 1 ms", published.time)
		}
	}
	if publicationCount < 30 {
		t.Errorf("%d publications, expected at least 30", publicationCount)
	}
}

// newStarFixture links the source to neighbourCount ledgers, of which the first is the destination.
func newStarFixture(t *testing.T, neighbourCount int) *fixture {
	t.Helper()
	const ledgerFormat = "{name: n%d, replicas: 4, finality_delay_ms: 200},"
	ledgers, links := fmt.Sprintf(ledgerFormat, 0), ""
	for index := 1; index <= neighbourCount; index++ {
		ledgers += fmt.Sprintf(ledgerFormat, index)
		links += fmt.Sprintf("{between: [n0, n%d], protocol: committee},", index)
	}
	description, err := topology.Parse(fmt.Appendf(nil, "ledgers: [%s]\nlinks: [%s]", ledgers, links))
	if err != nil {
		t.Fatal(err)
	}
	options := virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}}
	network, err := virtualnet.New(description, options)
	if err != nil {
		t.Fatal(err)
	}
	network.World.RunFor(2 * time.Second)
	return &fixture{Network: network, t: t, profile: network.Registry.GetProfile(linkID), payload: []byte("payload")}
}

func TestAttestorGetsTheCheckpointsOfOneTickInOneWrite(t *testing.T) {
	f := newStarFixture(t, 6)
	writes := f.recordWrites()
	for range 100 {
		for _, id := range f.Registry.ListNeighbours(source) {
			f.Submit(id, f.SignOperations(id, &ir.Send{Destination: source, Application: inbox.Name}), func(ir.Response) {})
		}
		f.World.RunFor(sendInterval / 2)
	}
	attestor := f.profile.KeySets[committee.RoleAttestor].Members[0]
	requests, frameCount := writes[direction{f.profile.To.Relayers[0], attestor}], 0
	for _, sent := range requests {
		frameCount += len(sent.frames)
	}
	if frameCount <= 2*len(requests) {
		t.Errorf("%d requests took %d writes, expected fewer than half as many", frameCount, len(requests))
	}
}

func TestWitnessPollsOfNeighboursShareRaftRounds(t *testing.T) {
	const neighbourCount, pollCount = 12, 10 // A ledger polls once per second.
	f := newStarFixture(t, neighbourCount)
	f.World.RunFor(8 * time.Second)
	writes := f.recordWrites()
	f.World.RunFor(pollCount * time.Second)
	leader, queryCount := f.GetLeader(source), 0
	for _, neighbour := range f.Registry.ListNeighbours(source) {
		received := writes[direction{f.GetLeader(neighbour), leader}]
		queryCount += len(received) - countWritesWithout(clientwire.KindWitnessQuery, received)
	}
	if queryCount != neighbourCount*pollCount {
		t.Errorf("the leader got %d queries, expected %d", queryCount, neighbourCount*pollCount)
	}
	for _, follower := range f.profile.Validators.Members {
		if count := len(writes[direction{leader, follower}]); count > queryCount/2 {
			t.Errorf("%s got %d writes for %d queries, expected at most half as many", follower, count, queryCount)
		}
	}
}
