package apptest

import (
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
)

// handlerRun is one replica's run of a handler.
type handlerRun struct {
	// subject names the handler, its ledger and its input.
	subject string
	// effects describes what the run did, in a form that is the same on replicas that agree.
	effects []string
	// panicText has the value and the stack of a panic, which the gateway discards.
	panicText string
	// outcomeErr is the error of a failed OnOutcome.
	outcomeErr error
}

// runChecker compares the two replicas' runs. The second replica applies each block right after the first.
type runChecker struct {
	t                   testing.TB
	allowsOutcomeErrors bool
	// unmatched holds the first replica's runs that the second has not repeated yet.
	unmatched []handlerRun
}

func (c *runChecker) recordRun(run handlerRun) {
	c.unmatched = append(c.unmatched, run)
	if run.panicText != "" {
		c.t.Logf("apptest: %s panicked and was rolled back: %s", run.subject, run.panicText)
	}
	if run.outcomeErr != nil && !c.allowsOutcomeErrors {
		c.t.Errorf("apptest: %s failed, and a ledger never repeats it: %v", run.subject, run.outcomeErr)
	}
}

func (c *runChecker) compareRun(second handlerRun) {
	if len(c.unmatched) == 0 {
		c.t.Fatalf("apptest: only the second replica ran %s", second.subject)
	}
	first := c.unmatched[0]
	c.unmatched = c.unmatched[1:]
	// Each list ends with the result, so lists of different lengths differ at a common index.
	for index := range min(len(first.effects), len(second.effects)) {
		if first.effects[index] != second.effects[index] {
			c.t.Fatalf("apptest: %s is nondeterministic:\n  replica 1: %.500s\n  replica 2: %.500s\n"+
				"A handler must not depend on the system clock, random numbers, map order, I/O or state outside its app.Context.",
				first.subject, first.effects[index], second.effects[index])
		}
	}
}

// tracedApplication reports each run of the handlers that write.
type tracedApplication struct {
	app.Application
	report func(handlerRun)
}

func traceApplication(application app.Application, report func(handlerRun)) app.Application {
	traced := tracedApplication{Application: application, report: report}
	if sendable, ok := application.(app.ClientSendable); ok {
		return struct {
			tracedApplication
			app.ClientSendable
		}{traced, sendable}
	}
	return traced
}

// AllowsCallerCancel implements app.CallerCancellable.
func (a tracedApplication) AllowsCallerCancel() bool { return app.AllowsCallerCancel(a.Application) }

// GetVersion implements app.Versioned.
func (a tracedApplication) GetVersion() app.Version {
	version := app.GetVersion(a.Application)
	if version.Previous != nil {
		version.Previous = traceApplication(version.Previous, a.report)
	}
	if version.Migrate != nil {
		version.Migrate = a.traceMigration(version.Migrate)
	}
	corrections := map[uint32]app.MigrateFunc{}
	for number, migrate := range version.CorrectedMigrations {
		corrections[number] = a.traceMigration(migrate)
	}
	version.CorrectedMigrations = corrections
	return version
}

func (a tracedApplication) traceMigration(migrate app.MigrateFunc) app.MigrateFunc {
	return func(key string, value []byte, set func(string, []byte)) error {
		return a.migrateKey(migrate, key, value, set)
	}
}

func (a tracedApplication) migrateKey(
	migrate app.MigrateFunc, key string, value []byte, set func(string, []byte),
) (err error) {
	run := handlerRun{subject: fmt.Sprintf("Migrate of %s for key %q", a.Name(), key)}
	defer func() {
		recovered := recover()
		if recovered != nil {
			run.panicText = fmt.Sprintf("%v\n%s", recovered, debug.Stack())
			defer panic(recovered)
		}
		run.effects = append(run.effects, fmt.Sprintf("returns %v", err))
		a.report(run)
	}()
	return migrate(key, value, func(newKey string, newValue []byte) {
		run.effects = append(run.effects, fmt.Sprintf("sets %q to %q", newKey, newValue))
		set(newKey, newValue)
	})
}

func (a tracedApplication) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	return a.runHandler(ctx, "OnCall", fmt.Sprintf("input %.200q", call.Input), func(ctx app.Context) ([]byte, error) {
		return a.Application.OnCall(ctx, call)
	})
}

func (a tracedApplication) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	return a.runHandler(ctx, "OnMessage", "message "+message.ID.String(), func(ctx app.Context) ([]byte, error) {
		return a.Application.OnMessage(ctx, message)
	})
}

const outcomeHandler = "OnOutcome"

func (a tracedApplication) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	_, err := a.runHandler(ctx, outcomeHandler, "message "+message.ID.String(), func(ctx app.Context) ([]byte, error) {
		return nil, a.Application.OnOutcome(ctx, message, outcome)
	})
	return err
}

func (a tracedApplication) runHandler(ctx app.Context, handlerName, input string, handler func(app.Context) ([]byte, error)) (output []byte, err error) {
	run := handlerRun{subject: fmt.Sprintf("%s of %s on %s for %s", handlerName, a.Name(), ctx.Ledger(), input)}
	traced := &tracedContext{Context: ctx, writes: map[string]string{}}
	defer func() {
		recovered := recover()
		switch {
		case recovered != nil:
			err = fmt.Errorf("panic: %v", recovered)
			run.effects, run.panicText = []string{"panics"}, fmt.Sprintf("%v\n%s", recovered, debug.Stack())
		case err != nil:
			run.effects = []string{fmt.Sprintf("fails with %q (deferral: %t)", err, app.IsDeferral(err))}
		default:
			run.effects = append(traced.listEffects(), fmt.Sprintf("returns %q", output))
		}
		if handlerName == outcomeHandler && !app.IsDeferral(err) {
			run.outcomeErr = err
		}
		a.report(run)
		if recovered != nil {
			panic(recovered)
		}
	}()
	return handler(traced)
}

// tracedContext records a handler's effects. The order of sends and appends matters; that of writes does not.
type tracedContext struct {
	app.Context
	ordered []string
	writes  map[string]string
}

func (c *tracedContext) listEffects() []string {
	effects := c.ordered
	for _, key := range slices.Sorted(maps.Keys(c.writes)) {
		effects = append(effects, fmt.Sprintf("sets %q to %q", key, c.writes[key]))
	}
	return append(effects, fmt.Sprintf("leaves the queue's first index at %d", c.Queue().First()))
}

func (c *tracedContext) Set(key string, value []byte) {
	c.writes[key] = string(value)
	c.Context.Set(key, value)
}

func (c *tracedContext) Delete(key string) {
	c.writes[key] = ""
	c.Context.Delete(key)
}

func (c *tracedContext) Append(record []byte) uint64 {
	c.ordered = append(c.ordered, fmt.Sprintf("appends %q", record))
	return c.Context.Append(record)
}

func (c *tracedContext) RequestBlock(deadline time.Time) {
	c.ordered = append(c.ordered, fmt.Sprintf("requests a block after %d", deadline.UnixMilli()))
	c.Context.RequestBlock(deadline)
}

func (c *tracedContext) Send(send app.Send) (app.MessageID, error) {
	c.ordered = append(c.ordered, fmt.Sprintf("sends %q to %s (channel %q, ordered %t, timeout %s, policy %v)",
		send.Payload, send.Destination, send.Channel, send.Ordered, send.Timeout, send.Policy))
	return c.Context.Send(send)
}
