package linkstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// firstAdvertisementTickCount is the tick by which a new leader has found its predecessor's faults again.
	firstAdvertisementTickCount = 2 + max(unreachableTickCount, stalledTickCount, slowTickCount)
	// heldSinceMargin covers the time in which a batch that is ready reaches its receiver.
	heldSinceMargin = 2 * ir.Second
	// For limitedHoldTime, a source prefers any path that is at most limitedDetour slower to one for which it refuses sends.
	limitedHoldTime, limitedDetour = ir.Minute, 750
)

type reportKey struct {
	link     ir.LinkID
	reporter ir.LedgerID
}

// listOwnReports returns the faults of this ledger's links, ordered by link. A report that says the same as one in
// previous, which may be nil, is kept unchanged.
func (s *session) listOwnReports(previous *advertisement) (reports []ir.LinkReport) {
	addReport := func(report ir.LinkReport) {
		report.Reporter, report.Time, report.HeldSince = s.monitor.config.Ledger, s.now, max(report.HeldSince, 0)
		known := previous.findReport(report.Link)
		if known.Fault == report.Fault && known.Delay == report.Delay && known.HeldSince <= report.HeldSince {
			report = known
		}
		reports = append(reports, report)
	}
	for _, peer := range s.neighbours {
		for _, link := range peer.links {
			switch fault := link.detector.fault; fault {
			case ir.LinkSlow:
				addReport(ir.LinkReport{Link: link.id, Fault: fault, Delay: link.detector.delay})
			case ir.LinkUnreachable: // The neighbour cannot report its own direction.
				inbound := s.registry.GetProfile(link.id.Reverse())
				heldSince := peer.heardAt.Add(-inbound.From.FinalityDelay - inbound.Link.ChallengeWindow - heldSinceMargin)
				addReport(ir.LinkReport{Link: inbound.ID, Fault: fault, HeldSince: heldSince})
				fallthrough
			case ir.LinkStalled:
				addReport(ir.LinkReport{Link: link.id, Fault: fault, HeldSince: s.getHeldSince(link)})
			}
		}
	}
	slices.SortFunc(reports, func(a, b ir.LinkReport) int { return cmp.Compare(a.Link, b.Link) })
	return reports[:min(len(reports), maxReportCount)]
}

// getHeldSince returns the time of the oldest batch that a stopped link holds, or else of the first that it may get.
func (s *session) getHeldSince(link *outboundLink) ir.Time {
	queue := deliveryQueue
	if link.detector.fault == ir.LinkStalled && link.detector.blockedTickCounts[deliveryQueue] == 0 {
		queue = claimQueue
	}
	finalTime := s.now.Add(-s.registry.GetProfile(link.id).From.FinalityDelay - heldSinceMargin)
	return cmp.Or(s.gateway.GetNextBatchTime(link.id, link.sample[queue].position), finalTime)
}

// resumeHoldDowns runs before a new leader's first advertisement. It could not find those faults again, because their
// links have no traffic.
func (s *session) resumeHoldDowns() {
	previous := s.database.byLedger[s.monitor.config.Ledger]
	for _, peer := range s.neighbours {
		for _, link := range peer.links {
			if report := previous.findReport(link.id); report.Fault == ir.LinkSlow && report.Delay == 0 {
				link.detector.resumeHoldDown(s.now.Sub(report.Time) - ir.Duration(s.tickCount)*ir.Duration(tickInterval.Milliseconds()))
			}
		}
	}
}

