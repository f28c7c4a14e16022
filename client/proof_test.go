package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// settledSource has settled the message with the sequence 1, and no other.
type settledSource struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	proof []byte
}

func (s settledSource) GetSourceStatus(
	_ context.Context, request *connect.Request[hopgatev1.GetSourceStatusRequest],
) (*connect.Response[hopgatev1.GetSourceStatusResponse], error) {
	status := &hopgatev1.SourceStatus{Id: request.Msg.Id, Digest: ir.Hash{1}.String()}
	if status.Id == "A/B/inbox/1" {
		status.Verdict = ir.VerdictExecuted.String()
	}
	return connect.NewResponse(&hopgatev1.GetSourceStatusResponse{Status: status}), nil
}

func (s settledSource) GetProof(
	_ context.Context, request *connect.Request[hopgatev1.GetProofRequest],
) (*connect.Response[hopgatev1.GetProofResponse], error) {
	if request.Msg.Id != "A/B/inbox/1" {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the message is not settled"))
	}
	return connect.NewResponse(&hopgatev1.GetProofResponse{Proof: s.proof}), nil
}

func TestSourceAnswersForASettledMessageWithoutTheDestination(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		n := forgetest.New(t)
		source := settledSource{proof: n.Prove(n.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0).Encode()}
		description := &topology.Topology{
			Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}, {Name: "B", Replicas: 4}},
			Links:   []topology.Link{{Between: []string{"A", "B"}, Protocol: "light_client"}},
		}
		sdk := startFakeNetwork(t, description, client.Options{}, func(name string) hopgatev1connect.LedgerServiceHandler {
			if name[0] == 'A' {
				return source
			}
			return hopgatev1connect.UnimplementedLedgerServiceHandler{}
		})
		settled := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: 1}
		pending := ir.MessageID{Stream: settled.Stream, Sequence: 2}
		for _, digest := range []ir.Hash{{}, {1}} {
			if _, err := sdk.GetProofByDigest(t.Context(), settled, digest); err != nil {
				t.Errorf("the proof for the digest %s has the error %v", digest, err)
			}
			if _, err := sdk.GetProofByDigest(t.Context(), pending, digest); ir.GetCode(err) != ir.CodeUnavailable {
				t.Errorf("the proof of a pending message has the error %v, expected unavailable", err)
			}
		}
		if proof, err := sdk.GetProofByDigest(t.Context(), settled, ir.Hash{2}); ir.GetCode(err) != ir.CodeUnavailable {
			t.Errorf("another digest has the proof %v and the error %v, expected unavailable", proof, err)
		}
		if status, err := sdk.GetStatus(t.Context(), settled); err != nil || !status.ResultUnknown {
			t.Errorf("the status is %+v with the error %v, expected an unknown result", status, err)
		}
	})
}

// undecidedDestination has no outcome of any message.
type undecidedDestination struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
}

func (undecidedDestination) GetProof(
	context.Context, *connect.Request[hopgatev1.GetProofRequest],
) (*connect.Response[hopgatev1.GetProofResponse], error) {
	refusal := connect.NewError(connect.CodeNotFound, errors.New("no outcome"))
	detail, _ := connect.NewErrorDetail(&hopgatev1.Error{Code: string(ir.CodeUnknownMessage)})
	refusal.AddDetail(detail)
	return nil, refusal
}

func TestUndecidedMessageWithADigestWaitsOneSecondForASourceThatIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		description := &topology.Topology{
			Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}, {Name: "B", Replicas: 4}},
			Links:   []topology.Link{{Between: []string{"A", "B"}, Protocol: "light_client"}},
		}
		sdk := startFakeNetwork(t, description, client.Options{}, func(name string) hopgatev1connect.LedgerServiceHandler {
			if name[0] == 'B' {
				return undecidedDestination{}
			}
			return hopgatev1connect.UnimplementedLedgerServiceHandler{}
		})
		id, start := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: 1}, time.Now()
		_, err := sdk.GetProofByDigest(t.Context(), id, ir.Hash{1})
		if elapsed := time.Since(start); ir.GetCode(err) != ir.CodeUnknownMessage || elapsed > time.Second {
			t.Errorf("the error is %v after %v, expected %s within 1s", err, elapsed, ir.CodeUnknownMessage)
		}
	})
}
