package api

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestQuotasApplyPerClientAndKind(t *testing.T) {
	const unary, stream = hopgatev1connect.LedgerServiceQueryProcedure, hopgatev1connect.LedgerServiceFollowLogProcedure
	l := newLimiter(Limits{Requests: 1, Streams: 1})
	acquire := func(name, procedure string, isExpected bool) func() {
		t.Helper()
		release, err := l.getQuota(keys.Identity{Name: name}).acquire(procedures[procedure].isStream)
		if (err == nil) != isExpected || err != nil && err.Code != ir.CodeOverloaded {
			t.Fatalf("%s of client %s has the error %v", procedure, name, err)
		}
		return release
	}
	release := acquire("a", unary, true)
	acquire("a", unary, false)
	acquire("b", unary, true)
	acquire("a", stream, true)
	acquire("a", stream, false)
	release()
	acquire("a", unary, true)
}

func TestRateLimitRefusesABurst(t *testing.T) {
	limited, refusalCount := newLimiter(Limits{RequestsPerSecond: 2}).getQuota(keys.Identity{Name: "a"}), 0
	for index := range 100 {
		if err := limited.checkRate(); err != nil && (index < 2 || err.Code != ir.CodeRateLimited) {
			t.Fatalf("request %d has the error %v", index, err)
		} else if err != nil {
			refusalCount++
		}
	}
	if refusalCount == 0 {
		t.Error("100 requests at once pass a limit of 2 per second")
	}
}
