package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

// register stores the input of its last call. Its query "long" reads that for several steps, and while isLooping.
// Its query "compute" reads nothing while isLooping.
type register struct {
	app.Application
	isLooping                atomic.Bool
	startCount, runningCount atomic.Int64
}

func (*register) Name() string { return "register" }

func (*register) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	ctx.Set("value", call.Input)
	return nil, nil
}

func (r *register) Query(view app.View, request []byte) ([]byte, error) {
	r.startCount.Add(1)
	r.runningCount.Add(1)
	defer r.runningCount.Add(-1)
	for readCount := 0; string(request) == "long" && (readCount < 10_000 || r.isLooping.Load()); readCount++ {
		view.Get("value")
	}
	for string(request) == "compute" && r.isLooping.Load() {
		runtime.Gosched()
	}
	return view.Get("value"), nil
}

// watchedReplica has one watcher of its blocks.
type watchedReplica struct {
	barrierReplica
	height  uint64
	watcher func()
}

func (r *watchedReplica) GetStatus() ledger.Status { return ledger.Status{AppliedHeight: r.height} }

func (r *watchedReplica) WatchBlocks(changed func()) (cancel func()) {
	r.watcher = changed
	return func() { r.watcher = nil }
}

type queryFixture struct {
	register
	t       *testing.T
	ledger  *gatewaytest.Ledger
	replica watchedReplica
	service hopgatev1connect.LedgerServiceClient
	// actorMutex is held during each event.
	actorMutex sync.Mutex
}

func newQueryFixture(t *testing.T) *queryFixture {
	f := &queryFixture{t: t}
	f.replaceLedger()
	f.writeValue("first")
	s := newServer(Config{Ledger: f.ledger.ID, Replica: &f.replica, Post: f.runEvent})
	_, handler := hopgatev1connect.NewLedgerServiceHandler(s)
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity := keys.Identity{Kind: keys.KindClient, Name: "admin"}
		c := s.newCaller(identity, procedure{role: registry.ClientReader}, request)
		defer c.response.close()
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, c)))
	}))
	t.Cleanup(listener.Close)
	f.service = hopgatev1connect.NewLedgerServiceClient(listener.Client(), listener.URL)
	return f
}

func (f *queryFixture) runEvent(event func()) bool {
	f.actorMutex.Lock()
	defer f.actorMutex.Unlock()
	return runCallback(event)
}

func (f *queryFixture) replaceLedger() {
	f.ledger = gatewaytest.New(f.t, 1, "ledgers: [{name: A, replicas: 4}]", &f.register).GetLedger("A")
	f.runEvent(func() { f.replica.machine, f.replica.catchUp = f.ledger.Gateway, func() {} })
}

func (f *queryFixture) writeValue(value string) {
	f.runEvent(func() {
		f.ledger.Execute(&ir.Call{Application: f.Name(), Input: []byte(value)})
		if f.replica.height++; f.replica.watcher != nil {
			f.replica.watcher()
		}
	})
}

// readValue returns the answer to request, or the code of its error.
func (f *queryFixture) readValue(ctx context.Context, request string) string {
	message := &hopgatev1.QueryRequest{Application: f.Name(), Request: []byte(request)}
	response, err := f.service.Query(ctx, connect.NewRequest(message))
	if err != nil {
		return connect.CodeOf(err).String()
	}
	return string(response.Msg.Response)
}

// startLoopingQuery returns once the query has its slot.
func (f *queryFixture) startLoopingQuery(ctx context.Context) <-chan string {
	answer := make(chan string, 1)
	f.isLooping.Store(true)
	go func() { answer <- f.readValue(ctx, "long") }()
	testnet.WaitUntil(f.t, "the query restarts as a long one", func() bool { return f.startCount.Load() == 2 })
	return answer
}

func (f *queryFixture) expectAnswer(actual, expected string) {
	f.t.Helper()
	if actual != expected {
		f.t.Fatalf("the answer is %q, expected %q", actual, expected)
	}
}

func TestLongQueryLeavesTheActorToBlocksAndShortQueries(t *testing.T) {
	f := newQueryFixture(t)
	first, second := f.startLoopingQuery(t.Context()), make(chan string, 1)
	go func() { second <- f.readValue(t.Context(), "long") }()
	testnet.WaitUntil(t, "the second query waits", func() bool {
		return f.startCount.Load() == 3 && f.runningCount.Load() == 1
	})
	f.writeValue("second")
	f.expectAnswer(f.readValue(t.Context(), "short"), "second")
	f.isLooping.Store(false)
	f.expectAnswer(<-first, "first")
	f.expectAnswer(<-second, "second")
}

func TestCancelledLongQueryEndsItsHandler(t *testing.T) {
	f := newQueryFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	f.startLoopingQuery(ctx)
	cancel()
	testnet.WaitUntil(t, "the handler ends", func() bool { return f.runningCount.Load() == 0 })
	f.isLooping.Store(false)
	f.expectAnswer(f.readValue(t.Context(), "long"), "first")
}

func TestKnownIssueQueryThatOnlyComputesHoldsTheEventLoop(t *testing.T) {
	f := newQueryFixture(t)
	f.isLooping.Store(true)
	defer f.isLooping.Store(false)
	ctx, cancel := context.WithCancel(t.Context())
	answer := make(chan string, 1)
	go func() { answer <- f.readValue(ctx, "compute") }()
	testnet.WaitUntil(t, "the handler runs", func() bool { return f.runningCount.Load() == 1 })
	cancel()
	f.expectAnswer(<-answer, connect.CodeCanceled.String())
	isIdle := f.actorMutex.TryLock()
	if isIdle {
		f.actorMutex.Unlock()
	}
	knownissue.Expect(t, !isIdle, "the handler of a cancelled query keeps the event loop from applying blocks")
}

func TestLongQueryDoesNotReadAReplacedState(t *testing.T) {
	f := newQueryFixture(t)
	answer := f.startLoopingQuery(t.Context())
	f.replaceLedger()
	f.isLooping.Store(false)
	f.expectAnswer(<-answer, connect.CodeUnavailable.String())
}

func TestFollowedLongQueryRunsOncePerBlockBetweenHeartbeats(t *testing.T) {
	f := newQueryFixture(t)
	f.isLooping.Store(true)
	request := &hopgatev1.FollowQueryRequest{Application: f.Name(), Request: []byte("long")}
	stream, err := f.service.FollowQuery(t.Context(), connect.NewRequest(request))
	if err != nil {
		t.Fatal(err)
	}
	receiveAnswer := func() string {
		if !stream.Receive() {
			t.Fatal("the stream ended with ", stream.Err())
		}
		return string(stream.Msg().Response)
	}
	for _, value := range []string{"first", "second"} {
		for range 2 {
			f.expectAnswer(receiveAnswer(), "")
		}
		if !f.isLooping.Swap(false) {
			f.writeValue(value)
		}
		answer := receiveAnswer()
		for answer == "" {
			answer = receiveAnswer()
		}
		f.expectAnswer(answer, value)
	}
	if startCount := f.startCount.Load(); startCount != 4 {
		t.Errorf("the handler started %d times, expected twice for each of 2 states", startCount)
	}
}

func TestLongQueryWaitsForNoBarrierInItsSlot(t *testing.T) {
	f := newQueryFixture(t)
	var barrierCount atomic.Int64
	f.runEvent(func() { f.replica.catchUp = func() { barrierCount.Add(1) } })
	f.expectAnswer(f.readValue(t.Context(), "long"), "first")
	if count := barrierCount.Load(); count != 1 {
		t.Errorf("the query waited for %d read barriers, expected only the one before its first step", count)
	}
}
