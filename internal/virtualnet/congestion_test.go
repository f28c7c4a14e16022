package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

const loadInterval = 100 * time.Millisecond

// startSquare links alpha to gamma over beta, and 50 ms slower over delta. hubLink has the options of the link beta-gamma.
func startSquare(t *testing.T, hubLink string) *pair {
	t.Helper()
	return startSquareWithFinality(t, hubLink, "200")
}

// startSquareWithFinality is startSquare with sourceFinality as the finality_delay_ms of alpha.
func startSquareWithFinality(t *testing.T, hubLink, sourceFinality string) *pair {
	t.Helper()
	t.Parallel()
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
clients: [{name: other}]
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: ` + sourceFinality + `}
  - {name: beta, replicas: 4, finality_delay_ms: 200}
  - {name: gamma, replicas: 4, finality_delay_ms: 200}
  - {name: delta, replicas: 4, finality_delay_ms: 250}
links:
  - {between: [alpha, beta], protocol: light_client}
  - {between: [beta, gamma], protocol: light_client` + hubLink + `}
  - {between: [alpha, delta], protocol: light_client}
  - {between: [delta, gamma], protocol: light_client}`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}})
	n.requireNoError(err)
	n.current = n.Registry
	n.World.RunFor(5 * time.Second)
	return n
}

// offeredLoad counts the messages of an open-loop sender.
type offeredLoad struct {
	savedCount, refusedCount int
	lastRefusal              *ir.Error
}

// offerLoad submits count copies of send to source, and does not repeat them.
func (n *pair) offerLoad(load *offeredLoad, source ir.LedgerID, count int, send *ir.Send) {
	n.Submit(source, n.SignOperations(source, slices.Repeat([]ir.Operation{send}, count)...), func(response ir.Response) {
		if response.Err != nil {
			load.refusedCount, load.lastRefusal = load.refusedCount+count, response.Err
		}
		for _, result := range response.Results {
			load.savedCount += len(result.Sent)
		}
	})
}

// runFalseHints offers 100 messages/s from alpha to gamma for duration, while beta claims getDelay of the time since startedAt.
func (n *pair) runFalseHints(send *ir.Send, startedAt, duration time.Duration, getDelay func(ir.Duration) ir.Duration) *offeredLoad {
	load := &offeredLoad{}
	for step := range duration / loadInterval {
		if now := n.GetReplica(n.GetLeader(alpha)).GetTime(); step%3 == 0 {
			delay := congestion.MinDelay + getDelay(ir.Duration((n.World.Elapsed() - startedAt).Milliseconds()))
			hint := congestion.Hint{Queue: congestion.Queue{Kind: congestion.KindApply, Ledger: beta}, Time: now, Delay: delay}
			n.GetGateway(alpha).GetLimits().SetHints(beta, []congestion.Hint{hint}, now)
		}
		n.offerLoad(load, alpha, 10, send)
		n.World.RunFor(loadInterval)
	}
	return load
}

func TestFalseHintsCostBoundedTime(t *testing.T) {
	plateau := func(elapsed ir.Duration) ir.Duration { return min(elapsed/2, 2*ir.Second) }
	for name, test := range map[string]struct {
		getDelay func(ir.Duration) ir.Duration
		via      []ir.LedgerID
	}{
		"a constant delay on a pinned path": {plateau, []ir.LedgerID{alpha, beta, gamma}},
		"a delay that keeps growing":        {func(elapsed ir.Duration) ir.Duration { return elapsed / 2 }, nil},
		"a delay that grows and falls":      {func(elapsed ir.Duration) ir.Duration { return elapsed % 6000 / 2 }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n := startSquare(t, "")
			send, startedAt := &ir.Send{Destination: gamma, Application: inbox.Name, Via: test.via}, n.World.Elapsed()
			if early := n.runFalseHints(send, startedAt, 18*time.Second, test.getDelay); early.refusedCount == 0 {
				t.Fatal("the false hints caused no refusal")
			}
			if late := n.runFalseHints(send, startedAt, 7*time.Second, test.getDelay); late.refusedCount > 0 {
				t.Errorf("%d messages were refused after 18 s, expected 0: %v", late.refusedCount, late.lastRefusal)
			}
		})
	}
}

func TestSourceLeavesARateLimitedLinkForAnotherPath(t *testing.T) {
	n, send := startSquare(t, ", rate_limit: 20"), &ir.Send{Destination: gamma, Application: inbox.Name}
	var loads [2]offeredLoad
	for step := range 60 {
		n.offerLoad(&loads[step/30], alpha, 10, send)
		n.World.RunFor(loadInterval)
	}
	if loads[0].lastRefusal == nil || loads[0].lastRefusal.Code != ir.CodeRateLimited || loads[1].refusedCount > 0 {
		t.Errorf("the loads of the first and the next 3 s are %+v, expected rate_limited only in the first", loads)
	}
	n.requireFaults("gamma: beta>gamma limited", 0)
}

func TestTwoLedgersThatOverloadEachOtherKeepWorkingAndDrain(t *testing.T) {
	n := startSquare(t, "")
	// Each of the two leaders gets one submission per 150 ms, which is below half of the batches.
	nextTimes := map[string]time.Duration{}
	n.World.Filter = func(_, to string, frame []byte) bool {
		if clientwire.Kind(frame[0]) != clientwire.KindSubmit {
			return true
		}
		isDue := n.World.Elapsed() >= nextTimes[to]
		if isDue {
			nextTimes[to] = n.World.Elapsed() + 150*time.Millisecond
		}
		return isDue
	}
	ends := [2]ir.LedgerID{alpha, beta}
	var loads [2]offeredLoad
	var isLimited [2]bool
	for range 20 * time.Second / loadInterval {
		for index, source := range ends {
			via := []ir.LedgerID{source, ends[1-index]}
			n.offerLoad(&loads[index], source, 10, &ir.Send{Destination: via[1], Application: inbox.Name, Via: via})
			queues := n.GetGateway(source).ListCongestedQueues(n.GetReplica(n.GetLeader(source)).GetTime())
			isLimited[index] = isLimited[index] || slices.ContainsFunc(queues, func(queue congestion.Status) bool {
				return queue.Kind == congestion.KindLink && queue.Ledger == source && queue.Rate > 0
			})
		}
		n.World.RunFor(loadInterval)
	}
	if isLimited != [2]bool{true, true} || min(loads[0].refusedCount, loads[1].refusedCount) == 0 {
		t.Errorf("the loads are %+v and the limits %v, expected refusals for both links", loads, isLimited)
	}
	isSettled := func() bool {
		return n.getOverview(alpha).Totals.Settled == uint64(loads[0].savedCount) && n.getOverview(beta).Totals.Settled == uint64(loads[1].savedCount)
	}
	if !n.World.RunUntil(isSettled, time.Minute) {
		t.Errorf("the loads %+v have not settled in a minute", loads)
	}
}

func TestSourceWithALongFinalityRefusesNothingForASlowLinkThatItHasLeft(t *testing.T) {
	for name, test := range map[string]struct {
		via            []ir.LedgerID
		expectsRefusal bool
	}{"another path": {nil, false}, "a pinned path": {[]ir.LedgerID{alpha, beta, gamma}, true}} {
		t.Run(name, func(t *testing.T) {
			n := startSquareWithFinality(t, "", "12000")
			var nextSubmissionAt time.Duration
			n.World.Filter = func(_, to string, frame []byte) bool {
				if clientwire.Kind(frame[0]) != clientwire.KindSubmit || !slices.Contains(n.Registry.GetValidators(beta).Members, to) {
					return true
				}
				isDue := n.World.Elapsed() >= nextSubmissionAt
				if isDue {
					nextSubmissionAt = n.World.Elapsed() + 300*time.Millisecond
				}
				return isDue
			}
			// The neighbour beta applies the report of the slow link about one finality delay before alpha does.
			isReported := func(id ir.LedgerID) bool { return len(n.GetGateway(id).ListLinkReports()) > 0 }
			var before, pending offeredLoad
			for step := 0; !isReported(alpha); step++ {
				load := &before
				if step > 400 {
					t.Fatal("alpha has applied no report after 40 s")
				} else if isReported(beta) {
					load = &pending
				}
				n.offerLoad(load, alpha, 50, &ir.Send{Destination: gamma, Application: inbox.Name, Via: test.via})
				n.World.RunFor(loadInterval)
			}
			if (pending.refusedCount > 0) != test.expectsRefusal {
				t.Errorf("%d messages were refused while the report was pending, and expectsRefusal is %t: %v",
					pending.refusedCount, test.expectsRefusal, pending.lastRefusal)
			}
		})
	}
}

// The first transaction uses 20 s of the link's limit, so its client is refused for that long.
func TestNewLeaderKeepsTheDebtsAtARateLimit(t *testing.T) {
	for name, finalityDelay := range map[string]string{"an applied transaction": "200", "a pending transaction": "12000"} {
		t.Run(name, func(t *testing.T) {
			n := startSquareWithFinality(t, ", rate_limit: 20", finalityDelay)
			send := &ir.Send{Destination: gamma, Application: inbox.Name, Via: []ir.LedgerID{alpha, beta, gamma}}
			var before, after, later offeredLoad
			for range 2 {
				n.offerLoad(&before, alpha, 400, send)
				n.World.RunFor(time.Second)
			}
			if before.refusedCount != 400 {
				t.Fatalf("the load before the leader change is %+v, expected 400 refused messages", before)
			}
			n.World.PowerOff(n.GetLeader(alpha))
			n.World.RunFor(3 * time.Second)
			n.waitForLeader(alpha)
			n.offerLoad(&after, alpha, 400, send)
			if n.World.RunFor(18 * time.Second); after.refusedCount != 400 || after.lastRefusal.Code != ir.CodeRateLimited {
				t.Errorf("the load after the leader change is %+v, expected 400 messages with rate_limited", after)
			}
			n.offerLoad(&later, alpha, 1, send)
			if n.World.RunFor(13 * time.Second); later.savedCount != 1 {
				t.Errorf("the load after the debt's end is %+v, expected 1 saved message", later)
			}
		})
	}
}

// The overloaded path has no link of delta, and no message is resent.
func TestOutageOfAnUnrelatedLedgerDoesNotDelayALimit(t *testing.T) {
	for name, outageDuration := range map[string]time.Duration{"no outage": 0, "an outage": 12 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n := startSquare(t, "")
			n.World.Partition(n.listReplicas(delta), slices.Concat(n.listReplicas(alpha), n.listReplicas(gamma)))
			n.World.RunFor(outageDuration)
			if faults := n.describeFaults(); (faults != "") != (outageDuration > 0) {
				t.Fatalf("the faults are %q after an outage of %s", faults, outageDuration)
			}
			n.World.Heal()
			n.World.RunFor(15 * time.Second)
			var nextSubmissionAt time.Duration
			n.World.Filter = func(_, to string, frame []byte) bool {
				if clientwire.Kind(frame[0]) != clientwire.KindSubmit || !slices.Contains(n.listReplicas(beta), to) {
					return true
				}
				isDue := n.World.Elapsed() >= nextSubmissionAt
				if isDue {
					nextSubmissionAt = n.World.Elapsed() + 150*time.Millisecond
				}
				return isDue
			}
			var load offeredLoad
			startedAt := n.World.Elapsed()
			for load.refusedCount == 0 && n.World.Elapsed()-startedAt < 20*time.Second {
				n.offerLoad(&load, alpha, 10, &ir.Send{Destination: gamma, Application: inbox.Name, Via: []ir.LedgerID{alpha, beta, gamma}})
				n.World.RunFor(loadInterval)
			}
			if delay := n.World.Elapsed() - startedAt; delay > 5500*time.Millisecond {
				t.Errorf("the first refusal comes after %s of overload, expected at most 5.5 s", delay)
			}
		})
	}
}
