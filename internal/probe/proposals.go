package probe

import (
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/ir"
)

// MaxProposals is the number of the newest proposals that a ProposalTable retains.
const MaxProposals = 16

// Proposal says that the ledger called Sequencer may receive an uncommitted revision. It lacks the revision, so its
// holder cannot commit that.
type Proposal struct {
	// ID is random, because two commands can sign the same revision.
	ID     string `json:"id"`
	Number uint64 `json:"number"`
	// Digest is the SHA-256 of the signed revision.
	Digest      ir.Hash `json:"digest"`
	Description string  `json:"description"`
	Sequencer   string  `json:"sequencer"`
	// Signature is an operator's signature of the other fields.
	Signature ir.Signature `json:"signature"`
}

// ProposalRequest changes and reads a ProposalTable. The zero value only lists it.
type ProposalRequest struct {
	// Announced is added, unless its ID is empty.
	Announced Proposal `json:"announced,omitzero"`
	// Withdrawn has the IDs of the proposals to remove.
	Withdrawn []string `json:"withdrawn,omitempty"`
}

// ProposalTable has the proposals that were announced to one process. It is safe for concurrent use.
type ProposalTable struct {
	mutex   sync.Mutex
	entries []Proposal
}

// Update applies request and lists the table in one atomic step, so the later of two announcements returns the other.
func (t *ProposalTable) Update(request *ProposalRequest) []Proposal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry Proposal) bool {
		return entry.ID == request.Announced.ID || slices.Contains(request.Withdrawn, entry.ID)
	})
	if request.Announced.ID != "" {
		t.entries = append(t.entries, request.Announced)
		t.entries = slices.Delete(t.entries, 0, max(len(t.entries)-MaxProposals, 0))
	}
	return slices.Clone(t.entries)
}
