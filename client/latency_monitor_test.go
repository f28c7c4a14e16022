package client_test

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// delayedReplica answers a read after getDelay, and streams its name every 100 ms.
type delayedReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	name     string
	getDelay func(name string) time.Duration
}

func (r delayedReplica) ListRevisions(
	ctx context.Context, _ *connect.Request[hopgatev1.ListRevisionsRequest],
) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	select {
	case <-ctx.Done():
	case <-time.After(r.getDelay(r.name)):
	}
	return connect.NewResponse(&hopgatev1.ListRevisionsResponse{}), nil
}

func (r delayedReplica) FollowLog(
	ctx context.Context, request *connect.Request[hopgatev1.FollowLogRequest], stream *connect.ServerStream[hopgatev1.FollowLogResponse],
) error {
	for index, ticks := request.Msg.After+1, time.Tick(100*time.Millisecond); ctx.Err() == nil; index++ {
		_ = stream.Send(&hopgatev1.FollowLogResponse{First: index, Records: [][]byte{[]byte(r.name)}}) // ctx ends after a failure.
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
	return nil
}

func TestStreamLeavesOnlyAReplicaThatIsSlowerThanItsPeers(t *testing.T) {
	const recordCount = 600
	delayIf := func(isSlow bool) time.Duration { return map[bool]time.Duration{true: 100 * time.Millisecond}[isSlow] }
	for name, test := range map[string]struct {
		// getDelay gets the replica of the last record, and the number of records.
		getDelay                                 func(name, current string, count int) time.Duration
		minMoveCount, maxMoveCount, maxFirstMove int
	}{
		"one slow replica": {func(name, _ string, _ int) time.Duration { return delayIf(name == "A-r1") }, 1, 1, 10},
		"a distant client": {func(string, string, int) time.Duration { return delayIf(true) }, 0, 0, 0},
		"short stalls":     {func(name, _ string, count int) time.Duration { return delayIf(name == "A-r1" && count%50 < 3) }, 0, 0, 0},
		"a full link":      {func(name, current string, _ int) time.Duration { return delayIf(name == current) }, 1, 6, 10},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			var mutex sync.Mutex
			sources := []string{"A-r1"}
			getDelay := func(name string) time.Duration {
				mutex.Lock()
				defer mutex.Unlock()
				return test.getDelay(name, sources[len(sources)-1], len(sources))
			}
			sdk := startFakeNetwork(t, newTopology("AB"), client.Options{},
				func(name string) hopgatev1connect.LedgerServiceHandler {
					return delayedReplica{name: name, getDelay: getDelay}
				})
			_ = sdk.FollowLog(t.Context(), "A", client.LogEvents, 0, func(index uint64, record []byte) error {
				mutex.Lock()
				defer mutex.Unlock()
				if sources = append(sources, string(record)); index != uint64(len(sources)-1) || index == recordCount {
					return errDone
				}
				return nil
			})
			firstMove := slices.IndexFunc(sources, func(source string) bool { return source != "A-r1" })
			moveCount := len(slices.Compact(slices.Clone(sources))) - 1
			if len(sources) != recordCount+1 || firstMove > test.maxFirstMove || moveCount < test.minMoveCount || moveCount > test.maxMoveCount {
				t.Errorf("the stream has %d records and %d moves, the first at record %d; expected %d, %d to %d, and at most %d",
					len(sources)-1, moveCount, firstMove, recordCount, test.minMoveCount, test.maxMoveCount, test.maxFirstMove)
			}
		})
	}
}

// The first replica's link is full for a fifth of each second, so it loses at most a fifth of the checks.
func TestKnownIssueStreamStaysOnALinkThatIsFullInBursts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		startedAt := time.Now().Add(-50 * time.Millisecond) // No burst starts or ends at the time of a record.
		getDelay := func(name string) time.Duration {
			if name == "A-r1" && time.Since(startedAt)%time.Second >= 800*time.Millisecond {
				return 400 * time.Millisecond
			}
			return 0
		}
		sdk := startFakeNetwork(t, newTopology("AB"), client.Options{}, func(name string) hopgatev1connect.LedgerServiceHandler {
			return delayedReplica{name: name, getDelay: getDelay}
		})
		_ = sdk.FollowLog(t.Context(), "A", client.LogEvents, 0, func(index uint64, record []byte) error {
			if string(record) != "A-r1" || index == 600 {
				return errDone
			}
			return nil
		})
		duration := time.Since(startedAt)
		knownissue.Expect(t, duration > 10*time.Second, "a stream stays for "+duration.String()+" on a replica whose link is full in bursts")
	})
}

// silentReplica answers no write.
type silentReplica struct{ *fakeLedger }

func (silentReplica) SubmitStream(
	ctx context.Context, _ *connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse],
) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestFirstWriteGoesToTheLeaderThatThePollNames(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := newFakeLedger(func(*ir.ClientTransaction) fault { return fault{} })
		sdk := startFakeNetwork(t, newTopology("AB"), client.Options{}, func(name string) hopgatev1connect.LedgerServiceHandler {
			if name == "A-r3" {
				return ledger
			}
			return silentReplica{ledger}
		}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				response.Header().Set(hopgatev1.LeaderHeader, "A-r3")
				next.ServeHTTP(response, request)
			})
		})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := sdk.Send(ctx, "A", client.Message{Destination: "B"})
		mustSucceed(t, err)
	})
}
