package apphost

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// RunCall runs OnCall of application for client, and returns its output and the messages that it sent.
func (h *Host) RunCall(
	application *Application, client *registry.Client, input []byte,
) ([]byte, []ir.MessageID, error) {
	handler := func(ctx app.Context) ([]byte, error) {
		return application.handlers.OnCall(ctx, app.Call{
			Sender: client.Name, Administrator: client.Administrator, Input: input, RulesVersion: h.block.Ledger.RulesVersion,
		})
	}
	return h.runHandler(application, client.Name, ir.MaxCallOutputSize, handler)
}

// RunMessage runs OnMessage for the verified message in packet. It has no outcome if the application defers it.
func (h *Host) RunMessage(packet *ir.Packet, header *ir.Header) (_ ir.Outcome, isDeferred bool) {
	application := h.applications[header.ID.Application]
	queueSize := application.queue.Size()
	result, _, err := h.runHandler(application, "", ir.MaxResultSize, func(ctx app.Context) ([]byte, error) {
		if version := header.GetApplicationVersion(); version > application.state.Version {
			return nil, app.Deferf("the message is from version %d of the application, and %s still runs version %d",
				version, h.block.Ledger.Name, application.state.Version)
		}
		if err := h.checkQueueShare(application, packet, header); err != nil {
			return nil, err
		}
		h.handler.payload = packet.Payload
		return application.handlers.OnMessage(ctx, h.newMessage(application, header, packet.Payload))
	})
	h.chargeQueueShare(application, header, queueSize)
	outcome := ir.Outcome{Verdict: ir.VerdictExecuted, Result: result}
	if err != nil {
		if h.acceptDeferral(application, err) {
			return ir.Outcome{}, true
		}
		text := ir.TruncateText(err.Error(), ir.MaxResultSize)
		outcome = ir.Outcome{Verdict: ir.VerdictApplicationError, Result: []byte(text)}
	}
	return outcome, false
}

// RunOutcome runs OnOutcome for a settled message of owner, now or once the application no longer defers it.
func (h *Host) RunOutcome(owner string, header *ir.Header, outcome ir.Outcome, payload []byte) {
	h.runCallback(&callback{owner: owner, header: *header, outcome: outcome, payload: payload})
}

// HasCursors reports whether the active version is an app.CursorProvider.
func (a *Application) HasCursors() bool {
	_, hasCursors := a.handlers.(app.CursorProvider)
	return hasCursors
}
