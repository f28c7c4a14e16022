package health

import (
	"maps"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/registry"
)

// listDownHosts returns the hosts on which every process is stopped or unreachable, unless that holds for all hosts.
func (d *diagnosis) listDownHosts(canProbe bool) []string {
	isDown := map[string]bool{}
	for _, process := range d.Registry.Records().Processes {
		symptoms := d.listSymptoms(process.Name, canProbe)
		isSilent := len(symptoms) == 1 && !d.Processes[process.Name].IsConnected && d.Processes[process.Name].Err != nil &&
			(symptoms[0].cause == CauseStopped || symptoms[0].cause == CauseUnreachable)
		wasDown, isKnown := isDown[process.Host]
		isDown[process.Host] = isSilent && (wasDown || !isKnown)
	}
	hosts := slices.DeleteFunc(slices.Sorted(maps.Keys(isDown)), func(host string) bool { return !isDown[host] })
	if len(hosts) == len(isDown) {
		return nil
	}
	return hosts
}

// diagnoseHosts returns the one finding of all processes on hosts, and enters it into outages.
func (d *diagnosis) diagnoseHosts(hosts []string) Finding {
	var starts []string
	for _, host := range hosts {
		starts = append(starts, "up --host "+host)
	}
	replacement := "`hopgate host replace " + hosts[0] + " NEW --address ADDRESS"
	if len(hosts) > 1 {
		replacement += " --also-lost " + strings.Join(hosts[1:], ",")
	}
	d.hostOutage = newProblem(CauseHostDown, "no process of host %s answers", formatNames(hosts)).
		setRemedy("check the network to it, and run "+strings.Repeat("%s, ", len(hosts)-1)+"%s there, or start its containers; if it is permanently lost, run "+
			replacement+"` in the operator's directory", starts...)
	finding := Finding{Kind: KindProcess, Name: "host " + formatNames(hosts), Condition: Degraded, Problem: *d.hostOutage}
	for _, process := range d.Registry.Records().Processes {
		if !slices.Contains(hosts, process.Host) {
			continue
		}
		d.outages[process.Name] = d.hostOutage
		if record := d.ledgersByReplica[process.Name]; record != nil && !slices.Contains(finding.Ledgers, record.Name) {
			finding.Ledgers = append(finding.Ledgers, record.Name)
		}
	}
	return finding
}

// isWaitingForHost reports whether the ledger does not serve, has no leader, and has a replica on a host that is down.
func (d *diagnosis) isWaitingForHost(record *registry.Ledger) bool {
	return d.hostOutage != nil && record != nil && d.Ledgers[record.Name].Err != nil && len(d.listBlockers(record)) == 0 &&
		slices.ContainsFunc(d.listMembers(record), func(name string) bool { return d.outages[name] == d.hostOutage })
}

// isRecoveryWaitingForHost reports whether symptom is a recovery that ends with the outage of a host.
func (d *diagnosis) isRecoveryWaitingForHost(name string, symptom processSymptom) bool {
	return symptom.cause == CauseRecovering && d.isWaitingForHost(d.ledgersByReplica[name]) &&
		d.Processes[name].Replica.RecoveryWait == string(recovery.WaitMembers)
}
