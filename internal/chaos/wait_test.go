package chaos

import (
	"context"
	"errors"
	"testing"

	"github.com/fallowmere/hopgate/internal/virtualtime"
	"github.com/fallowmere/hopgate/ir"
)

var errUnavailable = ir.Errorf(ir.CodeUnavailable, "ledger b does not answer")

// runAttack repeats an attack after context.DeadlineExceeded.
func TestDeadlineInsideAReadIsReportedAsADeadline(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), logTimeout)
		defer cancel()
		err := waitUntil(ctx, "b logs a refusal", func() (bool, error) {
			<-ctx.Done()
			return false, errUnavailable
		})
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, errUnavailable) {
			t.Errorf("the error is %v, expected the deadline and the error of the last read", err)
		}
	})
}

func TestWaitOutlastsAnUnavailableLedgerButNoViolation(t *testing.T) {
	for _, expected := range []error{nil, ErrViolation} {
		virtualtime.Run(t, func(t *testing.T) {
			results := []error{errUnavailable, errUnavailable, expected}
			err := waitUntil(t.Context(), "b answers", func() (_ bool, err error) {
				err, results = results[0], results[1:]
				return true, err
			})
			if !errors.Is(err, expected) {
				t.Errorf("the error is %v, expected %v", err, expected)
			}
		})
	}
}
