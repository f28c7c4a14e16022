package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/internal/netdir"
)

// byteCounter counts the received bytes by sender.
type byteCounter map[string]int

func (byteCounter) Start()                              {}
func (byteCounter) Disconnect(string)                   {}
func (c byteCounter) Receive(from string, frame []byte) { c[from] += len(frame) }

func TestFrameShaperLimitsAndDropsTheFramesOfOtherLedgers(t *testing.T) {
	world, counts := actortest.NewWorld(1, actortest.Options{}), byteCounter{}
	shaper := &frameShaper{Actor: counts, degradation: &atomic.Pointer[netdir.Degradation]{}}
	world.Start("hub", func(env actor.Environment) actor.Actor {
		shaper.env = env
		return shaper
	})
	offerFrames := func(degradation netdir.Degradation, frameCounts map[string]int) {
		shaper.degradation.Store(&degradation)
		world.Post("hub", func() {
			for _, sender := range []string{"heavy", "light", "peer"} {
				for range frameCounts[sender] {
					shaper.Receive(sender, make([]byte, 1000))
				}
			}
		})
		world.RunFor(time.Second)
	}
	frameCounts := map[string]int{"heavy": 1000, "light": 10, "peer": 1000}
	offerFrames(netdir.Degradation{BytesPerSecond: 100_000, ExemptPeers: []string{"peer"}}, frameCounts)
	if counts["heavy"] < 85_000 || counts["heavy"] > 90_000 || counts["light"] != 10_000 || counts["peer"] != 1_000_000 {
		t.Errorf("%v bytes arrived in 1 s at 100,000 per second, expected all but the heavy sender's excess", counts)
	}
	if offerFrames(netdir.Degradation{}, nil); counts["heavy"] != 1_000_000 {
		t.Errorf("%d bytes arrived after the fault, expected 1,000,000", counts["heavy"])
	}
	clear(counts)
	if offerFrames(netdir.Degradation{LossRate: 0.5}, frameCounts); counts["heavy"] < 450_000 || counts["heavy"] > 550_000 {
		t.Errorf("%d of 1,000,000 bytes arrived, expected about half", counts["heavy"])
	}
	clear(counts)
	offerFrames(netdir.Degradation{Delay: 1500 * time.Millisecond}, frameCounts)
	earlyBytes := counts["heavy"]
	if world.RunFor(time.Second); earlyBytes != 0 || counts["heavy"] != 1_000_000 {
		t.Errorf("%d bytes arrived before the delay and %d after it, expected 0 and 1,000,000", earlyBytes, counts["heavy"])
	}
}
