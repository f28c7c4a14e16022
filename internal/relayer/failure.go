package relayer

import (
	"time"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
)

// failureLifetime is how long an error is reported without a repeat. It exceeds every retry delay.
const failureLifetime = 10 * time.Second

// failure is a link's latest error since its receiver last advanced. It only serves reports.
type failure struct {
	err             *ir.Error
	isRefusal       bool
	firstAt, lastAt time.Duration
}

func (f *failure) isCurrent(now time.Duration) bool {
	return f.err != nil && now-f.lastAt < failureLifetime
}

func (f *failure) recordError(err *ir.Error, isRefusal bool, now time.Duration) {
	if !f.isCurrent(now) {
		f.firstAt = now
	}
	f.err, f.isRefusal, f.lastAt = err, isRefusal, now
}

func (r *relayer) listFailures() (failures []probe.LinkFailure) {
	now := r.host.Env.Elapsed()
	for _, served := range r.senders {
		for _, l := range served.links {
			if last := l.lastFailure; last.isCurrent(now) && l.first < l.next {
				failures = append(failures, probe.LinkFailure{
					Link: l.id, IsRefusal: last.isRefusal, Error: last.err, Age: now - last.firstAt,
				})
			}
		}
	}
	return failures
}
