package linkstate

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// minFlushInterval is the least time between two rounds in which new advertisements are logged and passed on.
	minFlushInterval = 100 * time.Millisecond
	// A neighbour that a revision adds sends heartbeats only once it has applied that revision too. Its silence counts
	// after its finality delay and rolloutTimeout.
	rolloutTimeout = 10 * time.Second
)

// session is the state of one period in which the replica leads and serves.
type session struct {
	monitor *Monitor
	// id is not 0.
	id uint64
	// gateway, registry and now are valid inside runEvent.
	gateway  Gateway
	registry *registry.Registry
	now      ir.Time

	// neighbours and floodTrees are derived from neighboursRegistry.
	neighbours         []*neighbour
	floodTrees         floodTrees
	neighboursRegistry *registry.Registry
	// tickCount counts the ticks under rules version 4.
	tickCount int
	database  database
	// logged has this session's last report per link and reporter. No later one can be in the log.
	logged map[reportKey]ir.LinkReport

	// hints has the last measurement of each of this ledger's queues that is late.
	hints []congestion.Hint
	// measuredAt, commitPosition and applyPosition are those of the last measureQueues.
	measuredAt                    ir.Time
	commitPosition, applyPosition uint64

	// busyTicksLeft is positive while the leader is busy.
	busyTicksLeft int
	// tickLevel is that of this leader's heartbeats.
	tickLevel byte
	// load is the last result of summarizeLoad, and loggedLoad this session's last report in the log, or nil.
	load       ir.LoadReport
	loggedLoad *ir.LoadReport

	nextFlushAt time.Duration
	isFlushDue  bool
}

func newSession(monitor *Monitor) *session {
	return &session{
		monitor: monitor, id: monitor.env.Random().Uint64() | 1, logged: map[reportKey]ir.LinkReport{},
		database: database{byLedger: map[ir.LedgerID]*advertisement{}},
	}
}

// runEvent runs handle unless the session has ended, or the ledger is stopped or has earlier rules.
func (s *session) runEvent(handle func()) {
	m := s.monitor
	if m.updateSession(); m.session != s {
		return
	}
	m.Inspect(func(machine statemachine.Machine) {
		gateway, ok := machine.(Gateway)
		if !ok || gateway.CheckRollback() != nil {
			return
		}
		s.gateway, s.registry, s.now = gateway, gateway.GetRegistry(), m.GetTime()
		if s.registry != s.neighboursRegistry {
			s.updateNeighbours()
		}
		if s.registry.GetLedger(m.config.Ledger).HasRulesV4() {
			handle()
		}
	})
}

// hasHeartbeats is false for a ledger with earlier rules, which may run a release that sends none.
func hasHeartbeats(profile *registry.Profile) bool {
	return !profile.Link.Removed && profile.From.HasRulesV4() && profile.To.HasRulesV4()
}

// updateNeighbours follows the registry.
func (s *session) updateNeighbours() {
	previous, isRevision := s.neighbours, s.neighboursRegistry != nil
	s.neighbours, s.neighboursRegistry = nil, s.registry
	s.floodTrees = newFloodTrees(s.registry, s.monitor.config.Ledger)
	for _, profile := range s.registry.GetOutbound(s.monitor.config.Ledger) {
		if !hasHeartbeats(profile) {
			continue
		}
		peer := findNeighbour(s.neighbours, profile.To.ID)
		if peer == nil {
			if peer = findNeighbour(previous, profile.To.ID); peer == nil {
				peer = &neighbour{ledger: profile.To.ID, heardAt: s.now}
				if isRevision {
					peer.silentTickCount = -int((profile.To.FinalityDelay.Std() + rolloutTimeout) / tickInterval)
				}
			}
			peer.links = slices.DeleteFunc(peer.links, func(link *outboundLink) bool {
				return s.registry.GetProfile(link.id).Link.Removed
			})
			s.neighbours = append(s.neighbours, peer)
		}
		if peer.findLink(profile.ID) == nil {
			peer.links = append(peer.links, &outboundLink{id: profile.ID})
		}
	}
}

func (s *session) handleTick() {
	if s.monitor.session != s {
		return
	}
	s.monitor.env.After(tickInterval, s.handleTick)
	s.runEvent(func() {
		if s.tickCount++; s.tickCount == 1 {
			s.inheritLimits()
		} else if s.tickCount == firstAdvertisementTickCount {
			s.resumeHoldDowns()
		}
		for _, peer := range s.neighbours {
			peer.countTick(s.hasLateEnd(peer))
		}
		s.measureCPU()
		s.exchangeTickLevels()
		s.measureQueues()
		s.sendLimits()
		s.advertiseState()
		s.reportLoad()
		s.logReports()
		for _, peer := range s.neighbours {
			s.sendHeartbeat(peer, peer.acknowledgedSerial)
		}
	})
}

// scheduleFlush logs and passes on the database's new advertisements as soon as minFlushInterval allows.
func (s *session) scheduleFlush() {
	if s.isFlushDue {
		return
	}
	env := s.monitor.env
	s.isFlushDue = true
	env.After(max(s.nextFlushAt-env.Elapsed(), 0), func() {
		s.isFlushDue, s.nextFlushAt = false, env.Elapsed()+s.getFlushInterval()
		s.runEvent(func() {
			s.reportLoad()
			s.logReports()
			for _, peer := range s.neighbours {
				if peer.isReachable() && peer.sentSerial < peer.urgentSerial {
					s.sendHeartbeat(peer, peer.sentSerial)
				}
			}
		})
	})
}
