package linkstate

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// A leader is busy from busyFraction of its machine's CPU or of its event loop, until it has been below that for
	// busyTickCount ticks. A backlog's rate can double before a queue shows, so it must slow down well before the limit.
	busyFraction, busyTickCount = 0.6, 5 * ticksPerSecond
)

// measureCPU runs in each tick.
func (s *session) measureCPU() {
	s.busyTicksLeft = max(s.busyTicksLeft-1, 0)
	if load := s.monitor.env.GetLoad(); max(load.Utilization, load.LoopBusyFraction) >= busyFraction {
		s.busyTicksLeft = busyTickCount
	}
}

// summarizeLoad returns what the current advertisements say. It omits the old hints of a ledger that has stopped.
func (s *session) summarizeLoad() (report ir.LoadReport) {
	for _, advertised := range s.database.advertisements {
		if advertised.isBusy {
			report.BusyLedgers = append(report.BusyLedgers, advertised.ledger)
		}
		for _, hint := range advertised.hints {
			switch {
			case s.gateway.GetLimits().GetDelay(hint.Queue) < congestion.MinDelay:
			case hint.Link != 0:
				report.QueuedLinks = append(report.QueuedLinks, hint.Link)
			default:
				report.LateLedgers = append(report.LateLedgers, hint.Ledger)
			}
		}
	}
	report.QueuedLinks, report.LateLedgers = sortUnique(report.QueuedLinks), sortUnique(report.LateLedgers)
	slices.Sort(report.BusyLedgers)
	return report
}

func sortUnique[ID ir.LinkID | ir.LedgerID](ids []ID) []ID {
	slices.Sort(ids)
	return slices.Compact(ids)
}

// reportLoad gives the current load to the leader's admission, and logs it for its resends if it has changed.
func (s *session) reportLoad() {
	s.load = s.summarizeLoad()
	s.gateway.SetCurrentLoad(s.load)
	logged := s.loggedLoad
	if logged == nil {
		logged = s.gateway.GetLoggedLoad()
	}
	if report := s.load; !report.IsEqual(logged) && s.monitor.Include(report.Encode()) {
		s.loggedLoad = &report
	}
}

// hasLateEnd reports whether this ledger or peer commits or applies its blocks late.
func (s *session) hasLateEnd(peer *neighbour) bool {
	return max(s.load.GetLedgerLoad(s.monitor.config.Ledger), s.load.GetLedgerLoad(peer.ledger)) == ir.LoadQueued
}
