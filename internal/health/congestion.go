package health

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// diagnoseCongestion returns the limits that ledger sets for itself and for the links into it.
func (d *diagnosis) diagnoseCongestion(ledger *registry.Ledger) (findings []Finding) {
	for _, hint := range d.Ledgers[ledger.Name].Overview.GetCongestion() {
		if hint.SourceRate == 0 { // a backlog that drains refuses no send
			continue
		}
		finding := Finding{Kind: KindCongestion, Name: ledger.Name, Condition: Degraded, Ledgers: []string{ledger.Name}}
		remedy := "send less, or give the ledger's replicas more CPU or faster disks"
		if link := hint.Link; link != nil {
			finding.Name, finding.Ledgers = d.Registry.FormatLink(ir.LinkID(link.Id)), []string{link.From, link.To}
			remedy = "send less, or check the link's rate limit, its relayers and the load of both ledgers"
		}
		finding.Problem = *newProblem(CauseCongested,
			"limits each source to %d messages per second, and is up to %d ms late",
			hint.SourceRate, hint.DelayMs).setRemedy(remedy)
		findings = append(findings, finding)
	}
	return findings
}
