package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/registry"
)

// minPingUptime is the uptime below which a process's peers may still back off from dialling it.
const minPingUptime = 2 * probe.PingTimeout

// diagnosePartitions fills silentPeers. A pair is cut only if both answered their own probes promptly, so a
// stopped, paused or overloaded peer is no partition. The cuts go to the process that has the most.
func (d *diagnosis) diagnosePartitions() (findings []Finding) {
	canAnswer := func(observed ProcessObservation) bool {
		return observed.Uptime >= minPingUptime && observed.GetLatency() < probe.PingTimeout/2 &&
			observed.Identity.CheckGeneration(d.Registry.GetGeneration(observed.Identity.Name)) == nil
	}
	for name, observed := range d.Processes {
		for _, peer := range observed.SilentPeers {
			if canAnswer(observed) && canAnswer(d.Processes[peer]) && !slices.Contains(d.silentPeers[name], peer) {
				d.silentPeers[name] = append(d.silentPeers[name], peer)
				d.silentPeers[peer] = append(d.silentPeers[peer], name)
			}
		}
	}
	remaining := map[string][]string{}
	for name, peers := range d.silentPeers {
		slices.Sort(peers)
		remaining[name] = slices.Clone(peers)
	}
	for names := slices.Sorted(maps.Keys(remaining)); len(names) > 0; {
		name := slices.MaxFunc(names, func(a, b string) int {
			return cmp.Compare(len(remaining[a]), len(remaining[b]))
		})
		peers := remaining[name]
		if len(peers) == 0 {
			break
		}
		finding := Finding{
			Kind:      KindProcess,
			Name:      name,
			Condition: Degraded,
			Problem:   *d.describePartition(name, peers),
		}
		if ledger := d.ledgersByReplica[name]; ledger != nil {
			finding.Ledgers = []string{ledger.Name}
		}
		findings = append(findings, finding)
		delete(remaining, name)
		for _, peer := range peers {
			remaining[peer] = slices.DeleteFunc(remaining[peer], func(other string) bool { return other == name })
		}
	}
	return findings
}

func (d *diagnosis) describePartition(name string, peers []string) *Problem {
	problem := newProblem(CausePartition, "%s is cut off from %s: all are running, but pings between them are lost",
		name, formatNames(peers))
	problem.Remedy = "repair the network or firewall between " + name + " and those processes; no restart is needed"
	// A process that lacks CPU can answer a probe in time, and still miss a ping.
	hasCPU := func(process string) bool { return d.Processes[process].Load.RunQueueRatio < 1 }
	if starved := slices.DeleteFunc(append([]string{name}, peers...), hasCPU); len(starved) > 0 {
		problem.Reason += ", or late because of a lack of CPU on " + formatNames(starved)
		problem.Remedy = "give " + formatNames(starved) + " more CPU, or lower the load; only if the finding remains, " + problem.Remedy
		// One starved peer explains only its own silence.
		isPromptPeer := func(peer string) bool { return !isStarved(d.Processes[peer].Load) }
		if isStarved(d.Processes[name].Load) || !slices.ContainsFunc(peers, isPromptPeer) {
			problem.Remedy = fmt.Sprintf(starvationRemedy, formatNames(starved))
		}
	}
	return problem
}

// confirmNetworkFaults replaces the observation of each process that seems cut off, or whose API alone does not answer,
// with a second one from observe. It keeps only the peers that were silent both times. A cut lasts, unlike most
// stalls under load and a stop between two samples.
func confirmNetworkFaults(observed Observation, observe func(registry.Process) ProcessObservation) {
	d := &diagnosis{Observation: observed, ledgersByReplica: netdir.MapReplicasToLedgers(observed.Registry), silentPeers: map[string][]string{}}
	d.diagnosePartitions()
	suspects := slices.DeleteFunc(slices.Clone(observed.Registry.Records().Processes), func(process registry.Process) bool {
		replica := d.findReplica(process.Name)
		lacksAPI := replica != nil && replica.Err != nil && !isClientRefusal(replica.Err) && d.Processes[process.Name].Version > 0
		return !lacksAPI && len(d.silentPeers[process.Name]) == 0
	})
	maps.Copy(observed.Processes, collectByName(suspects, processConcurrency,
		func(process registry.Process) (string, ProcessObservation) { return process.Name, observe(process) }))
	for name, sample := range observed.Processes {
		sample.SilentPeers = slices.DeleteFunc(sample.SilentPeers, func(peer string) bool { return !slices.Contains(d.silentPeers[name], peer) })
		observed.Processes[name] = sample
	}
}

// findOutage returns why the process called name cannot work with peers, or nil.
func (d *diagnosis) findOutage(name string, peers []string) *Problem {
	return cmp.Or(d.outages[name], d.findPartition(name, peers))
}

// findPartition returns the partition between the process called name and any of peers, or nil.
func (d *diagnosis) findPartition(name string, peers []string) *Problem {
	cut := d.listCutPeers(name, peers)
	if len(cut) == 0 {
		return nil
	}
	return d.describePartition(name, cut)
}

func (d *diagnosis) listCutPeers(name string, peers []string) []string {
	isOther := func(peer string) bool { return !slices.Contains(peers, peer) }
	return slices.DeleteFunc(slices.Clone(d.silentPeers[name]), isOther)
}
