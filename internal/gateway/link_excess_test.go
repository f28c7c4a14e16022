package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// postSends submits count copies of send for client, and fails the test if admission refuses them.
func (f *fixture) postSends(client string, count int, send *ir.Send) {
	f.t.Helper()
	expectCode(f.t, f.alpha.Submit(f.alpha.Sign(ir.ClientTransaction{
		Sender: client, Producer: f.alpha.NewProducer(), Sequence: 1, IsScoped: true, Operations: repeatSend(count, send),
	}), nil), "")
}

func TestBacklogOfAnOutageIsNoDebtAtARateLimit(t *testing.T) {
	for name, burstLength := range map[string]int{"steady load": 0, "a burst during the drain": 110} {
		t.Run(name, func(t *testing.T) {
			f, send := newLimitedFixture(t, 200), newSizedSend(gamma, 0)
			postLoad := func(duration ir.Duration) {
				for range duration / 100 {
					f.postSends(heavyClient, 6, send)
					f.Run(100)
				}
			}
			f.HasLinkReports, f.GetLedger("gamma").IsDown = true, true
			postLoad(30 * ir.Second)
			f.GetLedger("gamma").IsDown = false
			if postLoad(3 * ir.Second); burstLength > 0 {
				f.postSends(heavyClient, burstLength, send)
				f.Run(400) // Admission repays the burst in this time.
			}
			postLoad(10 * ir.Second)
			expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, uint64(43*60+burstLength))
		})
	}
}

func TestExcessIsDebtOnlyAtTheLowestRateLimitOfItsPath(t *testing.T) {
	f, farSend := newLimitedFixture(t, 10), newSizedSend(gamma, 0)
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.RateLimit = 60 })
	farSend.Via = []ir.LedgerID{alpha, hub, beta, gamma}
	expectCode(t, f.submitAsAdministrator(repeatSend(300, farSend)...), "")
	f.Run(6 * ir.Second) // Admission repays 300 messages at alpha-hub in this time.
	expectCode(t, f.submitAsAdministrator(farSend), ir.CodeRateLimited)
	nearSend := newHubSend("")
	expectEqual(t, "the verdict at hub", f.sendWithTimeout(*nearSend, f.getPromptTimeout(nearSend)), ir.VerdictExecuted)
}

func TestExcessUsesTheCapacityThatLightClientsLeave(t *testing.T) {
	t.Parallel()
	const lightCount = 10
	text := description
	for index := range lightCount {
		text += fmt.Sprintf("  - {name: light-%d}\n", index)
	}
	n, send := gatewaytest.New(t, 1, text, budgetApplications...), newSizedSend(gamma, 0)
	f := &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 200 })
	burstSend := *send
	burstSend.Timeout = 7 * ir.Second
	ids := f.sendHeavy(300, &burstSend)
	for range 80 {
		for index := range lightCount {
			f.postSends(fmt.Sprint("light-", index), 1, send)
		}
		f.Run(100)
	}
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestLowerRateLimitLowersARunningPace(t *testing.T) {
	f := newLimitedFixture(t, 400)
	f.sendHeavy(1000, newSizedSend(gamma, 0))
	f.ReportLoad(ir.LoadReport{QueuedLinks: []ir.LinkID{f.GetLink("beta", "gamma").ID}}) // A pace does not grow at a queue.
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 10 })
	f.Run(ir.Second)
	countBefore := f.hub.GetOverview(f.Now).Totals.Forwarded
	f.Run(2 * ir.Second)
	if count := f.hub.GetOverview(f.Now).Totals.Forwarded - countBefore; count == 0 || count > 40 {
		t.Errorf("hub has forwarded %d packets in 2 s, expected 1 to 40 with the acknowledgements", count)
	}
}

func TestRemovalOfARateLimitEndsTheDebtsAtIt(t *testing.T) {
	f, send := newLimitedFixture(t, 2), newSizedSend(gamma, 0)
	expectCode(t, f.submitAsAdministrator(repeatSend(1000, send)...), "")
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 0 })
	f.Settle(10 * ir.Second)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 2 })
	expectCode(t, f.submitAsAdministrator(send), "")
	f.Run(ir.Second)
	f.alpha.ResetAdmission(nil)
	expectCode(t, f.submitAsAdministrator(send), "")
}