// advertiseState signs a new advertisement if the database's differs from this leader's view. A new leader waits for
// firstAdvertisementTickCount, because the absence of a fault is no evidence before.
func (s *session) advertiseState() (isSigned bool) {
	config := &s.monitor.config
	previous := s.database.byLedger[config.Ledger]
	next := &advertisement{
		ledger: config.Ledger, epoch: s.registry.GetValidators(config.Ledger).Active, sequence: uint64(s.now),
		signer: s.findMember(config.Ledger, s.monitor.env.Name()), reports: s.listOwnReports(previous), hints: s.hints,
		isBusy: s.busyTicksLeft > 0,
	}
	if previous != nil && previous.epoch == next.epoch {
		if slices.Equal(previous.reports, next.reports) && slices.Equal(previous.hints, next.hints) && previous.isBusy == next.isBusy {
			return false
		}
		next.sequence = min(max(next.sequence, previous.sequence+1), maxSequence)
	}
	if s.tickCount < firstAdvertisementTickCount || !s.database.isNew(next) {
		return false
	}
	if next.sign(s.registry, config.Keyring) != nil {
		return false // The replica logs that it lacks its key.
	}
	s.addAdvertisement(next)
	s.logChanges(previous, next)
	return true
}

func (s *session) logChanges(previous, next *advertisement) {
	for _, peer := range s.neighbours {
		for _, link := range peer.links {
			if fault := next.findReport(link.id).Fault; fault != previous.findReport(link.id).Fault {
				s.monitor.env.Logger().Info("advertising the state of a link", "link", s.registry.FormatLink(link.id),
					"fault", fault.String())
			}
		}
	}
}

// logReports makes the ledger's table of links agree with the database. It leaves the entries of a ledger whose
// advertisement it lacks.
func (s *session) logReports() {
	table := map[reportKey]ir.LinkReport{}
	for _, report := range s.gateway.ListLinkReports() {
		table[reportKey{report.Link, report.Reporter}] = report
	}
	defer s.setPendingFaults(maps.Clone(table))
	maps.Copy(table, s.logged)
	var changes []ir.LinkReport
	for key, report := range table {
		advertised := s.database.byLedger[key.reporter]
		switch {
		case report.Fault == 0 || advertised.findReport(key.link).Fault != 0:
		case report.Fault == ir.LinkLimited:
			if s.now.Sub(report.Time) > limitedHoldTime {
				changes = append(changes, ir.LinkReport{Link: key.link, Reporter: key.reporter, Time: s.now})
			}
		case advertised != nil:
			changes = append(changes, ir.LinkReport{Link: key.link, Reporter: key.reporter, Time: ir.Time(advertised.sequence)})
		}
	}
	for _, profile := range s.listStarvingLinks() {
		key := reportKey{profile.ID, profile.To.ID}
		if table[key].Fault == 0 && s.database.byLedger[key.reporter].findReport(key.link).Fault == 0 {
			table[key] = ir.LinkReport{Link: key.link, Reporter: key.reporter, Time: s.now, Fault: ir.LinkLimited, Delay: limitedDetour}
			changes = append(changes, table[key])
		}
	}
	for _, advertised := range s.database.advertisements {
		for _, report := range advertised.reports {
			profile := s.registry.GetProfile(report.Link)
			isOwnLink := profile != nil && (profile.From.ID == report.Reporter || profile.To.ID == report.Reporter)
			if isOwnLink && table[reportKey{report.Link, report.Reporter}] != report {
				changes = append(changes, report)
			}
		}
	}
	slices.SortFunc(changes, func(a, b ir.LinkReport) int {
		return cmp.Or(cmp.Compare(a.Link, b.Link), cmp.Compare(a.Reporter, b.Reporter))
	})
	for _, report := range changes {
		if s.monitor.Include(report.Encode()) {
			s.logged[reportKey{report.Link, report.Reporter}] = report
		}
	}
}

// setPendingFaults tells the gateway the links with a logged fault that applied, the ledger's table, lacks.
func (s *session) setPendingFaults(applied map[reportKey]ir.LinkReport) {
	var links []ir.LinkID
	for key, report := range s.logged {
		if report.Fault != 0 && applied[key].Fault == 0 {
			links = append(links, key.link)
		}
	}
	s.gateway.SetPendingFaults(sortUnique(links), s.now)
}
