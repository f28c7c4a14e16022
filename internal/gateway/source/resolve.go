package source

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// checkNotSuspended refuses a client's attempt of a message whose outcome is unknown.
func (s *Source) checkNotSuspended(group group, id ir.MessageID) *ir.Error {
	if !group.NeedsResolution {
		return nil
	}
	return ir.Errorf(ir.CodeInvalidArgument,
		"the outcome of %s is unknown, and no attempt can change it; an administrator runs `hopgate resolve`",
		s.block.Registry.FormatMessageID(id))
}

// ResolveMessage settles a message whose outcome is unknown with an administrator's outcome.
func (s *Source) ResolveMessage(client *registry.Client, resolve *ir.Resolve) *ir.Error {
	if !client.Administrator {
		return ir.Errorf(ir.CodeUnauthorized, "only an administrator may resolve a message")
	}
	stream, group, err := s.findUnsettledMessage(resolve.ID)
	switch {
	case err != nil:
		return err
	case !group.NeedsResolution:
		return ir.Errorf(ir.CodeInvalidArgument, "the outcome of %s is not unknown; its destination decides it",
			s.block.Registry.FormatMessageID(resolve.ID))
	case len(resolve.Outcome.Result) > 0 && !resolve.Outcome.Verdict.IsExecuted():
		return ir.Errorf(ir.CodeInvalidArgument, "the verdict %s has no result", resolve.Outcome.Verdict)
	}
	message := stream.LoadMessage(resolve.ID.Sequence)
	header := message.DecodeHeader()
	stream.Resolved.Add(message.Sequence)
	s.block.Emit(&event.Event{Kind: event.Resolved, ID: resolve.ID})
	// The callback cannot be repeated, so earlier operations of the transaction must not reduce its budget.
	transactionLimit := s.block.Work.TransactionLimit
	s.block.Work.TransactionLimit = s.block.Work.GetUsed() + block.MaxHandlerWork
	s.finishMessage(stream, group, message, &header, resolve.Outcome)
	s.block.Work.TransactionLimit = transactionLimit
	s.releaseSettled(stream)
	return nil
}

// trackConflict updates ConflictSequence for a message that settles with verdict.
func (s *Source) trackConflict(stream *outStream, sequence uint64, verdict ir.Verdict) {
	isLatest := sequence > stream.ConflictSequence && sequence >= stream.Settled.GetUnknownEnd()
	if verdict == ir.VerdictIDConflict {
		s.block.Totals.IDConflicts++
	} else {
		sequence = 0
	}
	if isLatest {
		stream.ConflictSequence = sequence
	}
}
