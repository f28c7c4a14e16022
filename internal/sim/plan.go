package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// realWindow is the optimistic protocol's default. A run with it simulates about an hour, so only
	// realWindowPercent of the seeds have it, and shortWindowPercent have a window of seconds.
	realWindow                            = 10 * ir.Minute
	realWindowPercent, shortWindowPercent = 4, 40

	// In one of skewedSeedInterval seeds, every clock is off by a constant of up to maxClockSkew.
	skewedSeedInterval             = 3
	maxClockSkew       ir.Duration = 100

	// userClient is the client besides topology.AdministratorClient.
	userClient = "user"
)

// plan is the parameters that a seed draws before its run.
type plan struct {
	// topology joins consecutive ledgers with its first links, which are never removed. Its other
	// links are alternate paths.
	topology *topology.Topology
	// window is the challenge window of the optimistic links, or 0 if there is none.
	window ir.Duration
	// requestInterval and faultInterval are means.
	requestInterval, faultInterval time.Duration
	// faults is a random subset of all kinds, so that rare combinations are frequent in some seeds.
	faults []fault
	// hasSmallLogs makes replicas commit and compact often, so that they catch up from snapshots.
	hasSmallLogs bool
	// hasBursts adds transactions with enough sends or bytes to exceed the bounds of one block or batch.
	hasBursts bool
	// hasSavedTime means that no machine reboots. Without it, every restart is a reboot.
	hasSavedTime bool
	// maxClockSkew bounds the constant offsets of the processes' clocks from true time.
	maxClockSkew ir.Duration
	bounds       block.Bounds
}

func (s *simulation) generatePlan() plan {
	p := plan{
		requestInterval: drawElement[time.Duration](s, 200, 300, 500) * time.Millisecond,
		faultInterval:   drawElement[time.Duration](s, 250, 500, 1000) * time.Millisecond,
		hasSmallLogs:    s.drawChance(60),
		hasBursts:       s.drawChance(5),
		hasSavedTime:    s.result.Seed%8 >= 4, // independent of the incident and the skew
	}
	if s.result.Seed%skewedSeedInterval == 1 {
		p.maxClockSkew = maxClockSkew
		s.count("run/skewed_clocks")
	}
	ledgerCount := drawElement(s, 2, 3, 3, 3, 4, 4, 5, 5)
	switch percentile := s.random.IntN(100); {
	case percentile < realWindowPercent:
		p.window, ledgerCount = realWindow, min(ledgerCount, drawElement(s, 3, 3, 3, 5))
		s.count("run/real_window")
	case percentile < realWindowPercent+shortWindowPercent:
		p.window = drawElement[ir.Duration](s, 1000, 2000, 4000)
		s.count("run/short_window")
	}
	p.topology = &topology.Topology{
		Clients: []topology.Client{{Name: userClient}},
		Signers: map[string]topology.Signers{committee.RoleAttestor: {Size: 3, Threshold: 2}},
	}
	for index := range ledgerCount {
		p.topology.Ledgers = append(p.topology.Ledgers, s.generateLedger(&p, index))
	}
	s.generateLinks(&p)
	faults := drawPermutation(s, listFaults())
	p.faults = faults[:3+s.random.IntN(len(faults)-2)]
	p.bounds = s.drawBounds()
	return p
}

func (s *simulation) generateLedger(p *plan, index int) topology.Ledger {
	generated := topology.Ledger{
		Name: string(rune('a' + index)), Replicas: drawElement(s, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 7),
		FinalityDelay: drawElement[ir.Duration](s, 100, 250, 400, 400, 600, 1000),
	}
	// A quota of a few messages can cost a round trip per message, which no fixed bound covers for a
	// burst or with the real window.
	if !p.hasBursts && p.window != realWindow && s.drawChance(20) {
		generated.RateLimit = drawElement[uint32](s, 0, 5)
		generated.Limits = topology.Limits{
			BacklogBytes: drawElement[uint64](s, 0, 4<<10), OutboxBytes: drawElement[uint64](s, 0, 4<<10),
			EarlyBytes: drawElement[uint64](s, 0, 2<<10), HistoryBytes: drawElement[uint64](s, 0, 8<<10),
			DeferredBytes: drawElement[uint64](s, 0, 2<<10),
		}
	}
	return generated
}

func (s *simulation) generateLinks(p *plan) {
	ledgers, links := p.topology.Ledgers, []topology.Link(nil)
	addLink := func(low, high int) {
		added := topology.Link{
			Between:  []string{ledgers[low].Name, ledgers[high].Name},
			Protocol: drawElement(s, lightclient.Name, committee.Name),
		}
		if !p.hasBursts && s.drawChance(10) {
			added.RateLimit = 5
		}
		if !slices.ContainsFunc(links, func(link topology.Link) bool {
			return slices.Equal(link.Between, added.Between) && link.Protocol == added.Protocol
		}) {
			links = append(links, added)
		}
	}
	for index := range len(ledgers) - 1 {
		addLink(index, index+1)
	}
	for range s.random.IntN(3) {
		low := s.random.IntN(len(ledgers) - 1)
		addLink(low, low+1+s.random.IntN(len(ledgers)-1-low))
	}
	if p.window > 0 {
		link := &links[s.random.IntN(len(links))]
		link.Protocol = optimistic.Name
		link.ChallengeWindow = p.window
	}
	p.topology.Links = links
}
