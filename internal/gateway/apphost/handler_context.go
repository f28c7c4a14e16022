package apphost

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// errPanicked has a fixed text, because a panic's value may differ between replicas.
var errPanicked = errors.New("the application panicked")

// ErrHandlerWork ends a handler that has reached its budget.
var ErrHandlerWork = fmt.Errorf("the handler read, wrote and sent more than %d bytes", block.MaxHandlerWork)

// GetApplication returns an application of the registry, all of which are linked.
func (h *Host) GetApplication(name string) (*Application, *ir.Error) {
	if err := h.block.CheckApplication(name); err != nil {
		return nil, err
	}
	return h.applications[name], nil
}

// handlerContext implements app.block.Context. It stages every effect until the handler has succeeded.
type handlerContext struct {
	host        *Host
	application *Application
	store       persist.OverlayStore
	// appended has the staged records, whose bytes are in appendedBytes.
	appended      [][]byte
	appendedBytes []byte
	releaseBefore uint64
	blockRequests []ir.Time
	// workLimit is the work of the block's current class at which the handler fails.
	workLimit int
	payload   []byte
}

// AddWork charges the handler, and ends it at its limit.
func (c *handlerContext) addWork(work int) {
	meter := &c.host.block.Work
	if meter.AddWork(work); meter.HasReached(c.workLimit) {
		panic(ErrHandlerWork)
	}
}

// resetHandlerContext returns an empty context in the memory of the last one. Handlers never nest.
func (h *Host) resetHandlerContext(application *Application) *handlerContext {
	h.handler = handlerContext{
		host: h, application: application, store: persist.OverlayStore{Base: &application.store},
		appended: h.handler.appended[:0], appendedBytes: h.handler.appendedBytes[:0],
		workLimit: h.block.Work.GetHandlerLimit(),
	}
	return &h.handler
}

// callApplicationCode turns a panic of code into an error, unless it is a storage fault.
func (h *Host) callApplicationCode(a *Application, code func() ([]byte, error)) (output []byte, err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			if fault, ok := recovered.(statemachine.Fault); ok {
				panic(fault)
			}
			if recovered == any(ErrHandlerWork) {
				output, err = nil, ErrHandlerWork
				return
			}
			if h.observePanic != nil {
				h.observePanic(a.name, recovered)
			}
			output, err = nil, errPanicked
		}
	}()
	// The error is copied here, because the methods of the application's error type may panic too.
	switch output, err = code(); {
	case err == nil:
		h.block.Work.AddWork(len(output))
		return bytes.Clone(output), nil
	case app.IsDeferral(err):
		return nil, app.Deferf("%s", err.Error())
	}
	return nil, errors.New(err.Error())
}

// runHandler runs handler as a transaction and returns its output and the messages that it sent.
// Those count against owner, or against the application if owner is empty.
func (h *Host) runHandler(
	application *Application, owner string, maxOutputSize int, handler func(app.Context) ([]byte, error),
) ([]byte, []ir.MessageID, error) {
	ctx := h.resetHandlerContext(application)
	h.sender.StartPlan(cmp.Or(owner, application.owner))
	output, err := h.callApplicationCode(application, func() ([]byte, error) { return handler(ctx) })
	if h.block.Work.HasReached(ctx.workLimit) { // the handler may have recovered the panic of AddWork
		return nil, nil, ErrHandlerWork
	}
	if err != nil {
		return nil, nil, err
	}
	if len(output) > maxOutputSize {
		return nil, nil, fmt.Errorf("the application returned %d bytes, the limit is %d", len(output), maxOutputSize)
	}
	for _, view := range application.queryViews {
		view.retainState(ctx)
	}
	if application.state.Migration != nil {
		h.mirrorWrites(application, &ctx.store)
	}
	if ctx.store.Writes.Len()+len(ctx.appended) > 0 || ctx.releaseBefore > 0 {
		application.state.Deferrals.noteChange()
	}
	ctx.store.Writes.Scan(func(key string, value []byte) bool {
		if len(value) == 0 {
			application.store.Delete([]byte(key))
		} else {
			application.store.Set([]byte(key), value)
		}
		h.block.Effects.Write(wire.AppendBytes(wire.AppendBytes(nil, key), value))
		return true
	})
	for _, record := range ctx.appended {
		h.block.Appender.AppendRecord(application.queue, record, ctx.payload)
		h.block.Effects.Write(record)
	}
	if ctx.releaseBefore > 0 {
		application.queue.Release(ctx.releaseBefore)
	}
	h.storeBlockRequests(ctx.blockRequests)
	return output, h.sender.CommitPlan(), nil
}

func (h *Host) nameMessage(id ir.MessageID) app.MessageID {
	return app.MessageID{
		Source:      h.block.Registry.GetLedgerName(id.Source),
		Destination: h.block.Registry.GetLedgerName(id.Destination),
		Application: id.Application,
		Sequence:    id.Sequence,
	}
}

// newMessage copies payload, whose bytes the gateway still has to store and hash. Only the built-in inbox is known
// not to change them.
func (h *Host) newMessage(receiver *Application, header *ir.Header, payload []byte) app.Message {
	if _, isInbox := receiver.handlers.(inbox.Application); !isInbox {
		payload = bytes.Clone(payload)
	}
	return app.Message{
		ID: h.nameMessage(header.ID), Sender: header.Sender, Channel: header.Channel,
		Ordered:  header.ChannelSequence > 0,
		Deadline: header.Deadline.Std().UTC(), Payload: payload, Version: header.GetApplicationVersion(),
	}
}

