package rollout

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// No ledger reports a revision that waits for finality. So a command announces each proposal to every replica that
// it reaches before it sends it to the sequencer. If two commands reach one replica, at least one finds the other's
// proposal there and does not send its own. An announcement can only stop a command, and Config.IgnoresProposals
// overrides that.

// getAnnouncementPath returns the path of the file with the ID of the pending proposal's announcement for sequencer.
func (o *Operator) getAnnouncementPath(sequencer string) string {
	return filepath.Join(o.Directory.GetOperatorDirectory(), "announcements", sequencer)
}

// getTombstonePath returns the path of a file that says that the announcement with id is withdrawn.
func (o *Operator) getTombstonePath(id string) string {
	return filepath.Join(o.Directory.GetOperatorDirectory(), "withdrawn-announcements", id)
}

// getAbandonedPath returns the path of the signed revision with digest, which the directory has discarded and
// sequencer may still commit. Unlike the announcement, the file survives a restart of the replicas.
func (o *Operator) getAbandonedPath(sequencer, digest string) string {
	return filepath.Join(o.Directory.GetOperatorDirectory(), "abandoned-announcements", sequencer, digest)
}

// findAbandonedConflict returns a discarded proposal of another revision with the number of announced to another
// sequencer, or nil. No sequencer orders an offline restore, so that conflicts with a proposal to any.
func (o *Operator) findAbandonedConflict(announced probe.Proposal) (*probe.Proposal, error) {
	for _, ledger := range o.current.Records().Ledgers {
		if ledger.Name == announced.Sequencer && !o.isOffline {
			continue
		}
		entries, err := os.ReadDir(o.getAbandonedPath(ledger.Name, ""))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), ".") { // An interrupted atomicfile.Write left it.
				continue
			}
			path := o.getAbandonedPath(ledger.Name, entry.Name())
			signed, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			revision, err := registry.DecodeRevision(signed)
			if err != nil {
				// The decoder's ir.CodeInvalidRevision would discard the pending proposal.
				return nil, ir.Errorf(ir.CodeInvalidArgument, "%s: %v", path, err)
			}
			if digest := sha256.Sum256(signed); revision.Number == announced.Number && digest != announced.Digest {
				return &probe.Proposal{
					Number: revision.Number, Digest: digest, Description: revision.Description, Sequencer: ledger.Name,
				}, nil
			}
		}
	}
	return nil, nil
}

// announceProposal announces the last revision of next, and fails if another sequencer may commit its number. If that
// one is reachable and Config.Sequencer is empty, it becomes o.Sequencer instead, so one log orders both revisions.
func (o *Operator) announceProposal(ctx context.Context, next *registry.Registry, description string) error {
	announced, err := o.createAnnouncement(next, description)
	if err != nil {
		return err
	}
	conflict, err := o.exchangeProposals(ctx, announced)
	if err == nil && conflict == nil {
		conflict, err = o.findAbandonedConflict(announced)
	}
	if err != nil || conflict == nil {
		return err
	}
	cause := fmt.Sprintf("another command has proposed %q as revision %d to %s, which may still commit it",
		conflict.Description, conflict.Number, conflict.Sequencer)
	if o.IgnoresProposals {
		o.Logf("Warning: %s. The registry forks if it does.", cause)
		return nil
	}
	ledgers, isRestored := o.GetStatus().Ledgers, slices.Contains(o.RestoredLedgers, conflict.Sequencer)
	isSent := slices.ContainsFunc(ledgers, func(state *LedgerState) bool { return o.isRecipient(state.Ledger) })
	isReachable := slices.ContainsFunc(ledgers, func(state *LedgerState) bool {
		return state.Ledger == conflict.Sequencer && state.isReachable()
	})
	isSentElsewhere := slices.ContainsFunc(ledgers, func(state *LedgerState) bool {
		return state.Ledger != conflict.Sequencer && o.isRecipient(state.Ledger)
	})
	if o.Sequencer == "" && isReachable && !isRestored && !isSentElsewhere {
		o.Logf("Using the sequencer %s, because %s.", conflict.Sequencer, cause)
		o.Sequencer = conflict.Sequencer
		return o.announceProposal(ctx, next, description)
	}
	code := ir.CodeInvalidRevision
	if isSent {
		code = ir.CodeUnavailable // The recipient may commit the proposal, so it and its keys must not be discarded.
	}
	return ir.Errorf(code, "%s; %s", cause, o.formatConflictRemedy(conflict, announced.Sequencer))
}

