//go:build long

package messages_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
)

func TestOutcomeWithoutAnyLink(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, audited.Topology)
	load := n.StartLoad("alpha", "hub")
	n.MustRun("ledger", "pause", "beta")
	const timeout = 20 * time.Second
	ids := make([]ir.MessageID, 20)
	var sends sync.WaitGroup
	for index := range ids {
		sends.Go(func() { ids[index], _ = n.TrySend("alpha", client.Message{Destination: "beta", Timeout: timeout}) })
	}
	sends.Wait()
	n.MustRun("link", "remove", "hub", "beta")
	n.MustRun("link", "remove", "beta", "bypass")
	n.MustRun("ledger", "resume", "beta")
	for _, id := range ids {
		n.WaitForBlocker(id, client.BlockedByNoPath, client.BlockedByDeadline)
	}
	n.RequireFailure(1, "no path", "send", "--from", "alpha", "--to", "beta", "--payload", "refused")

	n.RequireVerdict(ir.VerdictExpired, ids...)
	message := n.GetMessage(ids[0])
	t.Logf("the source settled the first message %s after its deadline", (message.SettledAt.Sub(message.SavedAt) - timeout).Round(time.Millisecond))
	proofPath := n.SaveProof(ids[0])
	n.FinishLoads(load)
	n.RequireCleanAudit()
	n.MustRun("down")
	n.VerifyOffline(proofPath, ir.VerdictExpired)
}

// The first attempt of each message takes the slow path. A retry over the fast path and a cancel
// request start at random times around its arrival, and half of the deadlines fall there too.
// HOPGATE_RACE_COUNT sets the number of messages.
func TestOutcomeRaces(t *testing.T) {
	t.Parallel()
	const floor, maxConcurrentRaces = 800 * time.Millisecond, 2000
	raceCount, err := strconv.Atoi(cmp.Or(os.Getenv("HOPGATE_RACE_COUNT"), "3000"))
	if err != nil {
		t.Fatalf("HOPGATE_RACE_COUNT: %v", err)
	}
	// The floor includes the destination's finality delay, which follows the decision. Without that
	// delay, a timeout equal to the floor leaves no time for relaying.
	n := audited.Start(t, strings.Replace(audited.Topology, "beta, replicas: 4, finality_delay_ms: 100", "beta, replicas: 4, finality_delay_ms: 0", 1))
	random, ids, start := rand.New(rand.NewPCG(3, 3)), make([]ir.MessageID, raceCount), time.Now()
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(limit.Milliseconds())) * time.Millisecond
	}
	var races errgroup.Group
	races.SetLimit(maxConcurrentRaces)
	for index := range ids {
		message := client.Message{Destination: "beta", Path: []string{"alpha", "bypass", "beta"}}
		switch index % 4 {
		case 0: // The first attempt is too late, so only the retry can execute the message.
			message.Timeout = floor
		case 1:
			message.Timeout = floor + drawDuration(100*time.Millisecond)
		}
		cancelDelay, retryDelay := drawDuration(floor), drawDuration(floor)
		races.Go(func() (err error) {
			if ids[index], err = n.TrySend("alpha", message); err != nil {
				return err
			}
			var requests errgroup.Group
			requestAfter := func(delay time.Duration, request func() error) {
				requests.Go(func() error {
					time.Sleep(delay)
					if err := request(); ir.GetCode(err) != ir.CodeAlreadySettled {
						return err
					}
					return nil
				})
			}
			requestAfter(cancelDelay, func() error { return n.Client.Cancel(t.Context(), ids[index]) })
			requestAfter(retryDelay, func() error { return n.Client.Retry(t.Context(), ids[index], []string{"alpha", "hub", "beta"}) })
			return requests.Wait()
		})
	}
	n.RequireNoError(races.Wait())
	verdictCounts, winnerCounts := map[ir.Verdict]int{}, map[string]int{}
	for _, id := range ids {
		message := n.WaitForSettlement(id)
		verdictCounts[message.Verdict]++
		winnerCounts[fmt.Sprintf("%s, first attempt: %t", message.Verdict, message.Attempt.Number == 1)]++
	}
	t.Logf("%d races in %s: %v", raceCount, time.Since(start).Round(time.Millisecond), winnerCounts)
	if len(verdictCounts) != 3 || verdictCounts[ir.VerdictExecuted]*verdictCounts[ir.VerdictCancelled]*verdictCounts[ir.VerdictExpired] == 0 {
		t.Errorf("the verdicts are %v, expected some each of executed, cancelled and expired", verdictCounts)
	}
	if report := n.RequireCleanAudit(); report.Executed != uint64(verdictCounts[ir.VerdictExecuted]) || report.Saved != uint64(raceCount) {
		t.Errorf("the audit counted %d saved and %d executed messages", report.Saved, report.Executed)
	}
	inboxCount := 0
	n.RequireNoError(n.Client.ReadInbox(t.Context(), "beta", 0, func(client.InboxEntry) error {
		inboxCount++
		return nil
	}))
	if inboxCount != verdictCounts[ir.VerdictExecuted] {
		t.Errorf("the inbox has %d entries, expected %d", inboxCount, verdictCounts[ir.VerdictExecuted])
	}
}
