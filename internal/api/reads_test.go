package api

import (
	"context"
	"io/fs"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// barrierReplica counts its read barriers, which end with barrierErr.
type barrierReplica struct {
	Replica
	machine      statemachine.Machine
	leaderName   string
	barrierErr   *ir.Error
	barrierCount int
	// callerTime is that of the last ReadByClock.
	callerTime ir.Time
	// isLagging means that every committed block of the replica is final, so ReadByClock needs a barrier.
	isLagging bool
	// catchUp runs in each barrier.
	catchUp func()
}

func (r *barrierReplica) GetStatus() ledger.Status { return ledger.Status{LeaderName: r.leaderName} }

func (r *barrierReplica) Inspect(visit func(statemachine.Machine)) bool {
	visit(r.machine)
	return true
}

func (r *barrierReplica) Read(done func(statemachine.Machine, *ir.Error)) {
	if r.barrierCount++; r.barrierErr != nil {
		done(nil, r.barrierErr)
		return
	}
	r.catchUp()
	done(r.machine, nil)
}

func (r *barrierReplica) ReadByClock(callerTime ir.Time, done func(statemachine.Machine, *ir.Error)) {
	if r.callerTime = callerTime; r.leaderName == "" || r.isLagging {
		r.Read(done)
		return
	}
	done(r.machine, nil)
}

// readFixture is a replica of B that has decided A/B/inbox/1, and decides A/B/inbox/2 in its first barrier.
type readFixture struct {
	*server
	network *gatewaytest.Network
	replica *barrierReplica
	// arrivals has the request for each message's batch.
	arrivals []*hopgatev1.FindArrivalRequest
}

func newReadFixture(t *testing.T) *readFixture {
	network := gatewaytest.New(t, 1, `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}]
links: [{between: [A, B], protocol: light_client}]
`, inbox.Application{})
	source, destination := network.GetLedger("A"), network.GetLedger("B")
	f := &readFixture{network: network, replica: &barrierReplica{machine: destination.Gateway, leaderName: "B-r1", catchUp: func() { network.Settle(ir.Minute) }}}
	f.server = newServer(Config{Ledger: destination.ID, Replica: f.replica, Post: runCallback, Protocols: standard.NewSet()})
	for range 2 {
		f.replica.catchUp()
		status, err := source.GetSourceStatus(source.Send(1, &ir.Send{Destination: destination.ID, Application: inbox.Name})[0])
		if err != nil {
			t.Fatal(err)
		}
		f.arrivals = append(f.arrivals, &hopgatev1.FindArrivalRequest{Link: uint32(status.Attempts[0].Path[0]), SenderHeight: status.Attempts[0].Height})
	}
	return f
}

func runCallback(callback func()) bool {
	callback()
	return true
}

func newClientContext(t *testing.T, name string) context.Context {
	identity := keys.Identity{Kind: keys.KindClient, Name: name}
	c := newServer(Config{}).newCaller(identity, procedure{role: registry.ClientReader}, &http.Request{})
	return context.WithValue(t.Context(), callerKey{}, c)
}

func TestOnlyTerminalAnswersOmitTheBarrier(t *testing.T) {
	ids := []string{"A/B/inbox/1", "A/B/inbox/2"}
	for method, isTerminal := range map[string]func(context.Context, *readFixture, int) (bool, error){
		"GetDestinationStatus": func(ctx context.Context, f *readFixture, index int) (bool, error) {
			response, err := f.GetDestinationStatus(ctx, connect.NewRequest(&hopgatev1.GetDestinationStatusRequest{Id: ids[index]}))
			return err == nil && response.Msg.Verdict == "executed" && len(response.Msg.Hops) == 1, err
		},
		"FindArrival": func(ctx context.Context, f *readFixture, index int) (bool, error) {
			response, err := f.FindArrival(ctx, connect.NewRequest(f.arrivals[index]))
			return err == nil && response.Msg.Height > 0, err
		},
	} {
		for _, test := range []struct {
			name, clientName, leaderName string
			messageIndex                 int
			barrierErr                   *ir.Error
			expectedBarrierCount         int
			expectedCode                 connect.Code // 0 for a terminal answer
		}{
			{"terminal in the local state", "admin", "B-r1", 0, nil, 0, 0},
			{"lagging replica", "admin", "B-r1", 1, nil, 1, 0},
			{"stale leader", "admin", "B-r1", 1, errTimeout, 1, connect.CodeUnavailable},
			{"no leader", "admin", "", 0, errTimeout, 1, connect.CodeUnavailable},
			{"unregistered client", "unregistered", "B-r1", 0, nil, 1, connect.CodePermissionDenied},
		} {
			t.Run(method+"/"+test.name, func(t *testing.T) {
				f := newReadFixture(t)
				f.replica.leaderName, f.replica.barrierErr = test.leaderName, test.barrierErr
				actual, err := isTerminal(newClientContext(t, test.clientName), f, test.messageIndex)
				if actual != (test.expectedCode == 0) || !actual && connect.CodeOf(err) != test.expectedCode {
					t.Errorf("isTerminal is %v with the error %v, expected the code %d", actual, err, test.expectedCode)
				}
				if f.replica.barrierCount != test.expectedBarrierCount {
					t.Errorf("barrierCount is %d, expected %d", f.replica.barrierCount, test.expectedBarrierCount)
				}
			})
		}
	}
}

func TestLaggingReplicaServesNoOutcomeToRevokedClient(t *testing.T) {
	f := newReadFixture(t)
	record := *f.network.Registry.GetClient("admin")
	record.Revoked = true
	f.replica.isLagging = true
	f.replica.catchUp = func() { f.network.Revise(registry.Records{Clients: []registry.Client{record}}) }
	request := connect.NewRequest(&hopgatev1.GetDestinationStatusRequest{Id: "A/B/inbox/1"})
	if _, err := f.GetDestinationStatus(newClientContext(t, "admin"), request); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("the error is %v, expected permission_denied", err)
	}
}

