package destination

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// tryDecision decides a verified, undecided message, or returns either why it waits or why the attempt is dropped.
func (d *Destination) tryDecision(stream *inStream, packet *ir.Packet, header *ir.Header) (waitReason, *ir.Error) {
	if streamrules.IsOrderedV1(header) {
		return d.receiveOrderedV1(stream, packet, header)
	}
	failure := d.findFailure(packet, header)
	switch predecessor := stream.getPredecessorState(header, &packet.Attempt); {
	case predecessor == predecessorFailed:
		failure = ir.VerdictChannelClosed
	case failure != 0:
	case predecessor == predecessorUndecided:
		return waitPredecessor, nil
	case predecessor == predecessorUnconfirmed:
		return 0, ir.Errorf(ir.CodeSequenceGap,
			"the digest of the predecessor with sequence %d is not retained; the source will resend the message",
			header.Extension.Predecessor)
	default:
		return d.tryExecution(stream, packet, header)
	}
	d.decide(stream, packet, header, ir.Outcome{Verdict: failure})
	return 0, nil
}

// tryExecution is tryDecision for a message that no rule fails or holds back.
func (d *Destination) tryExecution(stream *inStream, packet *ir.Packet, header *ir.Header) (waitReason, *ir.Error) {
	if err := d.checkResultQuota(stream, header); err != nil {
		return 0, err
	}
	if d.block.Work.GetClass() == block.WorkExecution && d.block.Work.IsSpent() { // a loop over waiting messages checks its own budget
		return waitBudget, nil
	}
	outcome, isDeferred := d.host.RunMessage(packet, header)
	if isDeferred {
		return waitApplication, nil
	}
	d.decide(stream, packet, header, outcome)
	return 0, nil
}
