package sim

import (
	"crypto/sha256"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// keyCapacity holds the payload bytes that an application can still take. A call whose input starts with it
// stores the rest of that input, and an empty rest removes the limit.
const keyCapacity = "simulator/capacity"

var applicationNames = []string{inbox.Name, lending.Name, governance.Name}

// handlerRun is a call of OnMessage or OnOutcome that did not end in a deferral.
type handlerRun struct {
	key     messageKey
	outcome ir.Outcome
	// writtenKeys is set for OnMessage.
	writtenKeys []string
	// err is the result of OnOutcome.
	err error
}

// blockEffects is what one Apply did.
type blockEffects struct {
	executions, callbacks []handlerRun
	writtenKeys           []string
	deferralCount         uint64
	decisions             []ir.Decision
}

// observedApplication records what its handlers get, and defers them while it lacks capacity.
type observedApplication struct {
	app.Application
	simulation *simulation
}

// observedInbox has the marker methods of inbox.Application.
type observedInbox struct{ observedApplication }

func (observedInbox) AllowClientSends() {}
func (observedInbox) ProvideCursors()   {}

func (s *simulation) listApplications() []app.Application {
	return []app.Application{
		observedInbox{observedApplication{inbox.Application{}, s}},
		observedApplication{lending.Application{}, s}, observedApplication{governance.Application{}, s},
	}
}

// GetVersion observes the earlier versions too, which the recorded logs of earlier releases run.
func (a observedApplication) GetVersion() app.Version {
	version := app.GetVersion(a.Application)
	if version.Previous != nil {
		version.Previous = observedApplication{version.Previous, a.simulation}
	}
	return version
}

func (a observedApplication) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	if capacity, isCapacity := strings.CutPrefix(string(call.Input), keyCapacity); isCapacity {
		ctx.Set(keyCapacity, []byte(capacity))
		return nil, nil
	}
	return a.Application.OnCall(observedContext{ctx, &a.simulation.effects}, call)
}

func (a observedApplication) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	effects, key := &a.simulation.effects, a.newMessageKey(message)
	earlierKeyCount := len(effects.writtenKeys)
	result, err := a.Application.OnMessage(observedContext{ctx, effects}, message)
	outcome := ir.Outcome{Verdict: ir.VerdictExecuted, Result: result}
	if err = a.takeCapacity(ctx, message, err); err != nil {
		outcome = ir.Outcome{Verdict: ir.VerdictApplicationError, Result: []byte(err.Error())}
	}
	if !app.IsDeferral(err) {
		run := handlerRun{key: key, outcome: outcome, writtenKeys: effects.writtenKeys[earlierKeyCount:]}
		effects.executions = append(effects.executions, run)
	}
	return result, err
}

func (a observedApplication) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	effects, key := &a.simulation.effects, a.newMessageKey(message)
	err := a.takeCapacity(ctx, message, a.Application.OnOutcome(observedContext{ctx, effects}, message, outcome))
	if !app.IsDeferral(err) {
		effects.callbacks = append(effects.callbacks, handlerRun{key: key, outcome: outcome, err: err})
	}
	return err
}

// takeCapacity returns handlerErr, or a deferral if message does not fit. It follows the handler, so that the
// gateway has writes and sends to roll back.
func (a observedApplication) takeCapacity(ctx app.Context, message app.Message, handlerErr error) error {
	capacity, isLimited := app.Load[int](ctx, keyCapacity)
	if isLimited && capacity < len(message.Payload) {
		a.simulation.effects.deferralCount++
		return app.Deferf("the application has room for %d bytes", capacity)
	}
	if isLimited {
		app.Store(ctx, keyCapacity, capacity-len(message.Payload))
	}
	return handlerErr
}

func (a observedApplication) newMessageKey(message app.Message) messageKey {
	ends, err := a.simulation.Registry.ResolveLedgers([]string{message.ID.Source, message.ID.Destination})
	if err != nil {
		panic(err)
	}
	stream := ir.Stream{Source: ends[0], Destination: ends[1], Application: message.ID.Application}
	return messageKey{
		id: ir.MessageID{Stream: stream, Sequence: message.ID.Sequence}, sender: message.Sender,
		channel: message.Channel, deadline: ir.Time(message.Deadline.UnixMilli()),
		payload: event.NewFingerprint(sha256.Sum256(message.Payload)),
	}
}

// observedContext records the keys that a handler writes.
type observedContext struct {
	app.Context
	effects *blockEffects
}

func (c observedContext) Set(key string, value []byte) {
	c.effects.writtenKeys = append(c.effects.writtenKeys, key)
	c.Context.Set(key, value)
}

func newCapacityCall(application, capacity string) operation {
	return operation{Operation: &ir.Call{Application: application, Input: []byte(keyCapacity + capacity)}}
}

// fillApplication leaves an application no room, or room for small payloads only, which could overtake larger ones.
func (s *simulation) fillApplication() bool {
	_, l := s.drawFlow()
	application := drawElement(s, inbox.Name, drawElement(s, applicationNames...))
	s.logger.Info("application is full", "ledger", l.name, "application", application)
	s.submitOperations(s.getAdministrator(l), newCapacityCall(application, strconv.Itoa(drawElement(s, 0, 100, 400))))
	s.World.After(s.drawDuration(maxFaultDuration), func() {
		s.submitOperations(s.getAdministrator(l), newCapacityCall(application, ""))
	})
	return true
}
