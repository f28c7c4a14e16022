package gatewaytest

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ReportDelay is the time from the stop of a link until its report.
const ReportDelay ir.Duration = 2500

// Report puts report into the next block of every running ledger, as their leaders do.
func (n *Network) Report(report ir.LinkReport) { n.includeInAll(&report) }

// ReportLoad is Report for the load of the network.
func (n *Network) ReportLoad(report ir.LoadReport) { n.includeInAll(&report) }

func (n *Network) includeInAll(report ir.Transaction) {
	for _, ledger := range n.Ledgers {
		if !ledger.IsDown {
			ledger.Include(report.Encode(), nil)
		}
	}
}

// reportLinks stands in for the leaders' monitors: it reports each link that is cut or has an end that is down.
func (n *Network) reportLinks() {
	for _, record := range n.Registry.Records().Ledgers {
		for _, profile := range n.Registry.GetOutbound(record.ID) {
			n.reportLink(n.GetLinkByID(profile.ID), profile)
		}
	}
}

func (n *Network) reportLink(link *Link, profile *registry.Profile) {
	sender, receiver := n.Ledgers[profile.From.ID-1], n.Ledgers[profile.To.ID-1]
	switch isStopped := link.IsCut || sender.IsDown || receiver.IsDown; {
	case !isStopped:
		if link.report.Fault != 0 {
			n.Report(ir.LinkReport{Link: link.ID, Reporter: link.report.Reporter, Time: n.Now})
		}
		link.stoppedAt, link.report = 0, ir.LinkReport{}
	case link.stoppedAt == 0:
		link.stoppedAt = n.Now
	case link.report.Fault == 0 && n.Now.Sub(link.stoppedAt) >= ReportDelay && (!sender.IsDown || !receiver.IsDown):
		link.report = ir.LinkReport{
			Link: link.ID, Reporter: sender.ID, Time: n.Now, Fault: ir.LinkUnreachable,
			HeldSince: link.stoppedAt.Add(-profile.From.FinalityDelay - profile.Link.ChallengeWindow - Tick),
		}
		if sender.IsDown {
			link.report.Reporter = receiver.ID
		}
		n.Report(link.report)
	}
}
