package rollout

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

// Summary describes a revision.
type Summary struct {
	Number      uint64 `json:"number"`
	Description string `json:"description"`
}

// Status is the state of a rollout.
type Status struct {
	// Revision is the number of the newest revision.
	Revision uint64 `json:"revision"`
	// Complete says that every ledger has Revision and that nothing waits for its commit or activation.
	Complete bool `json:"complete"`
	// Sequencer names the ledger that orders revisions. It takes none while IsMoveUnfinished is set.
	Sequencer        string `json:"sequencer"`
	IsMoveUnfinished bool   `json:"move_unfinished,omitempty"`
	// IsHandoverProvisional is set while replaced operator keys can still stop a ledger with a move of the sequencer.
	IsHandoverProvisional bool `json:"handover_provisional,omitempty"`
	// Signed lists the revisions that the command made.
	Signed  []Summary      `json:"signed,omitempty"`
	Ledgers []*LedgerState `json:"ledgers"`
	// PendingLinks and StagedKeySets wait for activation.
	PendingLinks  []string `json:"pending_links,omitempty"`
	StagedKeySets []string `json:"staged_key_sets,omitempty"`
	// Proposal is the signed revision of an interrupted command, which no ledger is known to have committed.
	Proposal *Summary `json:"proposal,omitempty"`
}

// NewStatus returns the status of current's rollout to ledgers with states.
func NewStatus(current *registry.Registry, states []*LedgerState) *Status {
	status := &Status{Revision: current.Revision(), Sequencer: current.GetSequencer().Name, Ledgers: states}
	status.IsMoveUnfinished = slices.ContainsFunc(states, func(s *LedgerState) bool { return s.FenceTerm > current.GetTerm() })
	for _, link := range listPendingLinks(current) {
		status.PendingLinks = append(status.PendingLinks, current.FormatLink(link.ID))
	}
	for _, keySet := range listStagedKeySets(current) {
		status.StagedKeySets = append(status.StagedKeySets, keySet.Name)
	}
	status.IsHandoverProvisional = current.HasProvisionalHandover()
	status.Complete = !status.IsMoveUnfinished && !status.IsHandoverProvisional && !status.NeedsActivation() &&
		len(status.ListLaggingLedgers()) == 0
	return status
}

// AddProposal sets Proposal if directory has one that is not a revision of current.
func (s *Status) AddProposal(directory netdir.Directory, current *registry.Registry) error {
	signed, err := os.ReadFile(directory.GetProposalPath())
	if errors.Is(err, fs.ErrNotExist) || err == nil && hasRevision(current, signed) {
		return nil
	}
	if err != nil {
		return err
	}
	revision, err := registry.DecodeRevision(signed)
	if err != nil {
		return fmt.Errorf("%s: %w", directory.GetProposalPath(), err)
	}
	s.Proposal, s.Complete = &Summary{Number: revision.Number, Description: revision.Description}, false
	return nil
}

func hasRevision(current *registry.Registry, signed []byte) bool {
	return slices.ContainsFunc(current.Revisions(), func(known []byte) bool { return bytes.Equal(known, signed) })
}

// NeedsActivation reports whether a link or an epoch waits for activation.
func (s *Status) NeedsActivation() bool { return len(s.PendingLinks)+len(s.StagedKeySets) > 0 }

// ListLaggingLedgers returns the names of the ledgers that are not known to have Revision.
func (s *Status) ListLaggingLedgers() (names []string) {
	for _, state := range s.Ledgers {
		if !state.isReachable() || state.Revision < s.Revision {
			names = append(names, state.Ledger)
		}
	}
	return names
}

func listPendingLinks(current *registry.Registry) []registry.Link {
	return slices.DeleteFunc(slices.Clone(current.Records().Links), func(link registry.Link) bool { return !link.Pending || link.Removed })
}

// listStagedKeySets returns the key sets whose newest epoch is neither active nor revoked.
func listStagedKeySets(current *registry.Registry) []registry.KeySet {
	return slices.DeleteFunc(slices.Clone(current.GetAllRecords().KeySets), func(keySet registry.KeySet) bool {
		return int(keySet.Active) == len(keySet.Epochs) || keySet.Epochs[len(keySet.Epochs)-1].Revoked
	})
}

// isLocal reports whether the operator's commands start process from the operator's directory.
func isLocal(process *registry.Process) bool { return process.Host == topology.LocalHost }

// listRemoteHosts returns the sorted hosts of processes that do not run from the operator's directory.
func listRemoteHosts(processes []registry.Process) (hosts []string) {
	for _, process := range processes {
		if !isLocal(&process) {
			hosts = append(hosts, process.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
