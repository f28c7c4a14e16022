package transport

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
)

func TestTimersRunInOrderUnlessStopped(t *testing.T) {
	process := newTestNetwork(t).startProcess("a", "")
	environment, fired := process.environment, make(chan int, 8)
	process.Post(func() {
		var stoppedByCallback actor.Timer
		environment.After(math.MaxInt64, func() { fired <- -1 })
		environment.After(0, func() { fired <- 0; stoppedByCallback.Stop() })
		stoppedByCallback = environment.After(0, func() { fired <- -2 })
		environment.After(-time.Second, func() { fired <- 1 })
		environment.After(time.Millisecond, func() { fired <- -3 }).Stop()
		startTime := environment.Elapsed()
		environment.After(20*time.Millisecond, func() {
			stoppedByCallback.Stop()
			if elapsed := environment.Elapsed() - startTime; elapsed < 20*time.Millisecond {
				t.Errorf("timer of 20ms fired after %s", elapsed)
			}
			fired <- 2
		})
	})
	for expected := range 3 {
		if actual := receiveValue(t, fired); actual != expected {
			t.Fatalf("timer %d fired, expected %d", actual, expected)
		}
	}
}

func TestPostsRunInOrderAndOffloadDoesNotBlockThem(t *testing.T) {
	process := newTestNetwork(t).startProcess("a", "")
	release, results := make(chan struct{}), make(chan []int)
	var order []int
	process.Post(func() { process.environment.Offload(func() { <-release }, func() { results <- order }) })
	for index := range 3 * postQueueSize {
		process.Post(func() { order = append(order, index) })
	}
	process.Post(func() { close(release) })
	if actual := receiveValue(t, results); len(actual) != 3*postQueueSize || !slices.IsSorted(actual) {
		t.Fatalf("%d callbacks ran, expected %d in order", len(actual), 3*postQueueSize)
	}
}

func TestFailStopsEventsAndFrames(t *testing.T) {
	network := newTestNetwork(t)
	a, b := network.startProcess("a", loopbackAddress), network.startProcess("b", loopbackAddress)
	a.sendText("b", "before")
	b.expectText("a", "before")
	failure, isWorkFinished := errors.New("disk failed"), false
	a.Post(func() {
		a.environment.After(0, func() { t.Error("timer ran after Fail") })
		a.environment.Offload(func() { <-a.Done(); isWorkFinished = true }, func() { t.Error("completion ran after Fail") })
		a.environment.Fail(failure)
		a.environment.Send("b", []byte("after"))
	})
	receiveValue(t, a.Done())
	if a.Post(func() {}) {
		t.Error("Post succeeded after Fail")
	}
	if err := a.Close(); !errors.Is(err, failure) || !isWorkFinished {
		t.Errorf("Close returned %v with isWorkFinished=%t", err, isWorkFinished)
	}
	b.expectDisconnect("a")
	b.expectNoEvents()
}

func TestStartReportsErrors(t *testing.T) {
	network := newTestNetwork(t)
	failure := errors.New("no data directory")
	create := func(environment actor.Environment) actor.Actor { environment.Fail(failure); return nil }
	config := network.createConfig("a", loopbackAddress)
	if _, err := Start(config, create); !errors.Is(err, failure) {
		t.Errorf("failure of the actor: got %v", err)
	}
	for _, identity := range []keys.Identity{{Name: "b", Kind: keys.KindProcess}, {Name: "a", Kind: keys.KindClient}} {
		config.Credentials = network.issueCredentials(identity.Name, identity.Kind)
		if _, err := Start(config, create); ir.GetCode(err) != ir.CodeUnauthorized {
			t.Errorf("credentials of %v: got %v", identity, err)
		}
	}
	if _, err := Start(Config{Name: "a"}, create); ir.GetCode(err) != ir.CodeInvalidArgument {
		t.Errorf("empty configuration: got %v", err)
	}
}
