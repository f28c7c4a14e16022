package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/virtualtime"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// admittingReplica leads until isDeposed is set, and passes each transaction's callback to onSubmit.
type admittingReplica struct {
	Replica
	machine   statemachine.Machine
	isDeposed atomic.Bool
	onSubmit  func(done func([]byte, *ir.Error))
}

func (r *admittingReplica) GetStatus() ledger.Status {
	return ledger.Status{Leader: !r.isDeposed.Load()}
}

const testTickWait, testTickInterval = 30 * time.Millisecond, 70 * time.Millisecond

func (*admittingReplica) GetNextTick() (delay, interval time.Duration) {
	return testTickWait, testTickInterval
}

func (r *admittingReplica) Inspect(visit func(statemachine.Machine)) bool {
	visit(r.machine)
	return true
}

func (r *admittingReplica) Read(done func(statemachine.Machine, *ir.Error)) { done(r.machine, nil) }

func (r *admittingReplica) Submit(_ []byte, done func([]byte, *ir.Error)) { r.onSubmit(done) }

func newAdmittingReplica(t *testing.T) *admittingReplica {
	network := gatewaytest.New(t, 1, `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}]
links: [{between: [A, B], protocol: light_client}]
clients: [{name: shop}]
`)
	return &admittingReplica{machine: network.GetLedger("A").Gateway}
}

func addCaller(ctx context.Context, s *server, identity keys.Identity, body io.ReadCloser) context.Context {
	called, _ := findProcedure(hopgatev1connect.LedgerServiceSubmitStreamProcedure)
	c := s.newCaller(identity, called, &http.Request{Body: body})
	socket := &connection{window: reservation{account: &c.requestBytes}}
	return context.WithValue(context.WithValue(ctx, callerKey{}, c), connectionKey{}, socket)
}

func TestSubmitStreamEndsUnavailableWhileATransactionHasNoAnswer(t *testing.T) {
	const transaction = `{"tag":"1"}`
	for name, test := range map[string]struct {
		messages                          []string
		isDeposed, hasTimeout, isAnswered bool
		expectedCode                      ir.Code
	}{
		"deposed":     {messages: []string{transaction}, isDeposed: true, expectedCode: ir.CodeUnavailable},
		"timeout":     {messages: []string{transaction}, hasTimeout: true, expectedCode: ir.CodeUnavailable},
		"bad message": {messages: []string{transaction, "{}"}, expectedCode: ir.CodeUnavailable},
		"answered":    {messages: []string{transaction}, isDeposed: true, isAnswered: true, expectedCode: ir.CodeNotLeader},
		"only bad":    {messages: []string{"{}"}, expectedCode: ir.CodeInvalidArgument},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			replica := newAdmittingReplica(t)
			replica.onSubmit = func(done func([]byte, *ir.Error)) {
				if test.isAnswered {
					done(nil, nil)
				}
				if replica.isDeposed.Store(test.isDeposed); test.hasTimeout {
					cancel()
				}
			}
			var envelopes []byte
			for _, message := range test.messages {
				envelopes = append(binary.BigEndian.AppendUint32(append(envelopes, 0), uint32(len(message))), message...)
			}
			idle, s := &idleBody{closed: make(chan struct{})}, newServer(Config{Ledger: 1, Replica: replica, Post: runCallback})
			defer context.AfterFunc(ctx, func() { idle.Close() })()
			ctx = addCaller(ctx, s, keys.Identity{Kind: keys.KindProcess}, idle)
			request := httptest.NewRequestWithContext(ctx, http.MethodPost,
				hopgatev1connect.LedgerServiceSubmitStreamProcedure, io.MultiReader(bytes.NewReader(envelopes), idle))
			request.ProtoMajor = 2
			request.Header.Set("Content-Type", "application/connect+json")
			recording := &errorRecordingServer{server: s}
			_, handler := hopgatev1connect.NewLedgerServiceHandler(recording)
			handler.ServeHTTP(httptest.NewRecorder(), request)
			if code := ir.GetCode(recording.err); code != test.expectedCode {
				t.Errorf("the stream ended with %v, expected code %s", recording.err, test.expectedCode)
			}
		})
	}
}

// errorRecordingServer records the error of SubmitStream.
type errorRecordingServer struct {
	*server
	err error
}

func (s *errorRecordingServer) SubmitStream(ctx context.Context, stream *submitStream) error {
	s.err = s.server.SubmitStream(ctx, stream)
	return s.err
}

