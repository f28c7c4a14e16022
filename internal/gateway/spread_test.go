package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// setSpreadTolerance changes alpha's tolerance. From 500 ms on, its preferred path to gamma is over bypass.
func (f *fixture) setSpreadTolerance(tolerance ir.Duration) {
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.SpreadTolerance = tolerance })
}

func TestSpreadToleranceMovesAStreamWithoutRetries(t *testing.T) {
	forEachOrdering(t, func(f *fixture, send *ir.Send) {
		send.Destination = gamma
		for _, tolerance := range []ir.Duration{499, 500, 0} {
			f.setSpreadTolerance(tolerance)
			f.runLoad(3*ir.Second, 5, send)
			bypassed := f.getBypassedCount()
			f.runLoad(ir.Second, 5, send)
			expectEqual(f.t, "the use of the bypass", f.getBypassedCount() > bypassed, tolerance == 500)
		}
		report := f.Finish(ir.Minute)
		expectEqual(f.t, "the execution count", report.Executed, report.Saved)
		expectEqual(f.t, "the retry count", report.Retries, 0)
	})
}

func TestSpreadStreamReturnsFromAFasterAlternatePath(t *testing.T) {
	forEachOrdering(t, func(f *fixture, send *ir.Send) {
		send.Destination = gamma
		f.setSpreadTolerance(500)
		f.GetLedger("bypass").IsDown = true
		f.runLoad(12*ir.Second, 5, send)
		expectEqual(f.t, "execution without the bypass", f.GetLedger("gamma").GetOverview(f.Now).Totals.Executed > 0, true)
		f.GetLedger("bypass").IsDown = false
		f.runLoad(12*ir.Second, 5, send)
		forwarded := f.hub.GetOverview(f.Now).Totals.Forwarded
		f.runLoad(2*ir.Second, 5, send)
		report := f.Finish(ir.Minute)
		expectEqual(f.t, "the execution count", report.Executed, report.Saved)
		expectEqual(f.t, "the hub's forwards after the bypass's return", f.hub.GetOverview(f.Now).Totals.Forwarded, forwarded)
	})
}
