package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// certification is a certificate with a registry that has its keys.
type certification struct {
	certificate ir.Quorum
	registry    *registry.Registry
}

// certify has statement signed.
func (s *server) certify(ctx context.Context, statement ir.Statement) (certification, *ir.Error) {
	c, encoded := getCaller(ctx), statement.Encode()
	collecting, err := c.certifications.acquire(ctx, 1)
	if err != nil {
		return certification{}, err
	}
	defer collecting.close()
	collected, err := awaitWithTimeout(ctx, s, func(finish func(certification, *ir.Error)) {
		s.Replica.Certify(encoded, func(certificate ir.Quorum, err *ir.Error) {
			collected := certification{certificate: certificate}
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
	return collected, err
}

// encodeProof certifies proof, adds the registry's records and returns its encoding.
func (s *server) encodeProof(ctx context.Context, proof *ir.Proof) ([]byte, *ir.Error) {
	certified, err := s.certify(ctx, proof.GetStatement())
	if err != nil {
		return nil, err
	}
	proof.Certificate = certified.certificate
	if err := verifier.AttachRegistry(certified.registry, s.Protocols, proof); err != nil {
		return nil, ir.AsError(err, ir.CodeInternal)
	}
	return proof.Encode(), nil
}

// newHistoryReader returns a reader that loads each record outside the actor.
func (s *server) newHistoryReader(ctx context.Context) ir.HistoryReader {
	return func(index uint64) ([]byte, error) {
		page, _, err := read(ctx, s, func(gateway inspect.Gateway) (inspect.Page, *ir.Error) {
			return gateway.LocateLog(inspect.LogHistory, index-1, 0), nil
		})
		if err == nil {
			err = s.loadPage(ctx, inspect.LogHistory, &page)
		}
		if err != nil {
			return nil, err
		}
		return page.GetRecord(index), nil
	}
}

// buildProof returns the proof that request asks for, without its certificate.
func (s *server) buildProof(ctx context.Context, request *hopgatev1.GetProofRequest) (*ir.Proof, *ir.Error) {
	digest, err := parseDigest(request.Digest)
	if err != nil {
		return nil, err
	}
	decision, err := s.findDecision(ctx, request.Id)
	if err == nil {
		return decision.BuildProof(digest, s.Protocols, s.newHistoryReader(ctx))
	}
	if err.Code != ir.CodeInvalidArgument {
		return nil, err
	}
	proof, _, sourceErr := read(ctx, s, func(gateway inspect.Gateway) (*ir.Proof, *ir.Error) {
		id, sourceErr := s.parseID(gateway, request.Id, true)
		if sourceErr != nil {
			return nil, err // this ledger is neither end of the message, and err names the destination
		}
		status, sourceErr := gateway.GetSourceStatus(id)
		if sourceErr != nil {
			return nil, sourceErr
		}
		return status.BuildProof(gateway.GetRegistry(), digest)
	})
	return proof, sourceErr
}

func (s *server) GetProof(
	ctx context.Context, request *connect.Request[hopgatev1.GetProofRequest],
) (*connect.Response[hopgatev1.GetProofResponse], error) {
	// size only grows, so that a repeat keeps the memory for which it has waited.
	memory, size := &getCaller(ctx).response, 0
	encoded, err := retryWithMemory(ctx, func() ([]byte, *ir.Error) {
		proof, err := s.buildProof(ctx, request.Msg)
		if err == nil && proof.Journey != nil {
			size = max(size, len(proof.Journey.Bundle))
			err = memory.reserve(size)
		}
		if err != nil {
			return nil, err
		}
		encoded, err := s.encodeProof(ctx, proof)
		size = max(size, len(encoded))
		return encoded, cmp.Or(err, memory.reserve(size))
	})
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(&hopgatev1.GetProofResponse{Proof: encoded}), nil
}

// loadCheckpoint returns the checkpoint and the registry revision of the history record at index.
func (s *server) loadCheckpoint(ctx context.Context, index uint64) (ir.Checkpoint, uint64, *ir.Error) {
	candidate, _, err := read(ctx, s, func(gateway inspect.Gateway) (inspect.Candidate, *ir.Error) {
		page := gateway.LocateLog(inspect.LogHistory, max(index, 1)-1, 0)
		return inspect.Candidate{Registry: gateway.GetRegistry(), Gateway: gateway, History: page}, nil
	})
	page := candidate.History
	if err == nil && page.First == index {
		err = s.decodeCandidate(ctx, &candidate)
	}
	switch first := candidate.History.First; {
	case err != nil:
	case index == 0 || index >= page.Next:
		err = ir.Errorf(ir.CodeInvalidArgument, "index is %d, and the history's last record is %d", index, page.Next-1)
	case candidate.Record == nil || first != index:
		err = ir.Errorf(ir.CodePruned, "history record %d is pruned; the oldest retained one is %d", index, first)
	default:
		return candidate.Record.History.Checkpoint, candidate.Record.History.Revision, nil
	}
	return ir.Checkpoint{}, 0, err
}

func (s *server) CertifyHistory(
	ctx context.Context, request *connect.Request[hopgatev1.CertifyHistoryRequest],
) (*connect.Response[hopgatev1.CertifyHistoryResponse], error) {
	checkpoint, revision, err := s.loadCheckpoint(ctx, request.Msg.Index)
	if err != nil {
		return nil, toRPCError(err)
	}
	response, err := retryWithMemory(ctx, func() (*hopgatev1.CertifyHistoryResponse, *ir.Error) {
		certified, err := s.certify(ctx, checkpoint)
		if err != nil {
			return nil, err
		}
		current, certificate := certified.registry, certified.certificate
		count := current.FindRevision(revision, verifier.ListCertificateKeys(current, checkpoint, certificate))
		response := &hopgatev1.CertifyHistoryResponse{Certificate: certificate.Append(nil)}
		if known := request.Msg.KnownRevision; known > 0 && known <= current.Revision() {
			// Each revision has the hash of the one before it.
			if hash := sha256.Sum256(current.Revisions()[known-1]); bytes.Equal(hash[:], request.Msg.KnownRevisionHash) {
				response.OmittedCount = min(known, count)
			}
		}
		response.Revisions = current.Revisions()[response.OmittedCount:count]
		return response, getCaller(ctx).response.reserve(proto.Size(response))
	})
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(response), nil
}
