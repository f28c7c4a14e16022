package registry

import (
	"encoding/base64"
	"slices"
	"strings"
)

// A move of the sequencer can omit a handover that only the sequencer has, and is then signed by the replaced operators.
// So a handover is provisional: until a later revision confirms it, a move by those operators still stops a ledger that
// has it. They can sign nothing else. The operator confirms it once a second ledger has it, because every move reads
// that ledger or the first.

// The ends of the descriptions of those two revisions. A handover with another description is final at once.
const (
	ProvisionalHandoverText  = "rotate the operator keys, pending confirmation"
	HandoverConfirmationText = "confirm the operator keys"
)

// previousHandoverInfix precedes the signed handover that a move directly follows, in base64, in the move's description.
// The old sequencer may have another revision of that number, and could not verify the move without it.
const previousHandoverInfix = "; follows "

// handoverState is what the handovers and confirmations of a registry leave.
type handoverState struct {
	// provisionalNumbers are the numbers of the handovers that await a confirmation, in ascending order.
	provisionalNumbers []uint64
	// finalNumber is the number of the last other handover, or 0.
	finalNumber uint64
}

func (s handoverState) applyRevision(revision *Revision) handoverState {
	switch {
	case revision.Operators != nil && strings.HasSuffix(revision.Description, ProvisionalHandoverText):
		s.provisionalNumbers = append(slices.Clip(s.provisionalNumbers), revision.Number)
	case revision.Operators != nil:
		return handoverState{finalNumber: revision.Number}
	case len(s.provisionalNumbers) > 0 && strings.HasSuffix(revision.Description, HandoverConfirmationText):
		return handoverState{finalNumber: slices.Max(s.provisionalNumbers)}
	}
	return s
}

// HasProvisionalHandover reports whether replaced operators can still omit their handover with a move.
func (r *Registry) HasProvisionalHandover() bool { return len(r.handovers.provisionalNumbers) > 0 }

// isSignedByMovers reports whether the current operators, or those of a provisional handover, have signed header.
func (r *Registry) isSignedByMovers(header *revisionHeader) bool {
	movers := []*Epoch{r.Genesis().records.Operators}
	if number := r.handovers.finalNumber; number > 0 {
		movers[0] = r.getHeader(number).operators
	}
	for _, number := range r.handovers.provisionalNumbers {
		movers = append(movers, r.getHeader(number).operators)
	}
	return header.isRootSigned() &&
		slices.ContainsFunc(movers, func(operators *Epoch) bool { return header.checkSignatures(operators) == nil })
}

// isAuthenticMove is isSignedByMovers for a move, but also follows the handover in its description.
func (r *Registry) isAuthenticMove(move *Revision, header *revisionHeader) bool {
	if r.isSignedByMovers(header) {
		return true
	}
	_, handover, _, err := splitSigned(r.network, move.previousHandover, decodeSignedFields)
	return err == nil && handover.operators != nil && r.isSignedByMovers(handover) &&
		header.isRootSigned() && header.checkSignatures(handover.operators) == nil
}

// formatPreviousHandover returns the end of the description of a move that follows r.
func (r *Registry) formatPreviousHandover() string {
	if r.getHeader(r.Revision()).operators == nil {
		return ""
	}
	return previousHandoverInfix + base64.StdEncoding.EncodeToString(r.revisions[r.Revision()-1])
}

// cutPreviousHandover moves the end of a move's description into previousHandover.
func (r *Revision) cutPreviousHandover() {
	text, encoded, _ := strings.Cut(r.Description, previousHandoverInfix)
	if signed, err := base64.StdEncoding.DecodeString(encoded); err == nil {
		r.Description, r.previousHandover = text, signed
	}
}
