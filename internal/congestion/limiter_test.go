package congestion

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// The ledgers and links of newRegistry. hubToRollup has a challenge window of 10 minutes.
const (
	source, hub, rollup      ir.LedgerID = 1, 2, 3
	sourceToHub, hubToRollup ir.LinkID   = 2, 4
	startTime                ir.Time     = 1_800_000_000_000
)

func newRegistry(t testing.TB) *registry.Registry {
	description, err := topology.Parse([]byte(`
ledgers:
  - {name: source, replicas: 4, finality_delay_ms: 500}
  - {name: hub, replicas: 4, finality_delay_ms: 500}
  - {name: rollup, replicas: 4, finality_delay_ms: 500}
links: [{between: [source, hub], protocol: light_client}, {between: [hub, rollup], protocol: optimistic}]`))
	if err != nil {
		t.Fatal(err)
	}
	built, err := topology.Build(description, topology.Options{
		Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{}),
	})
	if err != nil {
		t.Fatal(err)
	}
	return built.Registry
}

func TestAdmissionGivesMaxMinFairRates(t *testing.T) {
	current, path := newRegistry(t), ir.NewPath(sourceToHub)
	clients := []struct {
		name                        string
		offered, expected, admitted int64
	}{{"a", 100, 100, 0}, {"b", 250, 250, 0}, {"c", 600, 325, 0}, {"d", 5000, 325, 0}}
	var admission Admission
	const seconds = 100
	for now := startTime; now < startTime.Add(seconds*ir.Second); now += 20 {
		admission.setHints(Hints{{Ledger: hub, Rate: 1000}}, now)
		for index := range clients {
			c := &clients[index]
			loads := []PathLoad{{Path: path, Load: Load{Millicost: 20 * c.offered}}}
			if admission.CheckSends(current, c.name, loads, now) == nil {
				admission.AddSends(current, c.name, loads, now)
				c.admitted += c.offered / 50
			} else if c.offered == c.expected {
				t.Fatalf("client %s is within its share, and was refused", c.name)
			}
		}
	}
	for _, c := range clients {
		if rate := c.admitted / seconds; rate < c.expected-5 || rate > c.expected+5 {
			t.Errorf("client %s got %d messages per second, expected %d", c.name, rate, c.expected)
		}
	}
}

func TestHintLimitsOnlyWhatItCanKnowAndNotBelowTheMinimum(t *testing.T) {
	current, path := newRegistry(t), ir.NewPath(sourceToHub, hubToRollup)
	for name, test := range map[string]struct {
		hint     ir.CongestionHint
		age      ir.Duration
		expected ir.Duration
	}{
		"a ledger": {ir.CongestionHint{Ledger: hub, Rate: 100}, 0, 10 * ir.Second},
		"a link": {ir.CongestionHint{Ledger: hub, Link: sourceToHub, Rate: 100}, 1000,
			9 * ir.Second},
		"the source itself":         {ir.CongestionHint{Ledger: source, Rate: 100}, 0, 10 * ir.Second},
		"a rate below the minimum":  {ir.CongestionHint{Ledger: hub, Rate: 1}, 0, 1000 * ir.Second / MinRate},
		"an expired hint":           {ir.CongestionHint{Ledger: hub, Rate: 100}, HintLifetime, 0},
		"the opposite direction":    {ir.CongestionHint{Ledger: source, Link: sourceToHub.Reverse(), Rate: 100}, 0, 0},
		"behind a challenge window": {ir.CongestionHint{Ledger: rollup, Rate: 100}, 0, 0},
	} {
		limiter := Limiter{isPrediction: true}
		limiter.SetHints(Hints{test.hint}, startTime)
		limiter.AddLoad(current, "client", path, Load{Millicost: 1000 * 1000}, startTime)
		limiter.Advance(current, startTime.Add(test.age))
		if wait, _ := limiter.GetWait(current, "client", path); wait != test.expected {
			t.Errorf("%s: 1,000 messages wait %d ms, expected %d", name, wait, test.expected)
		}
	}
}

func TestLowerRateAllowsASlowerPathSooner(t *testing.T) {
	current := newRegistry(t)
	loads := []PathLoad{{Path: ir.NewPath(sourceToHub), Load: Load{Millicost: 5000 * 1000}}}
	for rate, expected := range map[uint64]ir.Duration{1: 80 * ir.Second, 100: 5 * ir.Second, 1000: 750, 4000: 500} {
		var admission Admission
		var extraFloor ir.Duration
		for now := startTime; now < startTime.Add(82*ir.Second); now += 500 {
			hints := Hints{{Ledger: hub, Rate: rate}}
			admission.setHints(hints, now)
			if extraFloor = max(extraFloor, hints[0].ExtraFloor); admission.CheckSends(current, "a", loads, now) == nil {
				admission.AddSends(current, "a", loads, now)
			}
		}
		if extraFloor != expected {
			t.Errorf("80 s at the rate %d allow an extra floor of %d ms, expected %d", rate, extraFloor, expected)
		}
	}
}
