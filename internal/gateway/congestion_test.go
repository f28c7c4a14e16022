package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// runWithHints puts hints into alpha's log twice a second for duration, as its leader does.
func (f *fixture) runWithHints(duration ir.Duration, hints ...ir.CongestionHint) {
	for end := f.Now.Add(duration); f.Now < end; f.Run(500) {
		f.alpha.Include((&ir.CongestionNotice{Hints: hints}).Encode(), nil)
	}
}

func TestSubmittedCongestionNoticeIsRefused(t *testing.T) {
	f := newFixture(t)
	notice := ir.CongestionNotice{Hints: []ir.CongestionHint{{Ledger: hub, Rate: 20}}}
	expectCode(t, f.alpha.Submit(notice.Encode(), nil), ir.CodeUnauthorized)
}

func TestOnlyTheDestinationExpiresOrCancelsAQueuedMessage(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.RateLimit = 10 })
	ids := f.alpha.Send(200, newPinnedSend(5*ir.Second))
	status, err := f.alpha.GetSourceStatus(ids[199])
	expectCode(t, err, "")
	if len(status.Attempts) != 1 || status.Attempts[0].Number != 0 ||
		!strings.Contains(status.Congestion, "hub->beta") {
		t.Fatalf("the status is %+v, expected no attempt and the link hub->beta", status)
	}
	expectEqual(t, "the queued count", f.alpha.GetOverview(f.Now).Streams[0].Queued, 198)
	expectCode(t, f.alpha.Execute(&ir.Cancel{ID: ids[20]}, &ir.Cancel{ID: ids[150]})[1].Err, "")
	f.Run(2 * ir.Second)
	f.beta.IsDown = true
	f.Run(ir.Minute)
	status, _ = f.alpha.GetSourceStatus(ids[199])
	expectEqual(t, "the verdict while the destination is down", status.Verdict, 0)
	f.beta.IsDown = false
	f.Finish(2 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids[:15]...)
	f.expectVerdict(ir.VerdictCancelled, ids[20], ids[150])
	f.expectVerdict(ir.VerdictExpired, ids[151:]...)
}

func TestTimeoutOfAQueuedMessageStartsAtItsRelease(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.RateLimit = 64 })
	f.dropFirstAttempts(2000)
	send := newPinnedSend(0)
	send.Ordered = true
	f.alpha.Send(2000, send)
	f.Run(35 * ir.Second)
	expectEqual(t, "the retry count before the last timeout", f.alpha.GetOverview(f.Now).Totals.Retried, 0)
	report := f.Finish(15 * ir.Second)
	expectEqual(t, "the execution count", report.Executed, 2000)
	expectEqual(t, "the retry count", report.Retries, 1)
}

func TestQueueForOneDestinationDoesNotHoldAnother(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.RateLimit = 200 })
	results := f.alpha.Execute(append(repeatSend(2000, newSend(beta)), repeatSend(20, newSend(hub))...)...)
	f.Run(ir.Second)
	expectEqual(t, "the verdict of the last message", f.getVerdict(results[2019].Sent[0]), ir.VerdictExecuted)
	f.Finish(ir.Minute)
}

func TestReportedDelayPostponesRetries(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("hub", "beta")
	link.IsCut = true
	f.alpha.Send(100, newSend(beta))
	f.runWithHints(15*ir.Second, ir.CongestionHint{Ledger: beta, Link: link.ID, Delay: 15 * ir.Second})
	link.IsCut = false
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
}

func TestFalseDelayHoldsMessagesOnceAndForABoundedTime(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return false }
	lie := ir.CongestionHint{Ledger: hub, Link: f.GetLink("alpha", "hub").ID, Delay: ir.MaxHintDelay}
	ids := f.alpha.Send(100, newSend(beta))
	f.runWithHints(35*ir.Second, lie)
	f.expectVerdict(ir.VerdictExecuted, ids...)
	for range 30 {
		ids = f.alpha.Send(1, newSend(beta))
		f.runWithHints(5*ir.Second, lie)
		f.expectVerdict(ir.VerdictExecuted, ids...)
	}
}

func TestGroupAvoidsALimitOnlyWhileItLasts(t *testing.T) {
	f := newFixture(t)
	countBypassed := func(duration ir.Duration, hints ...ir.CongestionHint) uint64 {
		for range duration / 500 {
			f.alpha.Post(newSend(beta))
			f.runWithHints(500, hints...)
		}
		return f.Ledgers[bypass-1].GetOverview(f.Now).Totals.Forwarded
	}
	limit := ir.CongestionHint{Ledger: hub, Rate: 100, ExtraFloor: 499}
	expectEqual(t, "the count while bypass is too slow", countBypassed(2*ir.Second, limit), 0)
	limit.ExtraFloor = 500
	countBypassed(20*ir.Second, limit)
	expectEqual(t, "the count after 40 sends under the limit", countBypassed(10*ir.Second), 41)
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
}

func TestLongQueueAtARateLimitTakesAnotherPath(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.RateLimit = 1 })
	f.alpha.Send(500, newOrderedSend("c"))
	expectEqual(t, "the execution count", f.Finish(15*ir.Second).Executed, 500)
}
