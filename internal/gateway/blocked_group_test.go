package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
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

// expectResendInOverflowGroup loses a message of the blocked channels' overflow group between hubName and beta, and
// requires that it executes. A blocked message at the start of that group would keep it from being resent.
func (l *mixedLoad) expectResendInOverflowGroup(hubName string) {
	f := l.fixture
	f.t.Helper()
	results := f.alpha.Execute(newTimedSend("lossy", ir.Minute), newTimedSend("lossy", 4*ir.Minute))
	l.sendCount += len(results)
	link, id, isLost := f.GetLink(hubName, "beta"), results[1].Sent[0], false
	link.Filter = func(packet *ir.Packet) bool {
		isDropped := !isLost && readHeader(packet).ID == id
		isLost = isLost || isDropped
		return !isDropped
	}
	l.sendMessages(10*ir.Second, 400)
	expectEqual(f.t, "whether the first attempt was lost", isLost, true)
	expectEqual(f.t, "the verdict of the lost message", f.getVerdict(id), ir.VerdictExecuted)
}

func TestSlowPredecessorDelaysNoChannelOfTheOverflowGroup(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, blockedCount := range []int{1, 60} {
		t.Run(fmt.Sprint(blockedCount, " blocked channels"), func(t *testing.T) {
			forRules3AndReports(t, func(t *testing.T, f *fixture) {
				maxLatency := f.trackLatency()
				load, ids := f.newOverflowLoad(blockedCount)
				for range 20 {
					ids = append(ids, f.sendOnChannels(blockedCount, newTimedSend("", 4*ir.Minute))...)
					load.sendMessages(2*ir.Second, 400)
				}
				expectAtMost(t, "the latency of the other channels in ms", uint64(*maxLatency), 2000)
				load.expectResendInOverflowGroup("hub")
				f.Run(2 * ir.Second)
				expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, uint64(load.sendCount))
				expectEqual(t, "the final executed count", int(f.Finish(10*ir.Minute).Executed), load.sendCount+len(ids))
			})
		})
	}
}

func TestGapDelaysNoChannelOfTheOverflowGroup(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// During a pause of the load, no outcome shows that the path of the overflow group works.
	for _, pause := range []ir.Duration{0, 5 * ir.Second} {
		t.Run(fmt.Sprint("pause of ", pause, " ms"), func(t *testing.T) {
			f := newFixture(t)
			load, maxLatency := f.newMixedLoad(200), f.trackLatency()
			load.sendMessages(3*ir.Second, 400)
			f.hub.IsDown = true
			load.sendMessages(25*ir.Second, 400)
			ids := append(f.sendOnChannels(1, newPinnedSend(ir.Hour)), f.sendOnChannels(1, newTimedSend("", 4*ir.Minute))...)
			*maxLatency = 0
			f.Run(pause)
			load.sendMessages(30*ir.Second, 400)
			expectAtMost(t, "the latency of the other channels in ms", uint64(*maxLatency), 2000)
			load.expectResendInOverflowGroup("bypass")
			f.Run(2 * ir.Second)
			expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, uint64(load.sendCount))
			f.hub.IsDown = false
			f.Finish(2 * ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, ids...)
		})
	}
}

// 63 channels with two timeouts fill the channel groups, so further ones share an overflow group per timeout.
func TestOverflowGroupLeavesADeadHub(t *testing.T) {
	for _, channelCount := range []int{63, 70} {
		t.Run(fmt.Sprint(channelCount, " channels"), func(t *testing.T) {
			f, timeouts := newFixture(t), []ir.Duration{ir.Minute, 12 * ir.Second}
			channelLengths, sendCount := map[string]int{}, 0
			sendMessages := func(duration ir.Duration, channelCount int) {
				for end := f.Now.Add(duration); f.Now < end; f.Run(100) {
					var sends []ir.Operation
					for range 30 {
						channel := fmt.Sprint("c", sendCount%channelCount)
						sends = append(sends, newTimedSend(channel, timeouts[channelLengths[channel]%len(timeouts)]))
						channelLengths[channel]++
						sendCount++
					}
					f.alpha.Post(sends...)
				}
			}
			sendMessages(8*ir.Second, channelCount)
			f.hub.IsDown = true
			sendMessages(32*ir.Second, channelCount+4)
			f.Run(20 * ir.Second)
			expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, uint64(sendCount))
		})
	}
}
