// Package apphost runs a ledger's applications: each handler as a transaction, deferred callbacks, migrations and
// queries. It owns their state, and sends their messages through a Sender.
package apphost

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/ir"
)

// State is the saved state of a Host. The names of its fields, and of theirs, are a disk format.
type State struct {
	Applications map[string]*applicationState
	// RequestedBlockAt is the earliest time under persist.PrefixBlockRequest, or 0.
	RequestedBlockAt ir.Time `json:",omitzero"`
}

// Sender saves the messages of one handler at a time, all of them or none.
type Sender interface {
	// StartPlan discards any planned sends. The next ones count against owner.
	StartPlan(owner string)
	// PlanSend refuses send, or returns the ID that CommitPlan gives it. It charges the block's work.
	PlanSend(send ir.Send, payloadHash ir.Hash) (ir.MessageID, *ir.Error)
	// CommitPlan saves the planned messages and returns their IDs.
	CommitPlan() []ir.MessageID
}

// Host runs a ledger's applications.
type Host struct {
	block        *block.Context
	state        *State
	sender       Sender
	applications map[string]*Application
	// observePanic, unless nil, is called with the value of an application's panic, on the panicking stack.
	observePanic func(application string, value any)
	handler      handlerContext
}

// Open returns the Host of applications. It needs SetSender and AttachApplications before any handler runs.
func Open(
	context *block.Context, tracker *restore.Tracker, state *State, applications []app.Application,
	observePanic func(application string, value any),
) (*Host, error) {
	h := &Host{block: context, state: state, applications: map[string]*Application{}, observePanic: observePanic}
	for _, handlers := range applications {
		linked, err := newApplication(handlers, context.Store)
		if err != nil {
			return nil, err
		}
		if _, hasCursors := handlers.(app.CursorProvider); hasCursors {
			linked.queue = tracker.AddCursorOffset(linked.queue)
		}
		h.applications[linked.name] = linked
	}
	return h, nil
}

// SetSender gives the handlers' sends to sender.
func (h *Host) SetSender(sender Sender) { h.sender = sender }

// Find returns the linked application with name, or nil.
func (h *Host) Find(name string) *Application { return h.applications[name] }

// GetVersion returns the active version.
func (a *Application) GetVersion() uint32 { return a.state.Version }

// AllowsClientSends reports whether clients may send on the application's streams.
func (a *Application) AllowsClientSends() bool {
	_, isSendable := a.handlers.(app.ClientSendable)
	return isSendable
}

// AllowsCallerCancel is app.AllowsCallerCancel for the active version.
func (a *Application) AllowsCallerCancel() bool { return app.AllowsCallerCancel(a.handlers) }
