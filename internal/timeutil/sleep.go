// Package timeutil has the wall-clock waits of code that is not an actor.
package timeutil

import (
	"context"
	"time"
)

// Sleep waits for duration and returns true, or returns false as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
