package linkstate

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// minFlushInterval is the least time between two rounds in which new advertisements are logged and passed on.
const minFlushInterval = 100 * time.Millisecond

// session is the state of one period in which the replica leads and serves.
type session struct {
	monitor *Monitor
	// id is not 0.
	id uint64
	// gateway, registry and now are valid inside runEvent.
	gateway  Gateway
	registry *registry.Registry
	now      ir.Time

	// neighbours is derived from neighboursRegistry.
	neighbours         []*neighbour
	neighboursRegistry *registry.Registry
	// tickCount counts the ticks under rules version 4.
	tickCount int
	database  database
	// logged has this session's last report per link and reporter. No later one can be in the log.
	logged map[reportKey]ir.LinkReport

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
		if !ok || gateway.CheckRollback() != nil || !gateway.GetRegistry().GetLedger(m.config.Ledger).HasRulesV4() {
			return
		}
		s.gateway, s.registry, s.now = gateway, gateway.GetRegistry(), m.GetTime()
		if s.registry != s.neighboursRegistry {
			s.updateNeighbours()
		}
		handle()
	})
}

// updateNeighbours follows the registry. A ledger with earlier rules may run a release that sends no heartbeats.
func (s *session) updateNeighbours() {
	previous := s.neighbours
	s.neighbours, s.neighboursRegistry = nil, s.registry
	for _, profile := range s.registry.GetOutbound(s.monitor.config.Ledger) {
		if profile.Link.Removed || !profile.To.HasRulesV4() {
			continue
		}
		peer := findNeighbour(s.neighbours, profile.To.ID)
		if peer == nil {
			if peer = findNeighbour(previous, profile.To.ID); peer == nil {
				peer = &neighbour{ledger: profile.To.ID, heardAt: s.now}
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
		s.tickCount++
		for _, peer := range s.neighbours {
			peer.countTick()
		}
		s.advertiseFaults()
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
		s.isFlushDue, s.nextFlushAt = false, env.Elapsed()+minFlushInterval
		s.runEvent(func() {
			s.logReports()
			for _, peer := range s.neighbours {
				if peer.isReachable() && peer.sentSerial < s.database.serial {
					s.sendHeartbeat(peer, peer.sentSerial)
				}
			}
		})
	})
}
