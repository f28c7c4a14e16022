package gateway

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

// tryDecision decides a verified, undecided message, or returns either why it waits or why the attempt is dropped.
func (r *receiver) tryDecision(stream *inStream, packet *ir.Packet, header *ir.Header) (waitReason, *ir.Error) {
	if isOrderedV1(header) {
		return r.receiveOrderedV1(stream, packet, header)
	}
	failure := r.findFailure(packet, header)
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
		return r.tryExecution(stream, packet, header)
	}
	r.decide(stream, packet, header, ir.Outcome{Verdict: failure})
	return 0, nil
}

// tryExecution is tryDecision for a message that no rule fails or holds back.
func (r *receiver) tryExecution(stream *inStream, packet *ir.Packet, header *ir.Header) (waitReason, *ir.Error) {
	if err := r.inStreams.checkResultQuota(stream, header); err != nil {
		return 0, err
	}
	if r.work.class == workExecution && r.work.isSpent() { // a loop over waiting messages checks its own budget
		return waitBudget, nil
	}
	application := r.applications[header.ID.Application]
	result, _, err := r.host.runHandler(application, "", ir.MaxResultSize, func(ctx app.Context) ([]byte, error) {
		if version := header.GetApplicationVersion(); version > application.state.Version {
			return nil, app.Deferf("the message is from version %d of the application, and %s still runs version %d",
				version, r.ledger.Name, application.state.Version)
		}
		r.host.handler.payload = packet.Payload
		result, err := application.handlers.OnMessage(ctx, r.newMessage(application, header, packet.Payload))
		if err == nil && !r.hasRulesV1() {
			size := uint64(len(r.host.handler.appendedBytes))
			err = application.chargeQueue(size, func() string { return r.getInboundOwner(header) })
		}
		return result, err
	})
	outcome := ir.Outcome{Verdict: ir.VerdictExecuted, Result: result}
	if err != nil {
		if r.acceptDeferral(application, err) {
			return waitApplication, nil
		}
		text := ir.TruncateText(err.Error(), ir.MaxResultSize)
		outcome = ir.Outcome{Verdict: ir.VerdictApplicationError, Result: []byte(text)}
	}
	r.decide(stream, packet, header, outcome)
	return 0, nil
}
