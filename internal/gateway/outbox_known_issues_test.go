package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

func TestKnownIssueFullOutboxOfADeadHubRefusesSends(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	send := f.limitOutbox(newSend(beta))
	f.RunUntil(3*ir.Second, "a full outbox", func() bool { return len(f.trySends(300, send)) == 0 })
	f.Settle(ir.Minute)
	send.Timeout = ir.Minute
	err := f.alpha.Execute(send)[0].Err
	knownissue.Expect(t, err != nil && err.Code == ir.CodeBacklogFull,
		"a send with new options is refused although the path over bypass works")
}

func TestKnownIssueNewSendsStarveResends(t *testing.T) {
	f := newCongestedFixture(t)
	send := f.limitOutbox(newTimedSend("", 100*ir.Second))
	var ids []ir.MessageID
	for end := f.Now.Add(125 * ir.Second); f.Now < end; {
		ids = append(ids, f.trySends(10, send)...)
	}
	f.Settle(3 * ir.Minute)
	hasExpiry := slices.ContainsFunc(ids, func(id ir.MessageID) bool { return f.getVerdict(id) == ir.VerdictExpired })
	knownissue.Expect(t, hasExpiry, "saved messages expire while later ones execute over hub")
}