func submitAsClient(t *testing.T, replica Replica, name string, encoded []byte) (*hopgatev1.SubmitResponse, error) {
	s := newServer(Config{Ledger: 1, Replica: replica, Post: runCallback})
	ctx := addCaller(t.Context(), s, keys.Identity{Kind: keys.KindClient, Name: name}, http.NoBody)
	response, err := s.Submit(ctx, connect.NewRequest(&hopgatev1.SubmitRequest{Transaction: encoded}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func TestRevisionOfAWriterIsRefusedBeforeItIsParsed(t *testing.T) {
	replica, submissionCount := newAdmittingReplica(t), 0
	replica.onSubmit = func(done func([]byte, *ir.Error)) {
		submissionCount++
		done((&ir.Response{}).Encode(), nil)
	}
	revision := (&ir.RevisionTransaction{Revision: []byte("unsigned")}).Encode()
	_, err := submitAsClient(t, replica, "shop", revision)
	if err == nil || !strings.Contains(err.Error(), "needs the role administrator") || submissionCount != 0 {
		t.Errorf("a writer got %v after %d submissions, expected a refusal for its role", err, submissionCount)
	}
	if _, err := submitAsClient(t, replica, "admin", revision); err != nil {
		t.Errorf("an administrator got %v", err)
	}
}

func TestSubmitNamesALedgerThatWasAddedAfterTheAdmission(t *testing.T) {
	replica := newAdmittingReplica(t)
	revised := gatewaytest.New(t, 1, `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}, {name: C, replicas: 4}]
links: [{between: [A, B], protocol: light_client}, {between: [A, C], protocol: light_client}]
`)
	replica.onSubmit = func(done func([]byte, *ir.Error)) {
		replica.machine = revised.GetLedger("A").Gateway
		id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 3, Application: "inbox"}, Sequence: 1}
		result := ir.OperationResult{Sent: []ir.MessageID{id}, Digests: []ir.Hash{{1}}}
		done((&ir.Response{Results: []ir.OperationResult{result}}).Encode(), nil)
	}
	response, err := submitAsClient(t, replica, "admin", nil)
	if err != nil || !slices.Equal(response.Results[0].Sent, []string{"A/C/inbox/1"}) {
		t.Errorf("the response is %v with the error %v, expected A/C/inbox/1", response, err)
	}
}

func TestSubmitStreamReportsTheTicksOfTheLeader(t *testing.T) {
	replica := newAdmittingReplica(t)
	var pending []func([]byte, *ir.Error)
	replica.onSubmit = func(done func([]byte, *ir.Error)) { pending = append(pending, done) }
	s := newServer(Config{Ledger: 1, Replica: replica, Post: runCallback})
	var answer submission
	ctx := addCaller(t.Context(), s, keys.Identity{Kind: keys.KindProcess}, http.NoBody)
	s.submit(getCaller(ctx), nil, func(final submission) { answer = final })
	pending[0](nil, nil)
	if answer.tick.wait != testTickWait || answer.tick.interval != testTickInterval {
		t.Errorf("the answer has the ticks %s and %s, expected %s and %s",
			answer.tick.wait, answer.tick.interval, testTickWait, testTickInterval)
	}
}

func TestStreamedTransactionsThatQueueForTheActorAreRefused(t *testing.T) {
	var envelopes []byte
	for _, message := range []string{`{"tag":"1"}`, `{"tag":"2"}`, `{"tag":"3"}`} {
		envelopes = append(binary.BigEndian.AppendUint32(append(envelopes, 0), uint32(len(message))), message...)
	}
	replica, idle := newAdmittingReplica(t), &idleBody{closed: make(chan struct{})}
	var blockActor sync.Once
	replica.onSubmit = func(done func([]byte, *ir.Error)) {
		blockActor.Do(func() {
			for !idle.isReading.Load() { // All three are queued then.
				time.Sleep(time.Millisecond)
			}
			time.Sleep(maxSubmissionWait + time.Millisecond)
			idle.Close()
		})
		done(nil, nil)
	}
	s := newServer(Config{Ledger: 1, Replica: replica, Post: runCallback})
	request := httptest.NewRequestWithContext(addCaller(t.Context(), s, keys.Identity{Kind: keys.KindProcess}, idle), http.MethodPost,
		hopgatev1connect.LedgerServiceSubmitStreamProcedure, io.MultiReader(bytes.NewReader(envelopes), endingBody{idle}))
	request.ProtoMajor = 2
	request.Header.Set("Content-Type", "application/connect+json")
	_, handler := hopgatev1connect.NewLedgerServiceHandler(s)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	if body := response.Body.String(); !strings.Contains(body, errLateSubmission.Detail) {
		t.Errorf("the stream has the answers %q, expected %q", body, errLateSubmission.Detail)
	}
}

// endingBody ends without an error once its idleBody is closed.
type endingBody struct{ *idleBody }

func (b endingBody) Read(buffer []byte) (int, error) {
	_, _ = b.idleBody.Read(buffer)
	return 0, io.EOF
}

func TestHeartbeatPassesTheQueuedWritesOfItsClient(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const writeCount = 100
		idle := &idleBody{closed: make(chan struct{})}
		defer idle.Close()
		replica := newAdmittingReplica(t)
		replica.isDeposed.Store(true) // The stream ends at its first heartbeat.
		s := newServer(Config{Ledger: 1, Replica: replica, Post: runCallback})
		ctx := addCaller(t.Context(), s, keys.Identity{Kind: keys.KindProcess}, idle)
		var finishedCount atomic.Int64
		var writes sync.WaitGroup
		defer writes.Wait()
		for range writeCount {
			writes.Add(1)
			s.scheduler.enqueue(&getCaller(ctx).writes, func() {
				time.Sleep(10 * time.Millisecond)
				finishedCount.Add(1)
				writes.Done()
			})
		}
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, hopgatev1connect.LedgerServiceSubmitStreamProcedure, idle)
		request.ProtoMajor = 2
		request.Header.Set("Content-Type", "application/connect+json")
		_, handler := hopgatev1connect.NewLedgerServiceHandler(s)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if body, count := response.Body.String(), finishedCount.Load(); count > 2 || !strings.Contains(body, string(ir.CodeNotLeader)) {
			t.Errorf("the stream answered %q after %d writes, expected not_leader after at most 2", body, count)
		}
	})
}
