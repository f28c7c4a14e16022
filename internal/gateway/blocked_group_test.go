package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// sendOnChannels sends a copy of send on each of count ordered channels that no mixedLoad uses.
func (f *fixture) sendOnChannels(count int, send *ir.Send) (ids []ir.MessageID) {
	var sends []ir.Operation
	for index := range count {
		ordered := *send
		ordered.Channel, ordered.Ordered = fmt.Sprint("blocked", index), true
		sends = append(sends, &ordered)
	}
	for _, result := range f.alpha.Execute(sends...) {
		expectCode(f.t, result.Err, "")
		ids = append(ids, result.Sent...)
	}
	return ids
}

// newOverflowLoad returns a load that has filled the channel groups, after blockedCount channels of sendOnChannels
// have each sent one message over the slow link. The only other path is hub's.
func (f *fixture) newOverflowLoad(blockedCount int) (*mixedLoad, []ir.MessageID) {
	f.addSlowLink()
	load, slow := f.newMixedLoad(200), newSend(beta)
	f.GetLedger("bypass").IsDown, slow.Via = true, []ir.LedgerID{alpha, beta}
	load.sendMessages(5*ir.Second, 400)
	return load, f.sendOnChannels(blockedCount, slow)
}

func TestSlowPredecessorDelaysNoChannelOfTheOverflowGroup(t *testing.T) {
	for _, blockedCount := range []int{1, 60} {
		t.Run(fmt.Sprint(blockedCount, " blocked channels"), func(t *testing.T) {
			f := newFixture(t)
			maxLatency := f.trackLatency()
			load, ids := f.newOverflowLoad(blockedCount)
			for range 20 {
				ids = append(ids, f.sendOnChannels(blockedCount, newTimedSend("", 4*ir.Minute))...)
				load.sendMessages(2*ir.Second, 400)
			}
			expectAtMost(t, "the latency of the other channels in ms", uint64(*maxLatency), 2000)
			f.Run(2 * ir.Second)
			expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, uint64(load.sendCount))
			f.Finish(10 * ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, ids...)
		})
	}
}

func TestGapDelaysNoChannelOfTheOverflowGroup(t *testing.T) {
	f := newFixture(t)
	load, maxLatency := f.newMixedLoad(200), f.trackLatency()
	load.sendMessages(3*ir.Second, 400)
	f.hub.IsDown = true
	load.sendMessages(25*ir.Second, 400)
	ids := append(f.sendOnChannels(1, newPinnedSend(ir.Hour)), f.sendOnChannels(1, newTimedSend("", 4*ir.Minute))...)
	*maxLatency = 0
	load.sendMessages(30*ir.Second, 400)
	expectAtMost(t, "the latency of the other channels in ms", uint64(*maxLatency), 2000)
	f.Run(2 * ir.Second)
	expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, uint64(load.sendCount))
	f.hub.IsDown = false
	f.Finish(2 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}
