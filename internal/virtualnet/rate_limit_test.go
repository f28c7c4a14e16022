package virtualnet_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

// The ledgers of startStar. The heavy sources follow lightSource.
const (
	starDestination ir.LedgerID = 2 + iota
	lightSource
	firstHeavySource
)

const starRateLimit = 200

// fanOutApplication answers an empty message with starRateLimit messages to the destination of startStar.
type fanOutApplication struct{ inbox.Application }

func (fanOutApplication) Name() string { return "fan-out" }

func (fanOutApplication) OnMessage(ctx app.Context, message app.Message) (_ []byte, err error) {
	for index := 0; index < starRateLimit && len(message.Payload) == 0 && err == nil; index++ {
		_, err = ctx.Send(app.Send{Destination: "destination", Payload: []byte("x")})
	}
	return nil, err
}

// startStar links a light and heavyCount heavy sources to a hub, whose link to the destination has starRateLimit.
func startStar(t *testing.T, heavyCount int, sourceFinality time.Duration) *pair {
	t.Helper()
	t.Parallel()
	ledgers := `
ledgers:
  - {name: hub, replicas: 4, finality_delay_ms: 200}
  - {name: destination, replicas: 4, finality_delay_ms: 200}`
	links := fmt.Sprintf("\nlinks:\n  - {between: [hub, destination], protocol: light_client, rate_limit: %d}", starRateLimit)
	for index := range 1 + heavyCount {
		ledgers += fmt.Sprintf("\n  - {name: source-%d, replicas: 4, finality_delay_ms: %d}", index, sourceFinality.Milliseconds())
		links += fmt.Sprintf("\n  - {between: [source-%d, hub], protocol: light_client}", index)
	}
	n := &pair{t: t}
	description, err := topology.Parse([]byte(ledgers + links))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}, fanOutApplication{}}})
	n.requireNoError(err)
	n.current = n.Registry
	n.World.RunFor(5*time.Second + sourceFinality)
	return n
}

func TestHeavySourcesOnARateLimitedLinkExpireNoMessageOfALightOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const heavyCount, duration = 3, 40 * time.Second
	for name, test := range map[string]struct {
		transactionLength int
		// The light source starts at lightStart. Small transactions fill the link once, until the congestion limits start.
		lightStart   time.Duration
		lightTimeout ir.Duration
	}{
		"large transactions":                    {1000, 0, 4 * ir.Second},
		"small transactions":                    {20, 0, 5 * ir.Second},
		"small transactions under their limits": {20, 16 * time.Second, 3 * ir.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := startStar(t, heavyCount, 300*time.Millisecond)
			var heavy, light offeredLoad
			for elapsed := time.Duration(0); elapsed < duration; elapsed += loadInterval {
				for index := range ir.LedgerID(heavyCount) {
					n.offerLoad(&heavy, firstHeavySource+index, test.transactionLength, &ir.Send{Destination: starDestination, Application: inbox.Name})
				}
				if elapsed >= test.lightStart {
					n.offerLoad(&light, lightSource, 1, &ir.Send{Destination: starDestination, Application: inbox.Name, Timeout: test.lightTimeout})
				}
				n.World.RunFor(loadInterval)
			}
			if count, expected := n.getOverview(starDestination).Totals.Executed, uint64(0.85*starRateLimit*duration.Seconds()); count < expected {
				t.Errorf("%d messages have executed, expected at least %d", count, expected)
			}
			isDecided := func() bool {
				totals := n.getOverview(starDestination).Totals
				return totals.Executed+totals.Failed == uint64(heavy.savedCount+light.savedCount)
			}
			if n.World.RunFor(time.Second); !n.World.RunUntil(isDecided, 30*time.Second) {
				t.Errorf("the load %+v is not decided 30 s after its end", heavy)
			}
			if count := n.getOverview(starDestination).Totals.Failed; count > 0 || light.refusedCount > 0 {
				t.Errorf("%d messages of the light source have expired and %d were refused, expected 0", count, light.refusedCount)
			}
		})
	}
}

func TestExcessOfAnIdleSourceDoesNotWaitForItsFinalityAgain(t *testing.T) {
	const finalityDelay = 12 * time.Second
	const hub ir.LedgerID = 1
	send := &ir.Send{Destination: starDestination, Application: inbox.Name}
	for name, test := range map[string]struct {
		source             ir.LedgerID
		send               *ir.Send
		transactionLengths []int
		expectedCount      uint64
	}{
		"one transaction":    {lightSource, send, []int{starRateLimit}, starRateLimit},
		"small transactions": {lightSource, send, []int{40, starRateLimit / 2}, 40 + starRateLimit/2},
		"a handler":          {hub, &ir.Send{Destination: lightSource, Application: fanOutApplication{}.Name()}, []int{1}, starRateLimit},
	} {
		t.Run(name, func(t *testing.T) {
			n := startStar(t, 0, finalityDelay)
			n.World.RunFor(2 * finalityDelay)
			for _, length := range test.transactionLengths {
				n.offerLoad(&offeredLoad{}, test.source, length, test.send)
			}
			n.World.RunFor(finalityDelay + 4*time.Second)
			if count := n.getOverview(starDestination).Totals.Executed; count != test.expectedCount {
				t.Errorf("%d messages have executed 4 s after their finality, expected %d", count, test.expectedCount)
			}
			n.World.RunFor(6 * finalityDelay)
			idleHeight := n.getOverview(lightSource).Height
			n.World.RunFor(10 * time.Second)
			if count := n.getOverview(lightSource).Height - idleHeight; count > 0 {
				t.Errorf("the idle source has made %d blocks in 10 s, expected 0", count)
			}
		})
	}
}

func TestNewLeaderOfAnIdleSourceContinuesWithItsExcess(t *testing.T) {
	const finalityDelay = 12 * time.Second
	n := startStar(t, 0, finalityDelay)
	n.World.RunFor(2 * finalityDelay)
	n.offerLoad(&offeredLoad{}, lightSource, starRateLimit, &ir.Send{Destination: starDestination, Application: inbox.Name})
	n.World.RunFor(300 * time.Millisecond)
	n.World.Crash(n.GetLeader(lightSource))
	n.World.RunFor(finalityDelay + 7*time.Second)
	if count := n.getOverview(starDestination).Totals.Executed; count != starRateLimit {
		t.Errorf("%d messages have executed 7 s after their finality, expected %d", count, starRateLimit)
	}
}
