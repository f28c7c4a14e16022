package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// loggingReplica is a serviceOverride whose logs have one record.
type loggingReplica struct{ serviceOverride }

func (loggingReplica) FollowLog(
	_ context.Context, _ *connect.Request[hopgatev1.FollowLogRequest],
	stream *connect.ServerStream[hopgatev1.FollowLogResponse],
) error {
	return stream.Send(&hopgatev1.FollowLogResponse{First: 1, Records: [][]byte{nil}})
}

func TestClientThatCanPollOnlyOneReplicaBelievesNoAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isHealed atomic.Bool
		ledger := newFakeLedger(nil)
		ledger.chooseFault = func(*ir.ClientTransaction) fault { return fault{} }
		sdk := startFakeNetwork(t, newTopology("AB"), client.Options{RequestTimeout: 2 * time.Second},
			func(name string) hopgatev1connect.LedgerServiceHandler {
				return loggingReplica{serviceOverride{ledger, answerAtOnce, func(context.Context) error {
					if name == "A-r1" || name[0] == 'B' && isHealed.Load() {
						return nil
					}
					return errors.New("the replica is unreachable")
				}}}
			})
		followLog := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return sdk.FollowLog(ctx, "A", client.LogEvents, 0, func(uint64, []byte) error { return errDone })
		}
		transaction := ir.ClientTransaction{Ledger: 1, Sender: "admin", Sequence: 1}
		transaction.Operations = []ir.Operation{&ir.Send{Destination: 2, Application: "inbox"}}
		_, queryErr := sdk.Query(t.Context(), "A", "inbox", nil)
		_, sendErr := sdk.Send(t.Context(), "A", client.Message{Destination: "B"})
		_, submitErr := sdk.SubmitTransaction(t.Context(), "A", transaction.Encode())
		for method, err := range map[string]error{"Query": queryErr, "Send": sendErr, "SubmitTransaction": submitErr} {
			if ir.GetCode(err) != ir.CodeUnavailable || !strings.Contains(err.Error(), "revoked") ||
				errors.Is(err, client.ErrUnknownFate) {
				t.Errorf("%s returned %v, expected unavailable without effect", method, err)
			}
		}
		if err := followLog(time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("FollowLog returned %v, expected no record", err)
		}
		if isHealed.Store(true); !errors.Is(followLog(time.Minute), errDone) {
			t.Error("FollowLog has no record although ledger B answers polls")
		}
	})
}

func TestPollAnswersAfterTheFailoverTimeoutConfirmTheRegistry(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startOverriddenLedgers(t, 200*time.Millisecond, func(_ string, service *serviceOverride) {
			service.onListRevisions = func(context.Context) error {
				time.Sleep(400 * time.Millisecond)
				return nil
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := sdk.Query(ctx, "A", "inbox", nil)
		mustSucceed(t, err)
	})
}

var errDone = errors.New("done")
