package lending_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

// The challenge window of 25 hours exceeds the default timeout.
func TestExpiredReleaseIsRepeatedOverASlowPath(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const day = 24 * time.Hour
	f := fixture{apptest.New(t, apptest.Options{Clients: accounts, Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}, {name: b, replicas: 4, finality_delay_ms: 100}]
links: [{between: [a, b], protocol: optimistic, challenge_window_ms: 90000000}]`}, lending.Application{}), t}
	loan := f.openLoan("a", "b", 7*day)
	f.Advance(3 * day)
	f.GetLedger("a").Stop()
	release := f.call("b", "alice", lending.Request{Method: "repay", Loan: loan, TimeoutMS: 48 * 3_600_000}).Sent[0]
	f.Advance(3 * day)
	f.RestoreAll()
	f.Advance(7 * day)
	expectEqual(t, "the first release", f.GetStatus(release).Verdict, ir.VerdictExpired)
	expectEqual(t, "the position", f.checkSettledLoan(loan), lending.PositionReleased)
}
