package ledger

import "github.com/fallowmere/hopgate/ir"

// submission is a transaction with the callbacks of its submitter. An agent has a name, and a client has done.
type submission struct {
	transaction []byte
	agent       string
	done        func(response []byte, err *ir.Error)
	refuse      func(*ir.Error)
}

// heldTransactions has, in order, the submissions that a leader cannot admit for a moment: during its admissionscan.Scan or
// a handover. A refusal would make their submitters back off.
type heldTransactions struct {
	submissions []submission
	byteCount   int
}

func (p *proposer) isHolding() bool {
	return p.isActive && p.replica.scan.IsRunning() || p.handover.successor != nil
}

// offerTransaction admits, refuses or holds a submission.
func (p *proposer) offerTransaction(offered submission) {
	r, held := p.replica, &p.held
	size := len(offered.transaction) + pendingOverhead
	switch {
	case !p.isHolding() && len(held.submissions) == 0:
		if refusal := p.admitSubmission(offered); refusal != nil {
			offered.refuse(refusal)
		}
	case held.byteCount >= r.config.MaxUncommittedBytes:
		r.counters.OverloadRefusals++
		offered.refuse(ir.Errorf(ir.CodeOverloaded, "ledger %d holds %d bytes of transactions during a change of its leader; retry later",
			r.config.Ledger, held.byteCount))
	default:
		held.submissions, held.byteCount = append(held.submissions, offered), held.byteCount+size
	}
}

// admitHeldTransactions removes each submission only after its admission, so that a fault in it ends the submission too.
func (p *proposer) admitHeldTransactions() {
	for held := &p.held; len(held.submissions) > 0 && !p.isHolding(); {
		next := held.submissions[0]
		refusal := p.admitSubmission(next)
		held.submissions[0], held.submissions = submission{}, held.submissions[1:]
		if held.byteCount -= len(next.transaction) + pendingOverhead; refusal != nil {
			next.refuse(refusal)
		}
	}
}

// failClients ends the clients' submissions with err. An agent asks the next leader what it has admitted.
func (h *heldTransactions) failClients(err *ir.Error) {
	offered := h.submissions
	h.submissions = nil
	for _, held := range offered {
		if held.done == nil {
			h.submissions = append(h.submissions, held)
		} else {
			h.byteCount -= len(held.transaction) + pendingOverhead
			held.refuse(err)
		}
	}
}
