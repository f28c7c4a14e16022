package rollout

import (
	"context"
	"slices"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// No ledger reports a revision that waits for finality. So a command announces each proposal to every replica that
// it reaches before it sends it to the sequencer. If two commands reach one replica, at least one finds the other's
// proposal there and does not send its own.

// conflictingProposal is another next revision, for a sequencer other than the operator's.
type conflictingProposal struct {
	signed    []byte
	sequencer string
}

// exchangeProposals sends request to every replica, and returns a proposal that conflicts with request.Announced,
// or nil.
func (o *Operator) exchangeProposals(ctx context.Context, request probe.ProposalRequest) *conflictingProposal {
	return findFirstResult(o.current.Records().Processes, func(process registry.Process) *conflictingProposal {
		if process.Role != registry.RoleReplica {
			return nil
		}
		status, err := o.Ledgers.FetchStatus(ctx, &process, probe.StatusRequest{Proposals: &request})
		if err != nil {
			return nil
		}
		for _, other := range status.Proposals[:min(len(status.Proposals), probe.MaxProposals)] {
			if other.Number != o.current.Revision()+1 || other.Digest == request.Announced.Digest ||
				other.Sequencer == o.getSequencerName(o.current) || slices.Contains(o.RestoredLedgers, other.Sequencer) {
				continue
			}
			if conflict := o.fetchProposal(ctx, &process, other); conflict != nil {
				return conflict
			}
		}
		return nil
	})
}

// fetchProposal returns nil unless replica has a valid next revision for proposal. Otherwise one stolen replica could
// prevent its own revocation.
func (o *Operator) fetchProposal(
	ctx context.Context, replica *registry.Process, proposal probe.Proposal,
) *conflictingProposal {
	request := probe.StatusRequest{Proposals: &probe.ProposalRequest{RequestedDigest: proposal.Digest}}
	status, err := o.Ledgers.FetchStatus(ctx, replica, request)
	signed := status.RequestedRevision
	if err == nil {
		_, err = o.current.Apply(signed)
	}
	if err != nil || o.current.GetLedgerByName(proposal.Sequencer) == nil ||
		proposal != probe.NewProposal(proposal.Number, signed, proposal.Sequencer) {
		return nil
	}
	return &conflictingProposal{signed: signed, sequencer: proposal.Sequencer}
}

// announceProposal announces the last revision of next, and fails if another sequencer may commit its number.
func (o *Operator) announceProposal(ctx context.Context, next *registry.Registry) error {
	signed := next.Revisions()[o.current.Revision()]
	conflict := o.exchangeProposals(ctx, probe.ProposalRequest{
		Announced: probe.NewProposal(next.Revision(), signed, o.getSequencerName(o.current)), AnnouncedRevision: signed,
	})
	if conflict == nil {
		return ctx.Err()
	}
	revision, err := registry.DecodeRevision(conflict.signed)
	if err != nil {
		return err
	}
	return ir.Errorf(ir.CodeInvalidRevision, "another copy of the operator's directory has proposed %q as revision %d "+
		"to %s, which may still commit it; `hopgate registry resume --sequencer %s` commits that change",
		revision.Description, next.Revision(), conflict.sequencer, o.getSequencerName(o.current))
}

// withdrawProposal removes this directory's announcements of signed, except those for undecidedRecipients.
func (o *Operator) withdrawProposal(ctx context.Context, number uint64, signed []byte, undecidedRecipients []string) {
	var request probe.ProposalRequest
	for _, ledger := range o.current.Records().Ledgers {
		isAnnounced := ledger.Name == o.getSequencerName(o.current) || o.isRecipient(ledger.Name)
		if isAnnounced && !slices.Contains(undecidedRecipients, ledger.Name) {
			request.Withdrawn = append(request.Withdrawn, probe.NewProposal(number, signed, ledger.Name))
		}
	}
	o.exchangeProposals(context.WithoutCancel(ctx), request)
}

// adoptProposal commits a revision that another copy of the directory has proposed to another sequencer. Both
// sequencers then commit the same one, so neither that copy nor its sequencer has to return.
func (o *Operator) adoptProposal(ctx context.Context) error {
	conflict := o.exchangeProposals(ctx, probe.ProposalRequest{})
	if conflict == nil {
		return nil
	}
	if _, err := o.getSequencer(); err != nil {
		return err
	}
	if err := atomicfile.Write(o.getRecipientPath(conflict.sequencer), nil, 0o600); err != nil {
		return err
	}
	if err := atomicfile.Write(o.Directory.GetProposalPath(), conflict.signed, 0o600); err != nil {
		return err
	}
	return o.resumeProposal(ctx)
}
