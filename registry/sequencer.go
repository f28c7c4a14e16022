package registry

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Term orders the moves of the sequencer. Its low 16 bits are the ID of the coordinator, the ledger that orders the
// move itself, so two moves with one term share one log. The manifest has term 0.
type Term uint64

const coordinatorBits = 16

// NextTerm returns the lowest term of coordinator that is at least minTerm.
func NextTerm(minTerm Term, coordinator ir.LedgerID) Term {
	term := minTerm>>coordinatorBits<<coordinatorBits | Term(coordinator)
	if term < minTerm {
		term += 1 << coordinatorBits
	}
	return term
}

// GetCoordinator returns the ledger that orders the move with term t.
func (t Term) GetCoordinator() ir.LedgerID { return ir.LedgerID(t) }

// Sequencer names the ledger that orders the following revisions. A revision that has one is a move, and needs a
// higher term than the previous move.
type Sequencer struct {
	Ledger ir.LedgerID
	Term   Term
}

// movePrefixFormat starts the signed description of a move. A JSON key would make the revision invalid for every
// verifier that lacks it, although a move affects no proof.
const movePrefixFormat = "sequencer %d, term %d: "

func (s *Sequencer) formatPrefix() string {
	return fmt.Sprintf(movePrefixFormat, s.Ledger, s.Term)
}

// cutSequencer splits a signed description into its move, or nil, and the remaining text.
func cutSequencer(description string) (*Sequencer, string) {
	moved := &Sequencer{}
	// A failed or inexact scan gives another prefix.
	_, _ = fmt.Sscanf(description, movePrefixFormat, &moved.Ledger, &moved.Term)
	if text, isMove := strings.CutPrefix(description, moved.formatPrefix()); isMove {
		return moved, text
	}
	return nil, description
}

// termPrefixFormat starts the signed description of every other revision after a move. A signer that ignores moves
// omits it, and would propose its revision to the first ledger instead of the sequencer.
const termPrefixFormat = "term %d: "

// formatDescription returns the signed description of the next revision, whose move is moved or nil.
func (r *Registry) formatDescription(moved *Sequencer, text string) string {
	switch {
	case moved != nil:
		return moved.formatPrefix() + text + r.formatPreviousHandover()
	case r.GetTerm() > 0:
		return fmt.Sprintf(termPrefixFormat, r.GetTerm()) + text
	}
	return text
}

// cutPrefix moves the prefix of the signed description into Sequencer and SignedTerm.
func (r *Revision) cutPrefix() {
	if r.Sequencer, r.Description = cutSequencer(r.Description); r.Sequencer != nil {
		r.SignedTerm = r.Sequencer.Term
		r.cutPreviousHandover()
		return
	}
	var term Term
	_, _ = fmt.Sscanf(r.Description, termPrefixFormat, &term) // A failed or inexact scan gives another prefix.
	if text, hasTerm := strings.CutPrefix(r.Description, fmt.Sprintf(termPrefixFormat, term)); hasTerm {
		r.SignedTerm, r.Description = term, text
	}
}

// CheckSignedTerm fails if the signer of the last revision has ignored a move, and so may have proposed it to a ledger
// other than the sequencer.
func (r *Registry) CheckSignedTerm() *ir.Error {
	if r.GetTerm() == 0 {
		return nil
	}
	revision, err := DecodeRevision(r.revisions[len(r.revisions)-1])
	if err != nil {
		return ir.AsError(err, ir.CodeInvalidRevision)
	}
	if revision.SignedTerm != r.GetTerm() {
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d is signed for the sequencer's term %d, expected %d; "+
			"upgrade the operator's hopgate", revision.Number, revision.SignedTerm, r.GetTerm())
	}
	return nil
}

// GetSequencer returns the ledger that orders the next revision. It is the manifest's first until a move.
func (r *Registry) GetSequencer() *Ledger {
	if moved := r.records.Sequencer; moved != nil {
		return r.ledgers.get(moved.Ledger)
	}
	return &r.records.Ledgers[0]
}

