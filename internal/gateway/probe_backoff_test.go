package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestAnsweredProbesCauseNoBackoff(t *testing.T) {
	const messageCount, forwardedPerAttempt = 150, 10
	f, packetCounts := newFixture(t), map[uint64]int{}
	f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool {
		packetCounts[packet.Attempt.Number]++
		return packetCounts[packet.Attempt.Number] <= forwardedPerAttempt
	}
	f.alpha.Send(messageCount, newPinnedSend(2*ir.Minute))
	f.Settle(3 * ir.Minute)
	totals := f.beta.GetOverview(f.Now).Totals
	expectEqual(t, "the execution count", totals.Executed, messageCount)
	expectEqual(t, "the count of duplicates", totals.RepeatedAttempts, 0)
}
