package node

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/time/rate"
)

// After its first loggedPanicCount panics, an application logs one per panicLogInterval. A handler that
// panics on every message would otherwise rotate everything else out of the log.
const (
	loggedPanicCount = 10
	panicLogInterval = 10 * time.Second
)

// newPanicLogger returns a gateway.Config.ObservePanic.
func newPanicLogger(logger *slog.Logger) func(application string, value any) {
	limiters := map[string]*rate.Sometimes{}
	return func(application string, value any) {
		if limiters[application] == nil {
			limiters[application] = &rate.Sometimes{First: loggedPanicCount, Interval: panicLogInterval}
		}
		limiters[application].Do(func() {
			logger.Error("an application panicked and was rolled back", "application", application,
				"panic", fmt.Sprintf("%.1000s", fmt.Sprint(value)), "stack", string(debug.Stack()))
		})
	}
}
