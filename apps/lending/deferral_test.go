package lending_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/ir"
)

// refusedCallbacks is lending whose callbacks have their sends refused with code until the time *end.
type refusedCallbacks struct {
	lending.Application
	code ir.Code
	end  *time.Time
}

func (a refusedCallbacks) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	if ctx.Time().Before(*a.end) {
		ctx = refusingContext{Context: ctx, code: a.code}
	}
	return a.Application.OnOutcome(ctx, message, outcome)
}

type refusingContext struct {
	app.Context
	code ir.Code
}

func (c refusingContext) Send(app.Send) (app.MessageID, error) {
	return app.MessageID{}, ir.Errorf(c.code, "refused by the test")
}

func TestExpiredReleaseIsRepeatedOnceItCanBeSent(t *testing.T) {
	for _, code := range []ir.Code{ir.CodeBacklogFull, ir.CodeNoPath} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			var end time.Time
			f := fixture{apptest.New(t, apptest.Options{Clients: accounts}, refusedCallbacks{code: code, end: &end}), t}
			f.call("alpha", apptest.Administrator, lending.Request{Method: "mint", Account: "alice", Amount: 150})
			f.call("hub", apptest.Administrator, lending.Request{Method: "fund", Amount: 100})
			f.setPrice("hub", "alpha", lending.PriceScale)
			loan := decodePosition(t, f.call("alpha", "alice", newBorrow("hub", 150, 100))).Loan
			f.Settle()
			f.GetLedger("alpha").Stop()
			release := f.call("hub", "alice", lending.Request{Method: "repay", Loan: loan}).Sent[0]
			f.GetLedger("hub").Stop()
			f.Advance(25 * time.Hour)
			end = f.Now().Add(10 * time.Minute)
			f.RestoreAll()
			f.Settle()
			expectEqual(t, "the first release", f.GetStatus(release).Verdict, ir.VerdictExpired)
			expectEqual(t, "the position", f.checkSettledLoan(loan), lending.PositionReleased)
		})
	}
}
