package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// countListedChannels returns the numbers of stalled and closed channels on all pages, and fails if one is repeated.
func (f *fixture) countListedChannels(ledgerName string) (stalledCount, closedCount int) {
	ledger, names := f.GetLedger(ledgerName), map[string]bool{}
	for page := ledger.GetOverview(f.Now).ChannelPage; ; {
		expectAtMost(f.t, "the page length", uint64(len(page.StalledChannels)+len(page.ClosedChannels)), 1000)
		for _, channel := range page.StalledChannels {
			names["stalled "+channel.Channel], stalledCount = true, stalledCount+1
		}
		for _, channel := range page.ClosedChannels {
			names["closed "+channel.Channel], closedCount = true, closedCount+1
		}
		if len(page.NextChannelToken) == 0 {
			expectEqual(f.t, "the count of distinct channels", len(names), stalledCount+closedCount)
			return stalledCount, closedCount
		}
		var err *ir.Error
		page, err = ledger.ListChannels(page.NextChannelToken)
		expectCode(f.t, err, "")
	}
}

func TestPagesListEveryStalledAndClosedChannel(t *testing.T) {
	// The first page ends in the closed channels, at their start, and in the stalled ones.
	for _, channelCount := range []int{700, 1000, 1300} {
		t.Run(fmt.Sprint(channelCount, " channels"), func(t *testing.T) {
			f := newFixture(t)
			expiring := newTimedSend("", 2*ir.Second)
			f.hub.IsDown, f.GetLedger("bypass").IsDown = true, true
			f.sendOnChannels(channelCount, expiring)
			f.Run(3 * ir.Second)
			f.hub.IsDown, f.GetLedger("bypass").IsDown = false, false
			f.Settle(ir.Minute)

			isSuccessor := func(packet *ir.Packet) bool { return readHeader(packet).ChannelSequence != 1 }
			f.GetLink("hub", "alpha").Filter, f.GetLink("bypass", "alpha").Filter = isSuccessor, isSuccessor
			var sends []ir.Operation
			for index := range 2 * channelCount {
				send := newOrderedSend(fmt.Sprint("c", index/2))
				send.Destination, sends = alpha, append(sends, send)
			}
			f.beta.Execute(sends...)
			f.Run(2 * ir.Second)

			stalledCount, closedCount := f.countListedChannels("alpha")
			expectEqual(t, "the stalled count", stalledCount, channelCount)
			expectEqual(t, "the closed count", closedCount, channelCount)
		})
	}
}

func TestChannelListRefusesAnotherToken(t *testing.T) {
	_, err := newFixture(t).alpha.ListChannels([]byte("application key"))
	expectCode(t, err, ir.CodeInvalidArgument)
}
