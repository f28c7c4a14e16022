package client_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// prunedLedger has executed every message and pruned its digest. It saved each within the last hour.
type prunedLedger struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
}

func (prunedLedger) GetSourceStatus(
	_ context.Context, request *connect.Request[hopgatev1.GetSourceStatusRequest],
) (*connect.Response[hopgatev1.GetSourceStatusResponse], error) {
	return connect.NewResponse(&hopgatev1.GetSourceStatusResponse{Status: &hopgatev1.SourceStatus{
		Id: request.Msg.Id, Verdict: ir.VerdictExecuted.String(), MaxAgeMs: uint64(ir.Hour),
	}}), nil
}

func (prunedLedger) GetDestinationStatus(
	context.Context, *connect.Request[hopgatev1.GetDestinationStatusRequest],
) (*connect.Response[hopgatev1.GetDestinationStatusResponse], error) {
	return connect.NewResponse(&hopgatev1.GetDestinationStatusResponse{Verdict: ir.VerdictUnknown.String()}), nil
}

func (prunedLedger) ListRevisions(
	context.Context, *connect.Request[hopgatev1.ListRevisionsRequest],
) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	return connect.NewResponse(&hopgatev1.ListRevisionsResponse{}), nil
}

func TestSendDoesNotGetTheVerdictOfALaterMessageWithItsID(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		description := &topology.Topology{
			Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}, {Name: "B", Replicas: 4}},
			Links:   []topology.Link{{Between: []string{"A", "B"}, Protocol: "light_client"}},
		}
		sdk := startFakeNetwork(t, description, client.Options{}, func(string) hopgatev1connect.LedgerServiceHandler {
			return prunedLedger{}
		})
		id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: 1}
		sdk.RecordSend(id, ir.Hash{1}, time.Minute)
		if status, err := sdk.GetStatus(t.Context(), id); err != nil || status.State != client.StateExecuted {
			t.Errorf("a send after the source's restart has the status %+v and the error %v", status, err)
		}
		sdk.RecordSend(id, ir.Hash{2}, 2*time.Hour)
		if status, err := sdk.GetStatus(t.Context(), id); ir.GetCode(err) != ir.CodeOutcomeUnknown {
			t.Errorf("a send before the source's restart has the status %+v and the error %v", status, err)
		}
	})
}
