package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// idleBody is the request body of a client that sends nothing.
type idleBody struct {
	isReading atomic.Bool
	closed    chan struct{}
	closeOnce sync.Once
}

func (b *idleBody) Read([]byte) (int, error) {
	b.isReading.Store(true)
	defer b.isReading.Store(false)
	<-b.closed
	return 0, io.ErrClosedPipe
}

func (b *idleBody) Close() error {
	b.closeOnce.Do(func() { close(b.closed) })
	return nil
}

// deposedReplica leads until the stream reads its body.
type deposedReplica struct {
	Replica
	machine statemachine.Machine
	body    *idleBody
}

func (r deposedReplica) GetStatus() ledger.Status {
	return ledger.Status{Leader: !r.body.isReading.Load()}
}

func (deposedReplica) GetNextTick() (delay, interval time.Duration) { return 0, 0 }

func (r deposedReplica) Inspect(visit func(statemachine.Machine)) bool {
	visit(r.machine)
	return true
}

// observedServer records whether a read of body is in progress when SubmitStream returns.
type observedServer struct {
	*server
	body                  *idleBody
	hasRun, isReadPending bool
}

func (s *observedServer) SubmitStream(ctx context.Context, stream *submitStream) error {
	err := s.server.SubmitStream(ctx, stream)
	s.hasRun, s.isReadPending = true, s.body.isReading.Load()
	return err
}

// net/http forbids reading a request's body after its handler has returned.
func TestSubmitStreamStopsReadingBeforeItReturns(t *testing.T) {
	network := gatewaytest.New(t, 1, "{ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}], links: [{between: [A, B], protocol: light_client}]}")
	body := &idleBody{closed: make(chan struct{})}
	replica := deposedReplica{machine: network.GetLedger("A").Gateway, body: body}
	observed := &observedServer{server: newServer(Config{Ledger: 1, Replica: replica, Post: runCallback}), body: body}
	c := observed.newCaller(keys.Identity{Kind: keys.KindProcess}, procedure{}, &http.Request{Body: body})
	socket := &connection{window: reservation{account: &c.requestBytes}}
	ctx := context.WithValue(context.WithValue(t.Context(), callerKey{}, c), connectionKey{}, socket)
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, hopgatev1connect.LedgerServiceSubmitStreamProcedure, body)
	request.ProtoMajor = 2
	request.Header.Set("Content-Type", "application/connect+proto")
	_, handler := hopgatev1connect.NewLedgerServiceHandler(observed)
	handler.ServeHTTP(httptest.NewRecorder(), request)
	if !observed.hasRun || observed.isReadPending {
		t.Errorf("the handler has run: %t; a read is pending: %t", observed.hasRun, observed.isReadPending)
	}
}
