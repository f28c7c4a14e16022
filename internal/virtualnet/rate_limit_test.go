package virtualnet_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/knownissue"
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
	n.Network, err = virtualnet.New(description, virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}})
	n.requireNoError(err)
	n.current = n.Registry
	n.World.RunFor(5*time.Second + sourceFinality)
	return n
}

func TestHeavySourcesOnARateLimitedLinkExpireNoMessageOfALightOne(t *testing.T) {
	const heavyCount, duration = 3, 40 * time.Second
	for name, test := range map[string]struct {
		transactionLength int
		// The light source starts at lightStart. Small transactions fill the link once, until the congestion limits start.
		lightStart   time.Duration
		lightTimeout ir.Duration
	}{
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

// The link stands still after each batch, which the congestion limits take for an outage.
func TestKnownIssueLargeTransactionsFloodARateLimitedLink(t *testing.T) {
	const heavyCount = 3
	n := startStar(t, heavyCount, 300*time.Millisecond)
	var heavy, light offeredLoad
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += loadInterval {
		for index := range ir.LedgerID(heavyCount) {
			n.offerLoad(&heavy, firstHeavySource+index, 1000, &ir.Send{Destination: starDestination, Application: inbox.Name})
		}
		n.offerLoad(&light, lightSource, 1, &ir.Send{Destination: starDestination, Application: inbox.Name, Timeout: 4 * ir.Second})
		n.World.RunFor(loadInterval)
	}
	knownissue.Expect(t, heavy.savedCount > 60*starRateLimit,
		fmt.Sprintf("in 10 s the sources save %d messages for a link of %d per second", heavy.savedCount, starRateLimit))
}
