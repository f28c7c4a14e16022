package actortest_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/actor/actortest"
)

// recorder is an actor that lists its events.
type recorder struct {
	actor.Environment
	events []string
}

func startRecorder(world *actortest.World, name string) *recorder {
	started := &recorder{}
	world.Start(name, func(environment actor.Environment) actor.Actor {
		started.Environment = environment
		return started
	})
	return started
}

func (r *recorder) Start()                 {}
func (r *recorder) Disconnect(peer string) { r.events = append(r.events, "disconnect "+peer) }

func (r *recorder) Receive(from string, frame []byte) {
	r.events = append(r.events, from+" "+string(frame))
	clear(frame)
}

func (r *recorder) createCallback(event string) func() {
	return func() { r.events = append(r.events, event) }
}

func (r *recorder) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(r.events, expected) {
		t.Fatalf("%s saw %q, expected %q", r.Name(), r.events, expected)
	}
	r.events = nil
}

func startPair(options actortest.Options) (world *actortest.World, a, b *recorder) {
	world = actortest.NewWorld(1, options)
	return world, startRecorder(world, "a"), startRecorder(world, "b")
}

func TestDeliveryOptions(t *testing.T) {
	const frameCount = 1000
	for _, options := range []actortest.Options{{}, {LossRate: 0.2}, {DuplicationRate: 0.2}, {ReorderRate: 0.2}} {
		world, a, b := startPair(options)
		for index := range frameCount {
			a.Send("b", fmt.Appendf(nil, "%04d", index))
		}
		world.RunFor(time.Second)
		count := len(b.events)
		if count < frameCount != (options.LossRate > 0) || count > frameCount != (options.DuplicationRate > 0) || slices.IsSorted(b.events) != (options.ReorderRate == 0) {
			t.Errorf("%+v: %d frames arrived, sorted=%t", options, count, slices.IsSorted(b.events))
		}
	}
}

func TestReceiverOwnsItsCopy(t *testing.T) {
	world, a, b := startPair(actortest.Options{})
	frame := []byte("x")
	a.Send("b", frame)
	a.Send("b", frame)
	world.RunFor(time.Second)
	b.expectEvents(t, "a x", "a x")
}

func TestTimersAndClocks(t *testing.T) {
	world, a, b := startPair(actortest.Options{})
	a.After(2*time.Second, a.createCallback("third"))
	fired := a.After(time.Second, a.createCallback("first"))
	a.After(time.Second, a.createCallback("second"))
	a.After(time.Second, a.createCallback("stopped")).Stop()
	if !world.RunUntil(func() bool { return len(a.events) == 2 }, time.Minute) || world.Elapsed() != time.Second {
		t.Fatalf("RunUntil stopped at %s, expected 1s", world.Elapsed())
	}
	world.Post("a", a.createCallback("posted"))
	fired.Stop()
	if world.RunUntil(func() bool { return false }, time.Second) {
		t.Fatal("RunUntil reported a false condition as true")
	}
	a.expectEvents(t, "first", "second", "posted", "third")
	world.SetClockOffset("a", -time.Hour)
	if a.Now().Sub(world.Now()) != -time.Hour || !b.Now().Equal(world.Now()) || a.Elapsed() != 2*time.Second || startRecorder(world, "a").Elapsed() != 0 {
		t.Errorf("a has the clocks %s and %s at %s", a.Now(), a.Elapsed(), world.Now())
	}
}

func TestCrashEndsEventsAndHintsPeers(t *testing.T) {
	world, a, b := startPair(actortest.Options{})
	a.Offload(a.createCallback("work"), a.createCallback("done"))
	world.RunUntil(func() bool { return len(a.events) > 0 }, time.Second)
	a.After(time.Millisecond, a.createCallback("timer"))
	a.Send("b", []byte("last"))
	world.Crash("a")
	a.Send("b", []byte("after the crash"))
	world.RunFor(time.Second)
	a.expectEvents(t, "work")
	b.expectEvents(t, "a last", "disconnect a")
	b.Send("a", nil)
	world.RunFor(time.Second)
	b.expectEvents(t, "disconnect a")

	a = startRecorder(world, "a")
	b.Send("a", []byte("for the old incarnation"))
	world.PowerOff("a")
	b.Send("a", nil)
	world.RunFor(time.Second)
	a.expectEvents(t)
	b.expectEvents(t)
}