// GetTerm returns the term of the last move, or 0.
func (r *Registry) GetTerm() Term {
	if moved := r.records.Sequencer; moved != nil {
		return moved.Term
	}
	return 0
}

// ListMoves returns the signed moves of the sequencer up to revision maxNumber. The holder of an omitted revision needs
// all, because only the move that omits it is sure to have a number and operators that the holder can check.
func (r *Registry) ListMoves(maxNumber uint64) (moves [][]byte) {
	for _, number := range r.moveNumbers {
		if number <= maxNumber {
			moves = append(moves, r.revisions[number-1])
		}
	}
	return moves
}

func (m *merger) checkMove(moved *Sequencer) error {
	term := cmp.Or(m.sequencer, &Sequencer{}).Term
	if moved != nil && (moved.Term <= term || m.findLedger(moved.Ledger) == nil) {
		return fmt.Errorf("sequencer has ledger %d and term %d, expected a known ledger and a term above %d",
			moved.Ledger, moved.Term, term)
	}
	return nil
}

// IsSupersededBy reports whether signed is a move of a later term that omits a revision of r. A replaced key
// cannot undo a final handover.
func (r *Registry) IsSupersededBy(signed []byte) bool {
	revision, header, _, err := splitSigned(r.network, signed, decodeSignedFields)
	if err != nil || revision.Sequencer == nil || revision.Sequencer.Term <= r.GetTerm() {
		return false
	}
	isConflicting := revision.Number <= r.Revision() ||
		revision.Number == r.Revision()+1 && revision.Previous != r.hashLastRevision()
	return isConflicting && r.isAuthenticMove(revision, header)
}

// Supersedes reports whether a move of r omits revisions of other, and none of those is a final handover.
func (r *Registry) Supersedes(other *Registry) bool {
	if r.GetTerm() <= other.GetTerm() {
		return false
	}
	for index := range min(len(r.revisions), len(other.revisions)) {
		if !bytes.Equal(r.revisions[index], other.revisions[index]) {
			return other.handovers.finalNumber <= uint64(index)
		}
	}
	return false
}

// IsNewerThan reports whether a holder of other must replace it with r.
func (r *Registry) IsNewerThan(other *Registry) bool {
	return r.Revision() > other.Revision() && r.GetTerm() >= other.GetTerm() || r.Supersedes(other)
}

// SignFence returns the transaction that installs the revisions of r after installedNumber on ledger, and fences it
// at term.
func (r *Registry) SignFence(
	ledger ir.LedgerID, term Term, installedNumber uint64, keyring ir.Keyring,
) (fence *ir.FenceTransaction, err error) {
	fence = &ir.FenceTransaction{Term: uint64(term), Revisions: r.revisions[min(installedNumber, r.Revision()):]}
	fence.Quorum, err = r.signAsOperators(r.hashFence(ledger, fence), keyring)
	return fence, err
}

// CheckFence fails unless the operators of r have signed fence for ledger. r must have the revisions of fence.
func (r *Registry) CheckFence(ledger ir.LedgerID, fence *ir.FenceTransaction) *ir.Error {
	if !r.records.Operators.isSignedBy(r.hashFence(ledger, fence), fence.Quorum) {
		return ir.Errorf(ir.CodeUnauthorized, "the fence of term %d lacks valid signatures of %d operators",
			fence.Term, r.records.Operators.Threshold)
	}
	return nil
}

func (r *Registry) hashFence(ledger ir.LedgerID, fence *ir.FenceTransaction) ir.Hash {
	fields := wire.AppendUint(wire.AppendUint(slices.Clone(r.network[:]), ledger), fence.Term)
	for _, signed := range fence.Revisions {
		fields = wire.AppendBytes(fields, signed)
	}
	return ir.HashForRole("fence", sha256.Sum256(fields))
}
