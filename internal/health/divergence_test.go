package health_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
)

// splitStates gives each of groups, which are replicas of ledger B, a state of its own.
func (o observation) splitStates(groups ...[]string) {
	o.failReads("B")
	for _, group := range groups {
		for _, name := range group {
			digests := digest.Status{DisputedHeight: 9}
			for _, peer := range slices.Concat(groups...) {
				if !slices.Contains(group, peer) {
					digests.DifferingPeers = append(digests.DifferingPeers, peer)
				} else if peer != name {
					digests.AgreeingPeers = append(digests.AgreeingPeers, peer)
				}
			}
			o.editProcess(name, func(p *health.ProcessObservation) { p.Replica.Digests = digests })
		}
	}
}

func TestDivergenceWithoutAMajorityKeepsTheLargestGroup(t *testing.T) {
	o := newPairObservation(t)
	o.splitStates([]string{"B-r1"}, []string{"B-r2", "B-r4"}, []string{"B-r3"})
	for _, name := range []string{"B", "B replicas"} {
		o.checkProblem(t, name, health.CauseStateDiverged, "[[down B-r1 B-r3] [up B-r1 B-r3]]")
	}
	o.splitStates([]string{"B-r1"}, []string{"B-r2"}, []string{"B-r3"}, []string{"B-r4"})
	o.checkProblem(t, "B", health.CauseStateDiverged, "[[down B-r2 B-r3 B-r4] [up --force-recovery B-r2 B-r3 B-r4]]")
}

func TestDivergenceFirstStartsTheStoppedMember(t *testing.T) {
	o := newPairObservation(t)
	o.splitStates([]string{"B-r1"}, []string{"B-r2", "B-r3"})
	o.stopReplicas("B", 3)
	o.checkProblem(t, "B", health.CauseStateDiverged, "[[up B-r4]]")
}

func TestReplicaThatExitedAgainstAMajorityIsReplaced(t *testing.T) {
	o := newPairObservation(t)
	o.stopReplicas("B", 3)
	o.failProbe("B-r4", syscall.ECONNREFUSED, health.LocalState{ExitError: "the state digest differs"})
	o.checkProblem(t, "B-r4", health.CauseFailed, "[[up B-r4]]")
	o.editProcess("B-r1", func(p *health.ProcessObservation) { p.Replica.Digests.DifferingPeers = []string{"B-r4"} })
	o.checkProblem(t, "B-r4", health.CauseStateDiverged, "[[down B-r4] [up B-r4]]")
}

// A replica that has restarted has replayed its last blocks, whose first result may be confirmed and certified.
func TestDivergenceKeepsTheStateOfTheLongestRunningReplica(t *testing.T) {
	o := newPairObservation(t)
	for _, name := range []string{"B-r1", "B-r2", "B-r3"} {
		o.editProcess(name, func(p *health.ProcessObservation) { p.Uptime = time.Minute })
	}
	o.splitStates([]string{"B-r1", "B-r2"}, []string{"B-r3", "B-r4"})
	o.checkProblem(t, "B", health.CauseStateDiverged, "[[down B-r1 B-r2] [up B-r1 B-r2]]")
	o.splitStates([]string{"B-r1", "B-r2"}, []string{"B-r3"}, []string{"B-r4"})
	o.checkProblem(t, "B", health.CauseStateDiverged, "[[down B-r1 B-r2 B-r3] [up --force-recovery B-r1 B-r2 B-r3]]")
}

// As a leader, a replica that reports no dispute would make the emptied ones replay the block.
func TestDivergenceReplacesAnAgreeingReplicaOfAnEarlierRelease(t *testing.T) {
	o := newPairObservation(t)
	o.splitStates([]string{"B-r1", "B-r3"}, []string{"B-r2", "B-r4"})
	o.editProcess("B-r3", func(p *health.ProcessObservation) { p.Replica.Digests = digest.Status{} })
	o.checkProblem(t, "B", health.CauseStateDiverged, "[[down B-r2 B-r3 B-r4] [up --force-recovery B-r2 B-r3 B-r4]]")
}

// B-r1 reports no dispute and serves, as a leader of 635ed7f does. It sends an empty replica blocks, not a snapshot.
func TestKnownIssueDivergenceRemedyKeepsOnlyALeaderOfAnEarlierRelease(t *testing.T) {
	o := newPairObservation(t)
	serving := o.Ledgers["B"]
	o.splitStates([]string{"B-r1", "B-r2"}, []string{"B-r3", "B-r4"})
	o.Ledgers["B"] = serving
	o.editProcess("B-r1", func(p *health.ProcessObservation) { p.Replica.Digests = digest.Status{} })
	emptiesAllDisputed := slices.ContainsFunc(health.Diagnose(*o.Observation), func(f health.Finding) bool {
		return len(f.Commands) > 0 && slices.Equal(f.Commands[0], []string{"down", "B-r2", "B-r3", "B-r4"})
	})
	knownissue.Expect(t, emptiesAllDisputed, "the remedy leaves no replica that sends a snapshot")
}
