package gateway

import (
	"bytes"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// callback is the input of an OnOutcome handler.
type callback struct {
	// owner is charged for the handler's sends.
	owner   string
	header  ir.Header
	outcome ir.Outcome
	payload []byte
}

func (c *callback) encodeRecord() []byte {
	record := wire.AppendBytes(wire.AppendBytes(nil, c.owner), c.header.Append(nil))
	return append(c.outcome.Append(record), c.payload...)
}

func decodeCallback(record []byte) *callback {
	reader := wire.NewReader(record)
	owner := string(reader.Blob())
	header, err := ir.DecodeHeader(reader.Blob())
	checkStored(err)
	outcome := ir.Outcome{Verdict: ir.ReadAnyVerdict(reader), Result: reader.Blob()}
	decoded := &callback{owner: owner, header: header, outcome: outcome, payload: reader.Rest()}
	checkStored(reader.Finish())
	return decoded
}

// runCallback calls OnOutcome of a settled message. It returns false if the application defers the
// call, which then waits in a queue of its own: the room that it waits for may be the backlog's.
func (h *applicationHost) runCallback(call *callback) bool {
	application := h.applications[call.header.ID.Application]
	_, _, err := h.runHandler(application, call.owner, 0, func(ctx app.Context) ([]byte, error) {
		outcome := ir.Outcome{Verdict: call.outcome.Verdict, Result: bytes.Clone(call.outcome.Result)}
		return nil, application.handlers.OnOutcome(h.restrictCallback(ctx, call.header.ID.Sequence),
			h.newMessage(application, &call.header, call.payload), outcome)
	})
	switch {
	case err == nil:
	case h.acceptDeferral(application, err):
		record := call.encodeRecord()
		h.work.addWork(keyWork + len(record))
		application.callbacks.Append(record)
		application.state.Deferrals.CallbackBytes.Add(call.owner, uint64(len(record)))
		application.state.Deferrals.Callbacks.addItem(h.head.Time)
		return false
	default:
		h.head.Totals.CallbackErrors++
		refusal := ir.Errorf(ir.CodeApplicationError, "outcome callback: %v", err)
		h.refusals.logClientRefusal(ir.Refusal{Err: *refusal, ID: call.header.ID, Count: 1}, call.owner)
	}
	return true
}

func (h *applicationHost) retryDeferredCallbacks() {
	defer h.work.setClass(h.work.setClass(workCallbacks))
	for application := range h.rotateApplications() {
		queue, schedule := application.callbacks, &application.state.Deferrals.Callbacks
		schedule.runPass(h.head.Time, &h.work, func() bool {
			record := bytes.Clone(queue.Read(queue.First()))
			h.work.addWork(messageWork + len(record))
			queue.Release(queue.First() + 1)
			schedule.Count--
			call := decodeCallback(record)
			application.state.Deferrals.CallbackBytes.Release(call.owner, uint64(len(record)))
			return h.runCallback(call)
		})
	}
}