// formatConflictRemedy returns the steps that decide the number of conflict, which blocks a proposal to sequencer.
func (o *Operator) formatConflictRemedy(conflict *probe.Proposal, sequencer string) string {
	var remedies []string
	switch _, err := os.Stat(o.getAbandonedPath(sequencer, "")); {
	case err == nil && !o.isOffline: // That announcement blocks every proposal to conflict.Sequencer.
	case slices.Contains(o.RestoredLedgers, conflict.Sequencer):
		remedies = append(remedies, fmt.Sprintf(
			"if %s has its current disks, start it and make any change with --sequencer %[1]s", conflict.Sequencer))
	default:
		remedies = append(remedies, fmt.Sprintf("pass --sequencer %s while that ledger runs", conflict.Sequencer))
	}
	if _, err := os.Stat(o.getAbandonedPath(conflict.Sequencer, conflict.Digest.String())); err != nil {
		remedies = append(remedies, fmt.Sprintf("run `hopgate registry resume --sequencer %s` in that command's "+
			"directory if `hopgate registry status` there still lists the change", sequencer))
	}
	condition := strings.Join(remedies, ", or ") + ". If that is impossible"
	if len(remedies) == 0 {
		condition = fmt.Sprintf("once %s has served for its finality delay", conflict.Sequencer)
	}
	return fmt.Sprintf("%s, pass --ignore-proposals, which forks the registry if a disk of %s has that revision",
		condition, conflict.Sequencer)
}

// createAnnouncement returns the signed announcement of the last revision of next. A repetition has the same ID.
func (o *Operator) createAnnouncement(next *registry.Registry, description string) (probe.Proposal, error) {
	sequencer := o.getSequencerName(o.current)
	id, err := os.ReadFile(o.getAnnouncementPath(sequencer))
	if errors.Is(err, fs.ErrNotExist) {
		id = []byte(rand.Text())
		err = atomicfile.Write(o.getAnnouncementPath(sequencer), id, 0o600)
	}
	if err != nil {
		return probe.Proposal{}, err
	}
	proposal := probe.Proposal{
		ID: string(id), Number: next.Revision(), Digest: sha256.Sum256(next.Revisions()[o.current.Revision()]),
		Description: description, Sequencer: sequencer,
	}
	for _, key := range o.current.Records().Operators.Keys {
		if proposal.Signature, err = o.Directory.GetOperatorKeyring().Sign(key, o.hashProposal(proposal)); err == nil {
			break
		}
	}
	return proposal, err
}

// hashProposal returns the digest that p.Signature signs.
func (o *Operator) hashProposal(p probe.Proposal) ir.Hash {
	fields := fmt.Appendf(nil, "%s %q %d %s %q %q",
		o.current.Network(), p.ID, p.Number, p.Digest, p.Description, p.Sequencer)
	return ir.HashForRole("announcement", sha256.Sum256(fields))
}

// hasOperatorSignature is false for a proposal that a stolen replica forges to prevent its own revocation.
func (o *Operator) hasOperatorSignature(proposal probe.Proposal) bool {
	digest := o.hashProposal(proposal)
	var checks []signature.Check
	for _, key := range o.current.Records().Operators.Keys {
		checks = append(checks, signature.Check{Key: key, Digest: digest, Signature: proposal.Signature})
	}
	return slices.Contains(signature.NewVerifier(0).VerifyBatch(checks), true)
}

// exchangeProposals sends announced and the directory's tombstones to every replica. It returns a proposal of another
// revision with the same number to another sequencer, or nil.
func (o *Operator) exchangeProposals(ctx context.Context, announced probe.Proposal) (*probe.Proposal, error) {
	tombstones, err := os.ReadDir(o.getTombstonePath(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	request := probe.ProposalRequest{Announced: announced}
	for _, tombstone := range tombstones {
		request.Withdrawn = append(request.Withdrawn, tombstone.Name())
	}
	conflict := findFirstResult(o.current.Records().Processes, func(process registry.Process) *probe.Proposal {
		if process.Role != registry.RoleReplica {
			return nil
		}
		status, err := o.Ledgers.FetchStatus(ctx, &process, probe.StatusRequest{Proposals: &request})
		if err != nil {
			return nil
		}
		for _, other := range status.Proposals[:min(len(status.Proposals), probe.MaxProposals)] {
			if other.Number == announced.Number && other.Digest != announced.Digest &&
				other.Sequencer != announced.Sequencer && !slices.Contains(request.Withdrawn, other.ID) &&
				o.hasOperatorSignature(other) {
				return &other
			}
		}
		return nil
	})
	return conflict, ctx.Err()
}

// withdrawProposal replaces the pending proposal's announcements by tombstones, except those for undecidedRecipients.
// A replica that misses a tombstone gets it with the directory's next announcement.
func (o *Operator) withdrawProposal(ctx context.Context, undecidedRecipients []string) error {
	for _, ledger := range o.current.Records().Ledgers {
		path := o.getAnnouncementPath(ledger.Name)
		id, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) || slices.Contains(undecidedRecipients, ledger.Name) {
			continue
		}
		target := o.getTombstonePath(string(id))
		if err := errors.Join(err, atomicfile.CreateDirectory(filepath.Dir(target))); err != nil {
			return err
		}
		if err := os.Rename(path, target); err != nil {
			return err
		}
	}
	_, err := o.exchangeProposals(context.WithoutCancel(ctx), probe.Proposal{})
	return err
}
