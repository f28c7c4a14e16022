package virtualnet_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/linkstate"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const delta ir.LedgerID = 4

// startLine links alpha, beta, gamma and delta in that order. lastLink has the options of the link gamma-delta.
func startLine(t *testing.T, lastLink string) *pair {
	t.Helper()
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: 4, finality_delay_ms: 200}
  - {name: gamma, replicas: 4, finality_delay_ms: 200}
  - {name: delta, replicas: 4, finality_delay_ms: 3000}
links:
  - {between: [alpha, beta], protocol: light_client}
  - {between: [beta, gamma], protocol: light_client}
  - {between: [gamma, delta], ` + lastLink + `}`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{
		Seed: 1, Applications: []app.Application{chainApplication{}},
	})
	n.requireNoError(err)
	n.current = n.Registry
	n.World.RunFor(5 * time.Second)
	return n
}

// describeFaults returns the applied reports of alpha, such as "gamma: gamma>delta stalled", in order.
func (n *pair) describeFaults() string {
	state := n.GetGateway(alpha)
	if state == nil {
		return "no leader"
	}
	var descriptions []string
	for _, report := range state.ListLinkReports() {
		profile := n.Registry.GetProfile(report.Link)
		descriptions = append(descriptions, fmt.Sprintf("%s: %s>%s %s",
			n.Registry.GetLedgerName(report.Reporter), profile.From.Name, profile.To.Name, report.Fault))
	}
	slices.Sort(descriptions)
	return strings.Join(descriptions, ", ")
}

func (n *pair) requireFaults(expected string, timeout time.Duration) {
	n.t.Helper()
	if !n.World.RunUntil(func() bool { return n.describeFaults() == expected }, timeout) {
		n.t.Fatalf("after %s alpha has the faults %q, expected %q", timeout, n.describeFaults(), expected)
	}
}

// requireStableFaults checks that alpha has exactly the faults expected whenever it has a leader.
func (n *pair) requireStableFaults(expected string, duration time.Duration) {
	n.t.Helper()
	if n.World.RunUntil(func() bool { return !slices.Contains([]string{expected, "no leader"}, n.describeFaults()) }, duration) {
		n.t.Fatalf("alpha has the faults %q, expected %q", n.describeFaults(), expected)
	}
}

// startTraffic sends count messages from gamma to delta every 200 ms, until stop is called. gamma ignores its limits.
func (n *pair) startTraffic(count int) (stop func()) {
	isStopped := false
	var sendMessages func()
	sendMessages = func() {
		if !isStopped {
			if state := n.GetGateway(gamma); state != nil {
				*state.GetLimits() = congestion.Table{}
			}
			send := &ir.Send{Destination: delta, Application: inbox.Name, Payload: []byte("payload")}
			n.Submit(gamma, n.SignOperations(gamma, slices.Repeat([]ir.Operation{send}, count)...), func(ir.Response) {})
			n.World.After(200*time.Millisecond, sendMessages)
		}
	}
	sendMessages()
	return func() { isStopped = true }
}

func (n *pair) getLastLink() *registry.Profile { return n.Registry.GetOutbound(delta)[0] }

const deltaUnreachable = "gamma: delta>gamma unreachable, gamma: gamma>delta unreachable"

func TestEveryLedgerLearnsOfADeadLedgerAndItsReturnWithoutTraffic(t *testing.T) {
	n := startLine(t, "protocol: optimistic")
	n.powerOff(n.listReplicas(delta))
	n.requireFaults(deltaUnreachable, 3*time.Second)
	if avoided := n.getOverview(alpha).AvoidedLinks; len(avoided) != 2 || avoided[0].GetCause() != "unreachable" {
		t.Errorf("alpha's overview has the avoided links %+v, expected two unreachable ones", avoided)
	}
	for _, id := range []ir.LedgerID{alpha, beta, gamma} {
		leader := n.GetLeader(id)
		n.World.Crash(leader)
		n.requireStableFaults(deltaUnreachable, 10*time.Second)
		n.Start(leader)
	}
	n.startAll(n.listReplicas(delta))
	n.waitForLeader(delta)
	n.requireFaults("", 5*time.Second)
	n.requireStableFaults("", 10*time.Second)
}

func TestLinkReportsSurviveLostFramesAndRestarts(t *testing.T) {
	n := startLine(t, "protocol: light_client")
	// Each second heartbeat between two processes is lost.
	counts := map[[2]string]int{}
	n.World.Filter = func(from, to string, frame []byte) bool {
		if !linkstate.IsFrame(frame) {
			return true
		}
		counts[[2]string{from, to}]++
		return counts[[2]string{from, to}]%2 == 0
	}
	n.powerOff(n.listReplicas(delta))
	n.requireFaults(deltaUnreachable, 6*time.Second)
	// No process retains an advertisement, and alpha's log has the reports.
	for _, id := range []ir.LedgerID{alpha, beta, gamma} {
		n.powerOff(n.listReplicas(id))
	}
	for _, id := range []ir.LedgerID{alpha, beta, gamma, delta} {
		n.startAll(n.listReplicas(id))
	}
	n.requireFaults("", time.Minute)
}

func TestStalledLinkIsReportedOnEveryProtocol(t *testing.T) {
	for _, test := range []struct {
		link, role string
		// onset is the time from the agents' stop until a batch or a claim waits.
		onset time.Duration
	}{
		{"protocol: light_client", registry.RoleRelayer, 0},
		{"protocol: committee", "attestor", 0},
		{"protocol: optimistic", "proposer", 0},
		{"protocol: optimistic, challenge_window_ms: 4000", "watcher", 3 * time.Second},
	} {
		t.Run(test.role, func(t *testing.T) {
			n := startLine(t, test.link)
			stopTraffic := n.startTraffic(1)
			n.requireStableFaults("", 12*time.Second)
			agents := n.Registry.GetLedger(gamma).Relayers
			if test.role != registry.RoleRelayer {
				agents = n.Registry.GetProfile(n.getLastLink().ID.Reverse()).KeySets[test.role].Members
			}
			stoppedAt := ir.Time(n.World.Now().UnixMilli())
			n.powerOff(agents)
			// The same agents may serve the acknowledgements' direction, which then stalls too.
			var report ir.LinkReport
			isStalled := func() bool {
				reports := n.GetGateway(alpha).ListLinkReports()
				index := slices.IndexFunc(reports, func(r ir.LinkReport) bool { return r.Reporter == gamma })
				if index >= 0 {
					report = reports[index]
				}
				return index >= 0 && report.Fault == ir.LinkStalled && report.Link == n.getLastLink().ID.Reverse()
			}
			if timeout := test.onset + 4500*time.Millisecond; !n.World.RunUntil(isStalled, timeout) {
				t.Fatalf("after %s alpha has the faults %q, expected the stall of gamma>delta", timeout, n.describeFaults())
			}
			window := n.getLastLink().Link.ChallengeWindow
			if test.role == "proposer" {
				window = 0 // The claimed batches are not held.
			}
			if age := stoppedAt.Sub(report.HeldSince) - window; age < -ir.Second || age > ir.Second {
				t.Errorf("HeldSince precedes the stop by %d ms beyond the window, expected about 0", age)
			}
			stopTraffic()
			if n.World.RunUntil(func() bool { return !isStalled() }, 10*time.Second) {
				t.Fatalf("without traffic alpha has the faults %q, expected the stall to last", n.describeFaults())
			}
			n.startAll(agents)
			n.requireFaults("", 20*time.Second)
		})
	}
}

func TestElectionsAndTakeoversAreNoLinkFaults(t *testing.T) {
	n := startLine(t, "protocol: committee")
	defer n.startTraffic(1)()
	for _, id := range []ir.LedgerID{gamma, delta, gamma, delta} {
		leader := n.GetLeader(id)
		n.World.Pause(leader)
		n.requireStableFaults("", 6*time.Second)
		n.World.Resume(leader)
		n.requireStableFaults("", 2*time.Second)
		leader = n.GetLeader(id)
		n.World.PowerOff(leader)
		n.requireStableFaults("", 6*time.Second)
		n.Start(leader)
		n.requireStableFaults("", 3*time.Second)
	}
	n.World.PowerOff(n.Registry.GetLedger(gamma).Relayers[0])
	n.requireStableFaults("", 8*time.Second)
}

func TestLeadersThatDoNotReachEachOtherUseTheirFollowers(t *testing.T) {
	n := startLine(t, "protocol: light_client")
	n.World.Block(n.GetLeader(gamma), n.GetLeader(delta))
	n.requireStableFaults("", 10*time.Second)
	n.World.Block(n.GetLeader(delta), n.GetLeader(gamma))
	n.requireStableFaults("", 10*time.Second)
}

func TestLinkThatCarriesHalfOfItsLoadIsSlowAndNotStopped(t *testing.T) {
	n := startLine(t, "protocol: light_client, rate_limit: 25")
	stopTraffic := n.startTraffic(10)
	const expected = "gamma: gamma>delta slow"
	n.requireFaults(expected, 9*time.Second)
	n.requireStableFaults(expected, 5*time.Second)
	if delay := n.GetGateway(alpha).ListLinkReports()[0].Delay; delay < 2*ir.Second {
		t.Errorf("the reported delay is %d ms, expected at least 2000", delay)
	}
	stopTraffic()
	n.requireStableFaults(expected, time.Minute)
	n.requireFaults("", time.Minute)
}

func TestHoldDownOfASlowLinkOutlastsItsLeader(t *testing.T) {
	n := startLine(t, "protocol: light_client, rate_limit: 25")
	stopTraffic := n.startTraffic(10)
	const expected = "gamma: gamma>delta slow"
	n.requireFaults(expected, 9*time.Second)
	stopTraffic()
	if !n.World.RunUntil(func() bool { return n.GetGateway(alpha).ListLinkReports()[0].Delay == 0 }, time.Minute) {
		t.Fatal("the link has not caught up within a minute")
	}
	for range 2 {
		n.requireStableFaults(expected, 10*time.Second)
		leader := n.GetLeader(gamma)
		n.World.Pause(leader)
		n.requireStableFaults(expected, 15*time.Second)
		n.World.Resume(leader)
	}
	n.requireFaults("", 20*time.Second)
}

func TestNeighbourThatActivatesRulesV4LaterIsNotUnreachable(t *testing.T) {
	n := startPairWithRules(t, 3)
	n.World.RunFor(5 * time.Second)
	activated := slices.Clone(n.current.Records().Ledgers)
	for index := range activated {
		activated[index].RulesVersion = 4
	}
	n.World.Filter = func(from, _ string, frame []byte) bool {
		return !linkstate.IsFrame(frame) || !slices.Contains(n.listReplicas(beta), from)
	}
	n.installRevision(alpha, registry.Records{Ledgers: activated})
	n.requireStableFaults("", 8*time.Second)
	n.requireFaults("alpha: alpha>beta unreachable, alpha: beta>alpha unreachable", 8*time.Second)
}
