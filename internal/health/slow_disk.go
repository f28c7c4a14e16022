package health

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// slowDiskJobAge is the age above which a disk job can explain a delay. It is far below maxApplyLag, because a block
// waits for up to three replication rounds, and a report shows only the elapsed part of one write.
const slowDiskJobAge = 400 * time.Millisecond

var slowDiskSymptom = processSymptom{
	cause: CauseApplyLag, detail: "has a slow disk, and the ledger's replicas with fast disks are no majority",
}

// listSlowReplicas returns the replicas of record with a disk job above slowDiskJobAge, if every majority of the
// serving replicas includes one of them.
func (d *diagnosis) listSlowReplicas(record *registry.Ledger) (names []string) {
	fastCount, majority := 0, len(d.listMembers(record))/2+1
	for _, replica := range d.Ledgers[record.Name].Replicas {
		switch {
		case replica.Recovering || replica.Err != nil && d.Processes[replica.Name].Version == 0:
		case d.Processes[replica.Name].Replica.OldestDiskJobAge > slowDiskJobAge:
			names = append(names, replica.Name)
		default:
			fastCount++
		}
	}
	if fastCount >= majority || fastCount+len(names) < majority {
		return nil
	}
	return names
}

// diagnoseSlowDisks returns the problem of the replicas of listSlowReplicas, or nil.
func (d *diagnosis) diagnoseSlowDisks(record *registry.Ledger) *Problem {
	names := d.listSlowReplicas(record)
	if len(names) == 0 {
		return nil
	}
	problem := slowDiskSymptom.describe(names)
	d.addHostsToRemedy(problem, slowDiskSymptom, names)
	return problem
}

// isWaitingForFollowers reports whether replica is a leader whose lag the disks of other replicas explain.
func (d *diagnosis) isWaitingForFollowers(replica *client.ReplicaStatus) bool {
	names := d.listSlowReplicas(d.ledgersByReplica[replica.Name])
	return replica.IsLeader && len(names) > 0 && !slices.Contains(names, replica.Name)
}

// isDelayingLedger reports whether the replica called name is one of listSlowReplicas while its ledger has a lagging
// leader or a stalled link. One long disk job alone, such as a snapshot, is no fault.
func (d *diagnosis) isDelayingLedger(name string) bool {
	record := d.ledgersByReplica[name]
	if !slices.Contains(d.listSlowReplicas(record), name) {
		return false
	}
	for _, observed := range d.Ledgers {
		for _, outbound := range observed.Overview.GetOutbound() {
			profile := d.Registry.GetProfile(ir.LinkID(outbound.Link.Id))
			if outbound.Stalled && profile != nil && (profile.From.ID == record.ID || profile.To.ID == record.ID) {
				return true
			}
		}
	}
	return slices.ContainsFunc(d.Ledgers[record.Name].Replicas, func(replica client.ReplicaStatus) bool {
		return replica.IsLeader && replica.ApplyLag > maxApplyLag
	})
}
