package app

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// transientCodes are the refusals of Send that end without a change to the message or to its paths.
var transientCodes = []ir.Code{ir.CodeBacklogFull, ir.CodeRateLimited, ir.CodePaused, ir.CodeOverloaded}

type deferralError struct{ reason string }

func (e *deferralError) Error() string { return e.reason }

// Deferf returns the error with which OnMessage or OnOutcome answers "not now". The handler is rolled
// back and runs again later. A deferred message has no outcome yet: it can still expire or be
// cancelled, and its ordered channel waits. The formatted reason is shown in its status.
func Deferf(format string, arguments ...any) error {
	return &deferralError{reason: fmt.Sprintf(format, arguments...)}
}

// IsDeferral reports whether returning err defers OnMessage or OnOutcome. That holds if err is or wraps
// a result of Deferf, or a transient refusal of Send: backlog_full, rate_limited, paused or overloaded.
func IsDeferral(err error) bool {
	return errors.As(err, new(*deferralError)) || slices.Contains(transientCodes, ir.GetCode(err))
}
