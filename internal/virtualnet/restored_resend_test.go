package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestKnownIssueRestoredSourceLetsKeptMessagesExpire(t *testing.T) {
	t.Parallel()
	const challengeWindow = 20 * ir.Second
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
ledgers: [{name: alpha, replicas: 4, finality_delay_ms: 200}, {name: beta, replicas: 4, finality_delay_ms: 200}]
links: [{between: [alpha, beta], protocol: optimistic}]`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{
		Seed: 1, ChallengeWindow: challengeWindow, Applications: []app.Application{inbox.Application{}},
	})
	n.requireNoError(err)
	n.current = n.Registry
	n.waitForLeader(alpha)
	send := &ir.Send{Destination: beta, Application: inbox.Name, Timeout: 3 * challengeWindow}
	response := n.submitTransaction(alpha, n.SignOperations(alpha, send))
	if response.Err != nil || response.Results[0].Err != nil {
		t.Fatalf("the send has the response %+v", response)
	}
	id := response.Results[0].Sent[0]
	n.signRestore(beta)
	n.waitUntil("alpha is restored", func() bool {
		return n.GetGateway(alpha) != nil && n.getOverview(alpha).Restore.Incarnation == 1
	})
	status, _ := n.GetGateway(alpha).GetSourceStatus(id)
	if remaining := status.Header.Deadline.Sub(n.getOverview(alpha).Restore.Time); remaining < 2*challengeWindow {
		t.Fatalf("the deadline is %d ms after the restore, expected at least two challenge windows", remaining)
	}
	n.World.RunFor(2 * time.Minute)
	verdict := n.GetGateway(beta).GetDestinationStatus(id).Outcome.Verdict
	knownissue.Expect(t, verdict == ir.VerdictExpired, "a restored source resends only after the timeout of an attempt that is certainly refused")
}
