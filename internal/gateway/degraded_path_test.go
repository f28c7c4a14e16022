package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// newSlowBypassFixture returns a fixture in which bypass has finalityDelay, and beta stores only a few early messages.
func newSlowBypassFixture(t *testing.T, finalityDelay ir.Duration) *fixture {
	t.Parallel()
	slowBypass := strings.Replace(description, "finality_delay_ms: 700", fmt.Sprintf("finality_delay_ms: %d", finalityDelay), 1)
	n := gatewaytest.New(t, 1, slowBypass, script{})
	f := &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 2 << 10 })
	return f
}

// sendPartlyPinnedChannel sends 60 ordered messages with timeout, pins one in pinInterval to transit, and returns how
// many execute.
func (f *fixture) sendPartlyPinnedChannel(transit ir.LedgerID, pinInterval int, timeout ir.Duration) (executedCount uint64) {
	for index := range 60 {
		send := newOrderedSend("c")
		if send.Timeout = timeout; (index+1)%pinInterval == 0 {
			send.Via = []ir.LedgerID{alpha, transit, beta}
		}
		f.alpha.Post(send)
		f.Run(100)
	}
	f.Settle(2 * ir.Minute)
	return f.beta.GetOverview(f.Now).Totals.Executed
}

// A lost attempt leaves the path over hub degraded. The messages that are not pinned to it are then resent over bypass,
// which is 3 s slower.
func TestPartlyPinnedChannelRecoversFromALossAtAFullQuota(t *testing.T) {
	for _, pinInterval := range []int{2, 3, 5} {
		t.Run(fmt.Sprint("one message in ", pinInterval, " is pinned"), func(t *testing.T) {
			f := newSlowBypassFixture(t, 3200)
			f.dropFirstAttempts(1)
			expectEqual(t, "the count of executed messages", f.sendPartlyPinnedChannel(hub, pinInterval, 20*ir.Second), 60)
			expectAtMost(t, "the retry count", f.countRetries(), 2*60)
		})
	}
}

func TestChannelThatIsPinnedToASlowPathNeedsNoEarlyQuota(t *testing.T) {
	executedCount := newSlowBypassFixture(t, 6000).sendPartlyPinnedChannel(bypass, 1, ir.Minute)
	expectEqual(t, "the count of executed messages", executedCount, 60)
}

func TestChannelPartlyPinnedToASlowPathExecutesAtAFullQuota(t *testing.T) {
	for _, finalityDelay := range []ir.Duration{6000, 12_000} {
		for _, pinInterval := range []int{2, 3, 10} {
			t.Run(fmt.Sprint("one message in ", pinInterval, " takes ", finalityDelay, " ms"), func(t *testing.T) {
				f := newSlowBypassFixture(t, finalityDelay)
				expectEqual(t, "the count of executed messages", f.sendPartlyPinnedChannel(bypass, pinInterval, ir.Minute), 60)
				expectAtMost(t, "the retry count", f.countRetries(), 4*60)
			})
		}
	}
}

// The pins and the timeouts put the channel into four groups, whose rounds are at different times.
func TestDropOnAPartlyPinnedChannelCostsOneResendPerMessage(t *testing.T) {
	for _, finalityDelay := range []ir.Duration{3200, 6000} {
		t.Run(fmt.Sprint("the pinned hub takes ", finalityDelay, " ms"), func(t *testing.T) {
			f := newSlowBypassFixture(t, finalityDelay)
			for index := range 100 {
				send := newOrderedSend("c")
				if send.Timeout = []ir.Duration{ir.Minute, 5 * ir.Minute}[index/4%2]; index%3 == 2 {
					send.Via = []ir.LedgerID{alpha, bypass, beta}
				}
				f.alpha.Post(send)
				f.Run(100)
			}
			f.Settle(2 * ir.Minute)
			expectEqual(t, "the count of executed messages", f.beta.GetOverview(f.Now).Totals.Executed, 100)
			expectAtMost(t, "the retry count", f.countRetries(), 100)
		})
	}
}

func TestResendsLeaveASlowPathOnceThePinnedMessagesHaveArrived(t *testing.T) {
	const finalityDelay, lastPinIndex, messageCount = 45 * ir.Second, 6, 48
	f := newSlowBypassFixture(t, finalityDelay)
	for index := range messageCount {
		send := newOrderedSend("c")
		if send.Timeout = 10 * ir.Minute; index%lastPinIndex == 0 && index <= lastPinIndex {
			send.Via = []ir.LedgerID{alpha, bypass, beta}
		}
		f.alpha.Post(send)
		f.Run(ir.Second)
	}
	waitForCount := func(count uint64) ir.Time {
		f.RunUntil(5*ir.Minute, fmt.Sprint(count, " executions"), func() bool { return f.beta.GetOverview(f.Now).Totals.Executed >= count })
		return f.Now
	}
	pinExecutedAt := waitForCount(lastPinIndex + 1)
	expectAtMost(t, "the time from the last pinned message to the last one", uint64(waitForCount(messageCount).Sub(pinExecutedAt)), 10_000)
}
