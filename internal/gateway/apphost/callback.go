package apphost

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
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
	persist.CheckStored(err)
	outcome := ir.Outcome{Verdict: ir.ReadAnyVerdict(reader), Result: reader.Blob()}
	decoded := &callback{owner: owner, header: header, outcome: outcome, payload: reader.Rest()}
	persist.CheckStored(reader.Finish())
	return decoded
}

// runCallback calls OnOutcome of a settled message. It returns false if the application defers the
// call, which then waits in a queue of its own: the room that it waits for may be the backlog's.
func (h *Host) runCallback(call *callback) bool {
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
		h.block.Work.AddWork(block.KeyWork + len(record))
		queue, schedule := h.openCallbackQueue(application, call.owner)
		queue.Append(record)
		application.state.Deferrals.CallbackBytes.Add(call.owner, uint64(len(record)))
		schedule.addItem(h.block.Time)
		return false
	default:
		h.block.Totals.CallbackErrors++
		refusal := ir.Errorf(ir.CodeApplicationError, "outcome callback: %v", err)
		h.block.LogClientRefusal(ir.Refusal{Err: *refusal, ID: call.header.ID, Count: 1}, call.owner)
	}
	return true
}

// ownedCallbacks schedules the queue of one owner's deferred callbacks.
type ownedCallbacks struct {
	Owner string
	passSchedule
}

func (h *Host) getCallbackQueue(application *Application, owner string) statemachine.Queue {
	return h.block.Store.Queue("callbacks/" + application.name + "/" + owner)
}

// openCallbackQueue returns the queue for a deferred callback of owner, and its schedule.
func (h *Host) openCallbackQueue(application *Application, owner string) (statemachine.Queue, *passSchedule) {
	d := &application.state.Deferrals
	if !h.block.HasRulesV3() {
		return application.callbacks, &d.Callbacks
	}
	h.block.Work.AddWork(block.StepWork * len(d.OwnedCallbacks))
	index := slices.IndexFunc(d.OwnedCallbacks, func(owned *ownedCallbacks) bool { return owned.Owner == owner })
	if index < 0 {
		index, d.OwnedCallbacks = len(d.OwnedCallbacks), append(d.OwnedCallbacks, &ownedCallbacks{Owner: owner})
	}
	return h.getCallbackQueue(application, owner), &d.OwnedCallbacks[index].passSchedule
}

// RetryDeferredCallbacks runs the passes over deferred callbacks that are due.
func (h *Host) RetryDeferredCallbacks() {
	defer h.block.Work.SetClass(h.block.Work.SetClass(block.WorkCallbacks))
	for application := range h.rotateApplications() {
		d := &application.state.Deferrals
		h.runCallbackPass(application, application.callbacks, &d.Callbacks)
		// The owner whose pass is the oldest comes first, so all share the budget.
		slices.SortStableFunc(d.OwnedCallbacks, func(a, b *ownedCallbacks) int {
			return cmp.Compare(a.LastPassAt, b.LastPassAt)
		})
		for _, owned := range d.OwnedCallbacks {
			h.runCallbackPass(application, h.getCallbackQueue(application, owned.Owner), &owned.passSchedule)
		}
		d.OwnedCallbacks = slices.DeleteFunc(d.OwnedCallbacks, func(o *ownedCallbacks) bool { return o.Count == 0 })
	}
}

func (h *Host) runCallbackPass(application *Application, queue statemachine.Queue, schedule *passSchedule) {
	schedule.runPass(h.block.Time, &h.block.Work, func() bool {
		record := bytes.Clone(queue.Read(queue.First()))
		h.block.Work.AddWork(block.MessageWork + len(record))
		queue.Release(queue.First() + 1)
		schedule.Count--
		call := decodeCallback(record)
		application.state.Deferrals.CallbackBytes.Release(call.owner, uint64(len(record)))
		return h.runCallback(call)
	})
}

// CheckCallbackQuota refuses new messages of owner while its deferred callbacks exceed its share of the
// limit. That bounds them by the limit plus the backlog. Callbacks may still send, or none could finish.
func (h *Host) CheckCallbackQuota(application *Application, owner string) *ir.Error {
	quota, limit := &application.state.Deferrals.CallbackBytes, h.block.Limits.DeferredBytes
	// No callback is ever refused, so other owners can hold more than the whole limit. A sixteenth is guaranteed.
	if quota.Used.Get(owner) <= limit/16 || h.block.Work.GetClass() == block.WorkCallbacks ||
		quota.Allows(owner, 1, limit) {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull,
		"application %q has deferred %d bytes of outcome callbacks for %q, whose share of the limit is %d",
		application.name, quota.Used.Get(owner), owner, quota.GetShare(owner, limit))
}

// restrictCallback returns the context for the outcome callback of the message with sequence.
func (h *Host) restrictCallback(ctx app.Context, sequence uint64) app.Context {
	if sequence <= h.block.Ledger.Incarnation.GetOffset() {
		return repeatedCallbackContext{ctx}
	}
	return ctx
}

// repeatedCallbackContext is for a callback that a lost block may have run. Its writes were lost
// with that block and are needed again, but its messages may have executed.
type repeatedCallbackContext struct{ app.Context }

func (repeatedCallbackContext) Send(app.Send) (app.MessageID, error) {
	return app.MessageID{}, ir.Errorf(ir.CodeRolledBack,
		"the ledger was restored, and a lost block may have made this send")
}
