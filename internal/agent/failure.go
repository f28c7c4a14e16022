package agent

import (
	"time"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
)

// failureLifetime is how long an error is reported without a repeat. It exceeds every retry delay.
const failureLifetime = 10 * time.Second

// Failure is the latest error of a step that has not succeeded since its first one. It only serves reports.
type Failure struct {
	err             *ir.Error
	isRefusal       bool
	firstAt, lastAt time.Duration
}

func (f *Failure) isCurrent(now time.Duration) bool {
	return f.err != nil && now-f.lastAt < failureLifetime
}

// RecordError records err, and reports whether its code differs from that of the current error.
func (f *Failure) RecordError(err *ir.Error, isRefusal bool, now time.Duration) (isNew bool) {
	isNew = !f.isCurrent(now) || f.err.Code != err.Code
	if !f.isCurrent(now) {
		f.firstAt = now
	}
	f.err, f.isRefusal, f.lastAt = err, isRefusal, now
	return isNew
}

// AppendReport appends the failure, as one of link, to reports if it is current.
func (f *Failure) AppendReport(reports []probe.LinkFailure, link ir.LinkID, now time.Duration) []probe.LinkFailure {
	if !f.isCurrent(now) {
		return reports
	}
	return append(reports, probe.LinkFailure{Link: link, IsRefusal: f.isRefusal, Error: f.err, Age: now - f.firstAt})
}
