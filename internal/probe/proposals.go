package probe

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/ir"
)

// MaxProposals is the number of the newest proposals that a ProposalTable retains.
const MaxProposals = 16

// Proposal says that the ledger called Sequencer may receive an uncommitted revision.
type Proposal struct {
	Number    uint64  `json:"number"`
	Digest    ir.Hash `json:"digest"`
	Sequencer string  `json:"sequencer"`
}

// NewProposal returns the Proposal of the revision signed, which has number.
func NewProposal(number uint64, signed []byte, sequencer string) Proposal {
	return Proposal{Number: number, Digest: sha256.Sum256(signed), Sequencer: sequencer}
}

// ProposalRequest changes and reads a ProposalTable. The zero value only lists it.
type ProposalRequest struct {
	// Announced is added, with its signed revision AnnouncedRevision, unless that is nil.
	Announced         Proposal   `json:"announced,omitzero"`
	AnnouncedRevision []byte     `json:"announced_revision,omitempty"`
	Withdrawn         []Proposal `json:"withdrawn,omitempty"`
	// RequestedDigest selects the signed revision that Update returns.
	RequestedDigest ir.Hash `json:"requested_digest,omitzero"`
}

// ProposalTable has the proposals that were announced to one process. It is safe for concurrent use.
type ProposalTable struct {
	mutex   sync.Mutex
	entries []proposalEntry
}

type proposalEntry struct {
	Proposal
	signed []byte
}

// Update applies request and lists the table in one atomic step, so the later of two announcements returns the other.
func (t *ProposalTable) Update(request *ProposalRequest) (proposals []Proposal, requestedRevision []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry proposalEntry) bool {
		return entry.Proposal == request.Announced || slices.Contains(request.Withdrawn, entry.Proposal)
	})
	if request.AnnouncedRevision != nil {
		t.entries = append(t.entries, proposalEntry{Proposal: request.Announced, signed: request.AnnouncedRevision})
		t.entries = slices.Delete(t.entries, 0, max(len(t.entries)-MaxProposals, 0))
	}
	for _, entry := range t.entries {
		if proposals = append(proposals, entry.Proposal); entry.Digest == request.RequestedDigest {
			requestedRevision = entry.signed
		}
	}
	return proposals, requestedRevision
}