func (c *handlerContext) Ledger() string  { return c.host.block.Ledger.Name }
func (c *handlerContext) Time() time.Time { return c.host.block.Time.Std().UTC() }

func (c *handlerContext) GetIncarnation() ir.Incarnation { return c.host.block.Ledger.Incarnation }

func (c *handlerContext) Ledgers() []string { return listLedgerNames(c.host.block.Registry) }

func listLedgerNames(current *registry.Registry) []string {
	ledgers := current.Records().Ledgers
	names := make([]string, 0, len(ledgers))
	for index := range ledgers {
		if ledgers[index].Phase == registry.PhaseActive {
			names = append(names, ledgers[index].Name)
		}
	}
	return names
}

func (c *handlerContext) Get(key string) []byte {
	value := c.store.Get([]byte(key))
	c.addWork(block.KeyWork + len(key) + len(value))
	return bytes.Clone(value)
}

func (c *handlerContext) Set(key string, value []byte) {
	c.addWork(block.KeyWork + len(key) + len(value))
	c.store.Set([]byte(key), value)
}

func (c *handlerContext) Delete(key string) {
	c.addWork(block.KeyWork + len(key))
	c.store.Delete([]byte(key))
}

// getScanStart returns the lowest key that app.View.Scan can visit.
func getScanStart(prefix, after string) []byte {
	if after == "" {
		return []byte(prefix)
	}
	return []byte(max(prefix, after+"\x00"))
}

func (c *handlerContext) Scan(prefix, after string, visit func(key string, value []byte) bool) {
	c.addWork(block.MessageWork)
	c.store.Scan(getScanStart(prefix, after), nil, func(key, value []byte) bool {
		c.addWork(block.KeyWork/4 + len(key) + len(value))
		return bytes.HasPrefix(key, []byte(prefix)) && visit(string(key), value)
	})
}

func (c *handlerContext) Queue() app.QueueReader { return (*stagedQueue)(c) }

func (c *handlerContext) Append(record []byte) uint64 {
	if len(record) == 0 {
		panic("a queue record must not be empty")
	}
	c.addWork(block.KeyWork + len(record))
	c.appendedBytes = append(c.appendedBytes, record...)
	c.appended = append(c.appended, c.appendedBytes[len(c.appendedBytes)-len(record):])
	return c.Queue().Next() - 1
}

func (c *handlerContext) Release(before uint64) {
	c.releaseBefore = max(c.releaseBefore, min(before, c.Queue().Next()))
}

func (c *handlerContext) Send(send app.Send) (app.MessageID, error) {
	current, policy := c.host.block.Registry, &send.Policy
	ledgers, err := current.ResolveLedgers(append([]string{send.Destination}, policy.ExcludedLedgers...))
	if err != nil {
		return app.MessageID{}, err
	}
	for _, name := range append([]string{send.Channel}, policy.Protocols...) {
		if len(name) > ir.MaxNameSize || !utf8.ValidString(name) {
			return app.MessageID{}, ir.Errorf(ir.CodeInvalidArgument, "channel and protocol names are UTF-8 of at most %d bytes", ir.MaxNameSize)
		}
	}
	if max(len(policy.Protocols), len(policy.ExcludedLedgers)) > ir.MaxPolicyListLength {
		return app.MessageID{}, ir.Errorf(ir.CodeTooLarge, "a policy's lists have at most %d elements", ir.MaxPolicyListLength)
	}
	id, refusal := c.host.sender.PlanSend(ir.Send{
		Destination: ledgers[0],
		Application: c.application.name,
		Channel:     send.Channel,
		Ordered:     send.Ordered,
		Timeout:     ir.Duration((send.Timeout + time.Millisecond - 1).Milliseconds()),
		Payload:     bytes.Clone(send.Payload),
		Policy: ir.Policy{
			Protocols:       slices.Clone(policy.Protocols),
			MinThreshold:    policy.MinThreshold,
			MaxHops:         policy.MaxHops,
			ExcludedLedgers: ledgers[1:],
		},
	}, sha256.Sum256(send.Payload))
	c.addWork(block.KeyWork) // PlanSend has added the rest
	if refusal != nil {
		return app.MessageID{}, refusal
	}
	return c.host.nameMessage(id), nil
}

// stagedQueue is the application's queue with the handler's own changes.
type stagedQueue handlerContext

func (q *stagedQueue) First() uint64 { return max(q.application.queue.First(), q.releaseBefore) }
func (q *stagedQueue) Next() uint64  { return q.application.queue.Next() + uint64(len(q.appended)) }
func (q *stagedQueue) Size() uint64  { return q.application.queue.Size() }

func (q *stagedQueue) Read(index uint64) []byte {
	var record []byte
	switch stored := q.application.queue; {
	case index < q.First() || index >= q.Next():
	case index >= stored.Next():
		record = q.appended[index-stored.Next()]
	default:
		record = stored.Read(index)
	}
	(*handlerContext)(q).addWork(block.KeyWork + len(record))
	return bytes.Clone(record)
}
