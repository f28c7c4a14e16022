package health

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// diagnosis holds the problems that each stage of Diagnose passes on as causes for the next.
type diagnosis struct {
	Observation
	ledgersByReplica map[string]*registry.Ledger
	// outages has the problem of each process that does no work, and silentPeers its cut connections, from both ends.
	outages     map[string]*Problem
	silentPeers map[string][]string
	// hostOutage is the entry of outages for every process of a host that is down, or nil.
	hostOutage *Problem
	// ledgerFaults and linkFaults have the problem of each ledger and link that passes no message.
	ledgerFaults map[string]*Problem
	linkFaults   map[ir.LinkID]*Problem
	avoidances   map[ir.LinkID]avoidance
}

// Diagnose returns one finding for every observed ledger and every link, and one for each other subject with a
// problem. Causes precede their effects.
func Diagnose(observed Observation) []Finding {
	d := &diagnosis{
		Observation: observed, ledgersByReplica: netdir.MapReplicasToLedgers(observed.Registry),
		outages: map[string]*Problem{}, silentPeers: map[string][]string{},
		ledgerFaults: map[string]*Problem{}, linkFaults: map[ir.LinkID]*Problem{},
		avoidances: collectAvoidances(observed),
	}
	processes := append(d.diagnoseProcesses(), d.diagnosePartitions()...)
	var ledgers, links, evidence, traffic []Finding
	records := observed.Registry.Records().Ledgers
	for _, ledger := range records {
		if _, isObserved := d.Ledgers[ledger.Name]; isObserved {
			ledgers = append(ledgers, d.diagnoseLedger(&ledger, processes))
		}
	}
	for _, ledger := range records {
		links = append(links, d.diagnoseLinks(&ledger)...)
		evidence = append(evidence, d.diagnoseEvidence(&ledger)...)
	}
	for _, ledger := range records {
		traffic = slices.Concat(
			traffic,
			d.diagnoseArchive(&ledger),
			d.diagnoseApplications(&ledger),
			d.diagnoseInboxGroups(&ledger),
			d.diagnoseClients(&ledger),
			d.diagnoseStreams(&ledger),
			d.diagnoseIncompleteLists(&ledger),
			d.diagnoseChannels(&ledger),
		)
	}
	return slices.Concat(processes, ledgers, links, evidence, traffic,
		d.diagnoseVersions(), d.diagnosePendingLinks(), d.diagnosePlacement(), d.diagnoseHandover(), d.diagnoseOperatorCertificate(),
		d.diagnoseUnprobedCertificates())
}

func (d *diagnosis) listMembers(ledger *registry.Ledger) []string {
	return d.Registry.GetValidators(ledger.ID).Members
}
