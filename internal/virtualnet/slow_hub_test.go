package virtualnet_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// startRerouteNetwork has the topology of TestRerouteAroundFaultyHub, with beta as the hub and delta as the bypass.
// It has one client, so alpha refuses no send for the rate_limit of beta-gamma.
func startRerouteNetwork(t *testing.T) *pair {
	t.Helper()
	t.Parallel()
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
  - {name: gamma, replicas: 4, finality_delay_ms: 100}
  - {name: delta, replicas: 4, finality_delay_ms: 700}
links:
  - {between: [alpha, beta], protocol: committee}
  - {between: [beta, gamma], protocol: light_client}
  - {between: [alpha, delta], protocol: light_client}
  - {between: [delta, gamma], protocol: light_client}`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}})
	n.requireNoError(err)
	n.current = n.Registry
	n.World.RunFor(5 * time.Second)
	return n
}

// On real processes the machine's speed decides the link's first report, so TestRerouteAroundFaultyHub allows the wait for a
// slow link after either. Here each report has its own timeout.
func TestSourceReroutesAroundALinkThatPassesFewPackets(t *testing.T) {
	const loadDuration, sendInterval = 10 * time.Second, 20 * time.Millisecond
	for name, test := range map[string]struct {
		rateLimit   uint32
		firstReport string
		// settlementTimeout starts at the end of the load.
		settlementTimeout time.Duration
	}{
		"stalled": {1, "beta: beta>gamma stalled", 5 * time.Second},
		"slow":    {2, "beta: beta>gamma slow", time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			n := startRerouteNetwork(t)
			outbound := n.Registry.GetOutbound(beta)
			limited := *outbound[slices.IndexFunc(outbound, func(profile *registry.Profile) bool { return profile.To.ID == gamma })].Link
			limited.RateLimit = test.rateLimit
			n.installRevision(alpha, registry.Records{Links: []registry.Link{limited}})
			n.World.RunFor(2 * time.Second)

			var ids []ir.MessageID
			var firstReport string
			for index := range loadDuration / sendInterval {
				send := &ir.Send{Destination: gamma, Application: inbox.Name, Channel: "load", Ordered: index%2 == 0}
				n.Submit(alpha, n.SignOperations(alpha, send), func(response ir.Response) {
					if response.Err == nil {
						ids = append(ids, response.Results[0].Sent...)
					} else if response.Err.Code != ir.CodeOverloaded && response.Err.Code != ir.CodeRateLimited {
						t.Errorf("send %d has the error %v, expected at most a refusal for congestion", index, response.Err)
					}
				})
				n.World.RunFor(sendInterval)
				firstReport = cmp.Or(firstReport, n.describeFaults())
			}
			if firstReport != test.firstReport {
				t.Fatalf("the first report is %q, expected %q", firstReport, test.firstReport)
			}
			getStatus := func(id ir.MessageID) inspect.SourceStatus {
				status, _ := n.GetGateway(alpha).GetSourceStatus(id)
				return status
			}
			if path := getStatus(ids[len(ids)-1]).Attempts[0].Path; n.Registry.GetProfile(path[0]).To.ID != delta {
				t.Errorf("the last message has the path %v, expected the one through delta", path)
			}
			isSettled := func() bool {
				for len(ids) > 0 && getStatus(ids[0]).Verdict == ir.VerdictExecuted {
					ids = ids[1:]
				}
				return len(ids) == 0
			}
			if !n.World.RunUntil(isSettled, test.settlementTimeout) {
				t.Errorf("%s after the load, %v is not settled as executed", test.settlementTimeout, ids[0])
			}
		})
	}
}
