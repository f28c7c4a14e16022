package client_test

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func (l *fakeLedger) GetSourceStatus(_ context.Context, request *connect.Request[hopgatev1.GetSourceStatusRequest]) (*connect.Response[hopgatev1.GetSourceStatusResponse], error) {
	status := &hopgatev1.SourceStatus{Id: request.Msg.Id, Digest: ir.Hash{1}.String()}
	return connect.NewResponse(&hopgatev1.GetSourceStatusResponse{Status: status}), nil
}

func (l *fakeLedger) GetDestinationStatus(_ context.Context, request *connect.Request[hopgatev1.GetDestinationStatusRequest]) (*connect.Response[hopgatev1.GetDestinationStatusResponse], error) {
	if l.isDestinationDown.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the destination is down"))
	}
	response := &hopgatev1.GetDestinationStatusResponse{}
	sequence, err := strconv.ParseUint(path.Base(request.Msg.Id), 10, 64)
	if sequence <= l.decidedCount.Load() {
		response.Verdict, response.Digest = ir.VerdictExecuted.String(), ir.Hash{1}.String()
	}
	return connect.NewResponse(response), err
}

func TestStatusWithoutDestination(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, nil)
		getStatus := func(sequence uint64) *client.Status {
			ledgers := sdk.Registry().Records().Ledgers
			id := ir.MessageID{Sequence: sequence}
			id.Source, id.Destination, id.Application = ledgers[0].ID, ledgers[1].ID, "inbox"
			status, err := sdk.GetStatus(t.Context(), id)
			mustSucceed(t, err)
			return status
		}
		ledger.decidedCount.Store(2)
		if status := getStatus(1); status.State != client.StateExecuted {
			t.Fatalf("a decided message has the status %+v", status)
		}
		if status := getStatus(3); status.State != client.StatePending || status.OutcomeUnknown {
			t.Errorf("a message that the destination has not decided has the status %+v", status)
		}

		ledger.isDestinationDown.Store(true)
		if status := getStatus(1); status.State != client.StateExecuted || status.OutcomeUnknown || !slices.Contains(status.Unreachable, "B") {
			t.Errorf("a message whose outcome the client has returned has the status %+v", status)
		}
		status := getStatus(2)
		if status.State != client.StatePending || !status.OutcomeUnknown || !strings.HasPrefix(status.Reason, "the outcome is unknown because the destination B does not answer") {
			t.Errorf("a message with an outcome that the client has not read has the status %+v", status)
		}
	})
}
