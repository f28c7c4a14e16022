package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/virtualtime"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// electingReplica is an admittingReplica whose status the test sets.
type electingReplica struct {
	*admittingReplica
	status   atomic.Pointer[ledger.Status]
	watchers sync.Map
}

func newElectingReplica(t *testing.T, status ledger.Status) *electingReplica {
	replica := &electingReplica{admittingReplica: newAdmittingReplica(t)}
	replica.onSubmit = func(done func([]byte, *ir.Error)) { done((&ir.Response{}).Encode(), nil) }
	replica.setStatus(status)
	return replica
}

func (r *electingReplica) GetStatus() ledger.Status { return *r.status.Load() }

func (r *electingReplica) WatchBlocks(changed func()) (cancel func()) {
	r.watchers.Store(&changed, nil)
	return func() { r.watchers.Delete(&changed) }
}

func (r *electingReplica) setStatus(status ledger.Status) {
	r.status.Store(&status)
	for changed := range r.watchers.Range {
		(*changed.(*func()))()
	}
}

// callSubmitStream sends message, keeps the stream open for duration unless it ends, and returns the response's body.
func callSubmitStream(t *testing.T, replica Replica, message string, duration time.Duration) string {
	idle, s := &idleBody{closed: make(chan struct{})}, newServer(Config{Ledger: 1, Replica: replica, Post: runCallback})
	defer time.AfterFunc(duration, func() { idle.Close() }).Stop()
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request := httptest.NewRequestWithContext(addCaller(t.Context(), s, keys.Identity{Kind: keys.KindProcess}, idle), http.MethodPost,
		hopgatev1connect.LedgerServiceSubmitStreamProcedure, io.MultiReader(bytes.NewReader(envelope), endingBody{idle}))
	request.ProtoMajor = 2
	request.Header.Set("Content-Type", "application/connect+json")
	_, handler := hopgatev1connect.NewLedgerServiceHandler(s)
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response.Body.String()
}

func TestStreamThatOutlastsTheLeadershipGetsItsAnswer(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		replica := newElectingReplica(t, ledger.Status{Leader: true})
		replica.onSubmit = func(done func([]byte, *ir.Error)) {
			replica.setStatus(ledger.Status{Leader: true, LeaderName: "A-r1", SuccessorName: "A-r3"})
			time.AfterFunc(time.Second, func() { done([]byte("final"), nil) })
		}
		startedAt := time.Now()
		body := callSubmitStream(t, replica, `{"tag":"1","outlastsLeadership":true}`, time.Minute)
		beforeAnswer, _, hasAnswer := strings.Cut(body, "ZmluYWw=")
		if !hasAnswer || strings.Count(beforeAnswer, `"A-r3"`) != 3 || time.Since(startedAt) > time.Second+heartbeatInterval {
			t.Errorf("the stream has %q and ends after %s, expected 3 heartbeats that name A-r3, the answer, and the end", body, time.Since(startedAt))
		}
	})
}

func TestSubmissionWaitsForAnElectionThatIsUnderWay(t *testing.T) {
	const electionDuration = 40 * time.Millisecond
	for name, submit := range map[string]func(*testing.T, Replica) (isAdmitted bool){
		"Submit": func(t *testing.T, replica Replica) bool {
			_, err := submitAsClient(t, replica, "admin", nil)
			return err == nil
		},
		"SubmitStream": func(t *testing.T, replica Replica) bool {
			return strings.Contains(callSubmitStream(t, replica, `{"tag":"1"}`, electionDuration), `"tag"`)
		},
	} {
		for winner, expected := range map[*ledger.Status]time.Duration{
			{Leader: true}: electionDuration, {LeaderName: "A-r2"}: electionDuration, {IsElecting: true}: maxElectionWait,
		} {
			virtualtime.Run(t, func(t *testing.T) {
				replica, startedAt := newElectingReplica(t, ledger.Status{IsElecting: true}), time.Now()
				time.AfterFunc(electionDuration, func() {
					synctest.Wait() // This orders the change after the tasks, as the actor does.
					replica.setStatus(*winner)
				})
				if isAdmitted := submit(t, replica); isAdmitted != winner.Leader || time.Since(startedAt) != expected {
					t.Errorf("%s: isAdmitted is %t after %s, expected %t after %s", name, isAdmitted, time.Since(startedAt), winner.Leader, expected)
				}
			})
		}
	}
}
