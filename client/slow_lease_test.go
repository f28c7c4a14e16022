package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// fakeInbox is a fakeLedger whose inbox has an entry every 100 ms.
type fakeInbox struct{ *fakeLedger }

func (fakeInbox) FollowInbox(
	ctx context.Context, _ *connect.Request[hopgatev1.FollowInboxRequest], stream *connect.ServerStream[hopgatev1.FollowInboxResponse],
) error {
	for ctx.Err() == nil && stream.Send(&hopgatev1.FollowInboxResponse{Entries: []*hopgatev1.InboxEntry{{}}}) == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

// runWorker runs a worker with a timeout of 2 s for 90 s. Its calls take callDuration during the first 60 s. It returns the
// timeouts of its joins, and the number of entries that it has handled in those 60 s.
func runWorker(t *testing.T, blockInterval ir.Duration, callDuration time.Duration) (joinTimeoutsMs []uint64, entryCount int) {
	slowUntil := time.Now().Add(time.Minute)
	ledger := newFakeLedger(func(transaction *ir.ClientTransaction) fault {
		var call inbox.GroupCall
		if json.Unmarshal(transaction.Operations[0].(*ir.Call).Input, &call) == nil && call.Action == inbox.ActionJoin {
			joinTimeoutsMs = append(joinTimeoutsMs, call.TimeoutMs)
		}
		if time.Now().Before(slowUntil) {
			time.Sleep(callDuration)
		}
		return fault{}
	})
	sdk := startFakeNetwork(t, &topology.Topology{
		Ledgers: []topology.Ledger{{Name: "A", Replicas: 4, FinalityDelay: 100, BlockInterval: blockInterval}, {Name: "B", Replicas: 4}},
		Links:   []topology.Link{{Between: []string{"A", "B"}, Protocol: "light_client"}},
	}, client.Options{FailoverTimeout: time.Minute}, func(string) hopgatev1connect.LedgerServiceHandler { return fakeInbox{ledger} })
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	err := sdk.Consume(ctx, "A", "group", client.ConsumeOptions{WorkerTimeout: 2 * time.Second}, func(client.GroupEntry) error {
		if time.Now().Before(slowUntil) {
			entryCount++
		}
		return nil
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Consume returned %v, expected the end of its context", err)
	}
	return joinTimeoutsMs, entryCount
}

func TestLeaseOutlastsTheCallsThatRenewIt(t *testing.T) {
	for name, test := range map[string]struct {
		blockInterval      ir.Duration
		callDuration       time.Duration
		expectedTimeoutsMs []uint64
	}{
		"fast ledger":         {0, 200 * time.Millisecond, []uint64{2200}},
		"long block interval": {5000, 5 * time.Second, []uint64{41_200}},
		"slow for a minute":   {0, 5 * time.Second, []uint64{2200, 2200, 11_000, 2200}},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				timeoutsMs, entryCount := runWorker(t, test.blockInterval, test.callDuration)
				isClose := func(actual, expected uint64) bool { return actual >= expected && actual < expected+500 }
				if !slices.EqualFunc(timeoutsMs, test.expectedTimeoutsMs, isClose) || entryCount < 300 {
					t.Errorf("the worker joined with %v ms and handled %d entries, expected %v ms and at least 300",
						timeoutsMs, entryCount, test.expectedTimeoutsMs)
				}
			})
		})
	}
}
