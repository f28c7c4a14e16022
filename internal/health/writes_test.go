package health_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/registry"
)

func TestOnlyALedgerWithoutAWritingMajoritySavesNothing(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")}).LoadRegistry()
	for stalledCount, expected := range []string{"delays or refuses writes", "delays or refuses writes", "saves nothing"} {
		observed := newHealthyObservation(current)
		observed.Ledgers["A"].Replicas[0].ApplyLag = 4 * time.Second
		observed.stallDisks([]string{"A-r3", "A-r4"}[:stalledCount]...)
		if !slices.ContainsFunc(health.Diagnose(*observed.Observation), func(finding health.Finding) bool {
			return finding.Kind == health.KindLedger && strings.HasPrefix(finding.Reason, "ledger A "+expected)
		}) {
			t.Errorf("with %d stalled disks, no finding says that ledger A %s", stalledCount, expected)
		}
	}
}

func (o observation) delayDisk(name string, age time.Duration) {
	o.editProcess(name, func(p *health.ProcessObservation) { p.Replica.OldestDiskJobAge = age })
}

func TestSlowDiskOfARequiredReplicaExplainsAStalledLink(t *testing.T) {
	const link = "A->B (light_client)"
	current := newPairObservation(t).Registry
	for _, name := range []string{"A-r1", "A-r2", "B-r1", "B-r2"} {
		o := newHealthyObservation(current)
		o.stallLink(-time.Minute)
		o.delayDisk(name, time.Second)
		o.checkProblem(t, link, health.CauseRelayLate, "[]") // The other three replicas are a majority.
		o.checkProblem(t, name, "", "[]")

		o.stopReplicas(name[:1], 3)
		o.checkProblem(t, link, health.CauseApplyLag, "[]")
		o.checkProblem(t, name, health.CauseApplyLag, "[]")

		o.delayDisk(name, 10*time.Millisecond)
		o.checkProblem(t, link, health.CauseRelayLate, "[]")

		o.delayDisk(name, time.Second)
		o.Ledgers["A"].Overview.Outbound[0].Stalled = false
		o.checkProblem(t, name, "", "[]")
	}
}

func TestLeaderIsNotBlamedForTheDiskOfARequiredFollower(t *testing.T) {
	o := newPairObservation(t)
	o.stopReplicas("A", 3)
	o.Ledgers["A"].Replicas[0].ApplyLag = 4 * time.Second
	o.checkProblem(t, "A-r1", health.CauseApplyLag, "[]")
	for age, cause := range map[time.Duration]health.Cause{
		4 * time.Second: health.CauseApplyLag, time.Minute: health.CauseDiskStalled,
	} {
		o.delayDisk("A-r2", age)
		o.checkProblem(t, "A-r2", cause, "[]")
		o.checkProblem(t, "A", cause, "[]")
		for _, finding := range health.Diagnose(*o.Observation) {
			if strings.Contains(finding.Reason, "A-r1") {
				t.Errorf("with a disk job of %s on A-r2, %s names the leader: %s", age, finding.Name, finding.Reason)
			}
		}
	}
}

func TestDisksAreResampledOnlyForAnUnexplainedLink(t *testing.T) {
	o := newPairObservation(t)
	rejectFetch := func(process registry.Process) time.Duration {
		t.Errorf("unexpected second probe of %s", process.Name)
		return 0
	}
	o.stopReplicas("B", 3)
	health.ResampleDisks(*o.Observation, rejectFetch)
	o.stallLink(-time.Minute)
	health.ResampleDisks(*o.Observation, func(process registry.Process) time.Duration {
		return map[string]time.Duration{"B-r2": time.Second}[process.Name]
	})
	o.checkProblem(t, "B-r2", health.CauseApplyLag, "[]")
	health.ResampleDisks(*o.Observation, rejectFetch)
}
