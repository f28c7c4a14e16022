package api

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// maxResolutionConcurrency bounds the Resolve operations of one transaction that are checked at a time.
const maxResolutionConcurrency = 32

// ResolutionChecker is the part of *client.Client that compares a resolution with its destination's decision.
type ResolutionChecker interface {
	CheckResolution(ctx context.Context, id ir.MessageID, outcome ir.Outcome) error
	Close()
}

// checkResolutions refuses a transaction with a Resolve operation that a ResolutionChecker refuses. Its caller
// submits any other transaction, also one that the ledger will refuse.
func (s *server) checkResolutions(ctx context.Context, encoded []byte) *ir.Error {
	transaction, resolutions := s.decodeResolutions(encoded)
	if len(resolutions) == 0 {
		return nil
	}
	return ir.AsError(pauseReading(ctx, func() error {
		c := getCaller(ctx)
		current, err := awaitWithTimeout(ctx, s, func(finish func(*registry.Registry, *ir.Error)) {
			finish(s.checkLeader(c))
		})
		if err != nil {
			return err
		}
		if !isSignedByAdministrator(current, transaction) {
			return nil
		}
		checker := s.NewResolutionChecker()
		defer checker.Close()
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxResolutionConcurrency)
		for _, resolution := range resolutions {
			group.Go(func() error { return s.checkResolution(ctx, checker, resolution) })
		}
		return group.Wait()
	}), ir.CodeUnavailable)
}

// decodeResolutions returns a client transaction and its Resolve operations for this ledger's messages.
func (s *server) decodeResolutions(encoded []byte) (transaction *ir.ClientTransaction, resolutions []*ir.Resolve) {
	if ir.ReadClaimedSender(encoded) == "" {
		return nil, nil
	}
	decoded, err := ir.DecodeTransaction(encoded)
	if err != nil {
		return nil, nil
	}
	transaction = decoded.(*ir.ClientTransaction)
	for _, operation := range transaction.Operations {
		if resolution, ok := operation.(*ir.Resolve); ok && resolution.ID.Source == s.Ledger {
			resolutions = append(resolutions, resolution)
		}
	}
	return transaction, resolutions
}

func isSignedByAdministrator(current *registry.Registry, transaction *ir.ClientTransaction) bool {
	sender := current.GetClient(transaction.Sender)
	if sender == nil || sender.Revoked || !sender.Administrator {
		return false
	}
	digest, _ := transaction.Hash(current.Network())
	check := signature.Check{Key: sender.Key, Digest: digest, Signature: transaction.Signature}
	return signature.NewVerifier(1).Verify(check)
}

// checkResolution checks resolution if its message is unsettled. The outcome need not be unknown yet, because a
// block that waits for finality may make it so.
func (s *server) checkResolution(ctx context.Context, checker ResolutionChecker, resolution *ir.Resolve) error {
	isUnsettled, current, err := read(ctx, s, func(gateway inspect.Gateway) (bool, *ir.Error) {
		status, err := gateway.GetSourceStatus(resolution.ID)
		return err == nil && status.Verdict == 0, nil
	})
	if err != nil {
		return err
	}
	if !isUnsettled {
		return nil
	}
	checkErr := checker.CheckResolution(ctx, resolution.ID, resolution.Outcome)
	if checkErr != nil && ir.GetCode(checkErr) != ir.CodeInvalidArgument {
		// A client would take the destination's code for one of this ledger.
		return ir.Errorf(ir.CodeUnavailable, "the leader cannot compare the resolution of %s with its destination: %.500v",
			current.FormatMessageID(resolution.ID), checkErr)
	}
	return checkErr
}
