package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// certification is a certificate with the signed revisions that its verifier needs.
type certification struct {
	certificate ir.Quorum
	revisions   [][]byte
}

// certify has statement signed. Its revisions go at least up to number minRevision and define each of ledgers.
func (s *server) certify(ctx context.Context, statement ir.Statement, minRevision uint64, ledgers ...ir.LedgerID) (certification, *ir.Error) {
	type signed struct {
		certificate ir.Quorum
		registry    *registry.Registry
	}
	c, encoded := getCaller(ctx), statement.Encode()
	collected, err := awaitWithTimeout(ctx, s, func(finish func(signed, *ir.Error)) {
		s.Replica.Certify(encoded, func(certificate ir.Quorum, err *ir.Error) {
			collected := signed{certificate: certificate}
			if err == nil {
				// The keys may have been rotated since the statement was read.
				err = s.peek(c, func(gateway inspect.Gateway) *ir.Error {
					collected.registry = gateway.GetRegistry()
					return nil
				})
			}
			finish(collected, err)
		})
	})
	if err != nil && err.Code == ir.CodeInvalidArgument {
		err = ir.Errorf(ir.CodeUnavailable, "the history was pruned while it was being certified; repeat the request")
	}
	if err != nil {
		return certification{}, err
	}
	count, err := countNeededRevisions(collected.registry, s.Ledger, collected.certificate.Epoch, ledgers)
	return certification{certificate: collected.certificate, revisions: collected.registry.Revisions()[:max(count, minRevision)]}, err
}

// countNeededRevisions returns the length of the shortest prefix of current's revisions after
// which all of ledgers are defined and signer's validators have activated epoch.
func countNeededRevisions(current *registry.Registry, signer ir.LedgerID, epoch uint32, ledgers []ir.LedgerID) (uint64, *ir.Error) {
	validators := current.GetLedger(signer).Validators
	hasEpoch := false
	records := current.Genesis().Records()
	for count := uint64(0); ; count++ {
		hasEpoch = hasEpoch || slices.ContainsFunc(records.KeySets, func(keySet registry.KeySet) bool {
			return keySet.Name == validators && keySet.Active >= epoch
		})
		ledgers = slices.DeleteFunc(ledgers, func(id ir.LedgerID) bool {
			return slices.ContainsFunc(records.Ledgers, func(record registry.Ledger) bool { return record.ID == id })
		})
		if hasEpoch && len(ledgers) == 0 || count == current.Revision() {
			return count, nil
		}
		revision, err := registry.DecodeRevision(current.Revisions()[count])
		if err != nil {
			return 0, ir.AsError(err, ir.CodeInternal)
		}
		records = &revision.Records
	}
}

func (s *server) GetProof(ctx context.Context, request *connect.Request[hopgatev1.GetProofRequest]) (*connect.Response[hopgatev1.GetProofResponse], error) {
	decision, err := s.findDecision(ctx, request.Msg.Id)
	if err != nil {
		return nil, toRPCError(err)
	}
	proof, err := decision.BuildProof()
	if err != nil {
		return nil, toRPCError(err)
	}
	var certified certification
	if proof.Journey != nil {
		certified, err = s.certify(ctx, proof.GetStatement(), proof.Journey.Revision)
	} else {
		certified, err = s.certify(ctx, proof.GetStatement(), 0, proof.Status.ID.Source, proof.Status.ID.Destination)
	}
	if err != nil {
		return nil, toRPCError(err)
	}
	proof.Certificate = certified.certificate
	proof.Revisions = certified.revisions
	return connect.NewResponse(&hopgatev1.GetProofResponse{Proof: proof.Encode()}), nil
}

func (s *server) CertifyHistory(ctx context.Context, request *connect.Request[hopgatev1.CertifyHistoryRequest]) (*connect.Response[hopgatev1.CertifyHistoryResponse], error) {
	index := request.Msg.Index
	page, current, err := read(ctx, s, func(gateway inspect.Gateway) (inspect.Page, *ir.Error) {
		return gateway.LocateLog(inspect.LogHistory, max(index, 1)-1, 0), nil
	})
	if err == nil {
		err = s.loadPage(ctx, inspect.LogHistory, &page)
	}
	switch {
	case err != nil:
	case index == 0 || index >= page.Next:
		err = ir.Errorf(ir.CodeInvalidArgument, "index is %d, and the history's last record is %d", index, page.Next-1)
	case len(page.Records) == 0 || page.First != index:
		err = ir.Errorf(ir.CodePruned, "history record %d is pruned; the oldest retained one is %d", index, page.First)
	}
	if err != nil {
		return nil, toRPCError(err)
	}
	history, decodeErr := ir.DecodeHistory(current.Network(), page.Records[0])
	if decodeErr != nil {
		return nil, toRPCError(ir.AsError(decodeErr, ir.CodeInternal))
	}
	certified, err := s.certify(ctx, history.Checkpoint, history.Revision)
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(&hopgatev1.CertifyHistoryResponse{
		Certificate: certified.certificate.Append(nil),
		Revisions:   certified.revisions,
	}), nil
}
