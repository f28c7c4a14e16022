package gateway_test

import (
	"reflect"
	"testing"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/ir"
)

func TestResendsReachTheLimitsOfTheirSource(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	f.alpha.Send(200, newSend(beta))
	limits := f.alpha.GetLimits()
	*limits = congestion.Table{} // Only the resends follow.
	f.RunUntil(5*ir.Minute, "the limits have a record", func() bool {
		var empty congestion.Table
		empty.Advance(f.Now)
		limits.Advance(f.Now)
		return !reflect.DeepEqual(*limits, empty)
	})
	if f.alpha.GetOverview(f.Now).Totals.Retried == 0 {
		t.Error("the limits have a record before the first resend")
	}
}