// A replica whose monotonic clock has stopped would confirm a stale value by its clock.
func TestClientTimeDoesNotOmitTheBarrier(t *testing.T) {
	for _, clientTime := range []ir.Time{0, 1234} {
		f, c := newReadFixture(t), getCaller(newClientContext(t, "admin"))
		c.clientTime = clientTime
		_, err := f.ListArrivals(context.WithValue(t.Context(), callerKey{}, c), connect.NewRequest(&hopgatev1.ListArrivalsRequest{Link: f.arrivals[0].Link}))
		if err != nil || f.replica.barrierCount != 1 {
			t.Errorf("clientTime %d: callerTime is %d and barrierCount is %d, with the error %v", clientTime, f.replica.callerTime, f.replica.barrierCount, err)
		}
	}
}

// deletedFileGateway locates history records in a file that is deleted before they are loaded.
type deletedFileGateway struct{ *gateway.Gateway }

func (g deletedFileGateway) LocateDecision(id ir.MessageID, position uint64) inspect.Candidate {
	candidate := g.Gateway.LocateDecision(id, position)
	candidate.History.Ranges[0].Load = func() ([][]byte, error) { return nil, fs.ErrNotExist }
	return candidate
}

func TestFailedLoadIsRetriedOnTheActor(t *testing.T) {
	f := newReadFixture(t)
	f.replica.machine = deletedFileGateway{f.replica.machine.(*gateway.Gateway)}
	ctx, request := newClientContext(t, "admin"), connect.NewRequest(&hopgatev1.GetDestinationStatusRequest{Id: "A/B/inbox/1"})
	if response, err := f.GetDestinationStatus(ctx, request); err != nil || len(response.Msg.Hops) != 1 || f.replica.barrierCount != 1 {
		t.Errorf("the response is %v with the error %v after %d barriers, expected one hop after one barrier", response, err, f.replica.barrierCount)
	}
	// A failed retry must not look like a pruned journey.
	f.replica.barrierErr = errTimeout
	if response, err := f.GetDestinationStatus(ctx, request); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the response is %v with the error %v, expected unavailable", response, err)
	}
}

func TestUnsentFirstAttemptHasNoExpectedTime(t *testing.T) {
	f := newReadFixture(t)
	source, destination := f.network.GetLedger("A"), f.network.GetLedger("B")
	status, err := source.GetSourceStatus(source.Send(1, &ir.Send{Destination: destination.ID, Application: inbox.Name})[0])
	if err != nil {
		t.Fatal(err)
	}
	for _, status.IsWithheld = range []bool{false, true} {
		converted := converter{f.network.Registry}.convertSourceStatus(status)
		first := converted.Attempts[0]
		if (first.ExpectedBy == nil) != status.IsWithheld || (converted.ExpectedBy == nil) != status.IsWithheld ||
			(first.Height == 0) != status.IsWithheld {
			t.Errorf("with IsWithheld %t, the status is %v; expected a height and expected_by only without it", status.IsWithheld, converted)
		}
	}
}
