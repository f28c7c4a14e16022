package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// falseReportInterval is the longest time between two false reports of one link.
const falseReportInterval = time.Second

// injectFalseReports makes an end of one link lie about it for a while.
func (s *simulation) injectFalseReports() bool {
	s.World.After(s.drawFaultDuration(), s.startFalseReports())
	return true
}

// drawFalseLoad returns a queue on the link of profile, or on every ledger. The last one stays until the true load changes.
func (s *simulation) drawFalseLoad(profile *registry.Profile) *ir.LoadReport {
	load := &ir.LoadReport{QueuedLinks: []ir.LinkID{profile.ID}}
	if drawElement(s, false, true) {
		for _, l := range s.ledgers {
			load.LateLedgers = append(load.LateLedgers, l.id)
		}
		slices.Sort(load.LateLedgers)
	}
	return load
}

// startFalseReports logs random reports of one link and of the load on every ledger, until the returned function is called.
// The leaders' monitors withdraw each false fault, so the link also flaps. The link's sender gives false hints.
func (s *simulation) startFalseReports() (stop func()) {
	profile := drawElement(s, s.Registry.GetOutbound(s.drawLedger().id)...)
	s.logger.Info("reports of a link are false", "link", profile.ID)
	isStopped := false
	var logReport func()
	logReport = func() {
		if isStopped {
			return
		}
		report := ir.LinkReport{
			Link: profile.ID, Reporter: drawElement(s, profile.From.ID, profile.To.ID),
			Fault:     drawElement(s, 0, ir.LinkUnreachable, ir.LinkStalled, ir.LinkSlow),
			HeldSince: drawElement[ir.Time](s, 0, ir.MaxTime), Delay: drawElement(s, 0, ir.Second, ir.Hour),
		}
		load := s.drawFalseLoad(profile)
		for _, l := range s.ledgers {
			if leader := s.GetLeader(l.id); leader != "" {
				s.World.Post(leader, func() {
					s.GetReplica(leader).Include(report.Encode())
					s.GetReplica(leader).Include(load.Encode())
				})
			}
		}
		s.World.After(s.drawDuration(falseReportInterval), logReport)
	}
	logReport()
	stopHints := s.startFalseHints(profile.From.ID)
	return func() {
		isStopped = true
		stopHints()
	}
}