func TestRestartDropsFramesInFlight(t *testing.T) {
	world, _, b := startPair(actortest.Options{})
	b.Send("a", []byte("old"))
	a := startRecorder(world, "a")
	b.Send("a", []byte("new"))
	world.RunFor(time.Second)
	a.expectEvents(t, "b new")
}

func TestPauseDefersEventsInOrder(t *testing.T) {
	world, a, b := startPair(actortest.Options{})
	world.Pause("a")
	b.Send("a", []byte("1"))
	a.After(time.Second, a.createCallback("timer"))
	world.After(2*time.Second, func() { b.Send("a", []byte("2")) })
	world.RunFor(time.Minute)
	a.expectEvents(t)
	world.Post("a", a.createCallback("posted"))
	world.Resume("a")
	world.RunFor(0)
	a.expectEvents(t, "b 1", "timer", "b 2", "posted")
}

func TestPartitionAndFilter(t *testing.T) {
	world, a, b := startPair(actortest.Options{})
	exchangeFrames := func() {
		a.Send("b", []byte("x"))
		b.Send("a", []byte("x"))
		world.RunFor(time.Second)
	}
	a.Send("b", []byte("in flight"))
	world.Block("a", "b")
	exchangeFrames()
	a.expectEvents(t, "b x")
	b.expectEvents(t)
	world.Partition([]string{"a"}, []string{"b"})
	exchangeFrames()
	a.expectEvents(t)
	world.Heal()
	world.Filter = func(from, _ string, _ []byte) bool { return from == "a" }
	exchangeFrames()
	a.expectEvents(t)
	b.expectEvents(t, "a x")
}

func TestFailIsReported(t *testing.T) {
	world, a, b := startPair(actortest.Options{})
	failure := errors.New("disk failed")
	var failedNames []string
	world.OnFail = func(name string, _ error) { failedNames = append(failedNames, name) }
	a.Fail(failure)
	b.Send("a", make([]byte, actor.MaxFrameSize+1))
	if !errors.Is(world.GetFailure("a"), failure) || world.IsRunning("a") || !slices.Equal(failedNames, []string{"a", "b"}) {
		t.Errorf("failure %v, failed processes %q", world.GetFailure("a"), failedNames)
	}
}

// gossiper sends a frame to a random peer every millisecond.
type gossiper struct {
	actor.Environment
	names []string
}

func (g *gossiper) Receive(string, []byte) {}
func (g *gossiper) Disconnect(string)      {}

func (g *gossiper) Start() {
	g.Send(g.names[g.Random().IntN(len(g.names))], make([]byte, g.Random().IntN(200)))
	g.After(time.Millisecond, g.Start)
}

func runGossip(seed uint64) *actortest.World {
	const duration = time.Second
	world := actortest.NewWorld(seed, actortest.Options{LossRate: 0.01, DuplicationRate: 0.01, ReorderRate: 0.01})
	names := make([]string, 50)
	for index := range names {
		names[index] = strconv.Itoa(index)
	}
	create := func(environment actor.Environment) actor.Actor { return &gossiper{environment, names} }
	for _, name := range names {
		world.Start(name, create)
		world.After(time.Duration(world.Random().Int64N(int64(duration))), func() { world.Start(name, create) })
	}
	world.RunFor(duration)
	return world
}

func TestReplayFromSeed(t *testing.T) {
	first, replay, other := runGossip(1), runGossip(1), runGossip(2)
	if first.GetTraceHash() != replay.GetTraceHash() || first.GetTraceHash() == other.GetTraceHash() {
		t.Errorf("trace hashes are %x, %x for the same seed and %x for another", first.GetTraceHash(), replay.GetTraceHash(), other.GetTraceHash())
	}
}

func BenchmarkEventLoop(b *testing.B) {
	var eventCount uint64
	for b.Loop() {
		eventCount += runGossip(1).GetEventCount()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(eventCount), "ns/event")
}
