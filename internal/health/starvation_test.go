package health_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

var errAPITimeout = ir.Errorf(ir.CodeUnavailable, "context deadline exceeded")

func (o observation) cutOffReplica() {
	o.silencePeer("B-r2", "B-r1")
	o.silencePeer("B-r2", "B-r3")
}

func (o observation) failAPI() { o.Ledgers["B"].Replicas[1].Err = errAPITimeout }

func TestStarvedProcessGetsNoAdviceToRepairItsNetworkOrDisk(t *testing.T) {
	current := newPairObservation(t).Registry
	for _, test := range []struct {
		addFault func(observation)
		cause    health.Cause
		repair   string
	}{
		{observation.cutOffReplica, health.CausePartition, "network"},
		{observation.failAPI, health.CauseUnreachable, "network"},
		{func(o observation) { o.stallDisks("B-r2") }, health.CauseDiskStalled, "repair its disk"},
	} {
		for load, isStarved := range map[actor.Load]bool{
			{OwnCores: 0.01, RunQueueRatio: 90}: true, {OwnCores: 0.01, RunQueueRatio: 5}: false, {OwnCores: 3, RunQueueRatio: 0.3}: false,
		} {
			o := newHealthyObservation(current)
			test.addFault(o)
			o.editProcess("B-r2", func(p *health.ProcessObservation) { p.Load = load })
			remedy := o.checkProblem(t, "B-r2", test.cause, "[]")
			expectText(t, remedy, test.repair, !isStarved)
			expectText(t, remedy, "more CPU, or lower the load; then repeat", isStarved)
		}
	}
}

func TestStarvedPeerDoesNotExplainTheCutsToOthers(t *testing.T) {
	o := newPairObservation(t)
	o.cutOffReplica()
	o.editProcess("B-r1", func(p *health.ProcessObservation) { p.Load = actor.Load{OwnCores: 0.01, RunQueueRatio: 90} })
	expectText(t, o.checkProblem(t, "B-r2", health.CausePartition, "[]"), "repair the network", true)
}

func TestReplicaWithAnOpenPortIsUnresponsiveAlsoIfEveryProbeTimesOut(t *testing.T) {
	o := newPairObservation(t)
	for name := range o.Processes {
		o.failProbe(name, os.ErrDeadlineExceeded, health.LocalState{})
		o.editProcess(name, func(p *health.ProcessObservation) { p.IsConnected = true })
	}
	o.failAPI()
	expectText(t, o.checkProblem(t, "B-r2", health.CauseUnresponsive, "[[down B-r2] [up B-r2]]"), "more CPU", true)
}

func TestNetworkFaultIsReportedOnlyIfASecondProbeConfirmsIt(t *testing.T) {
	current := newPairObservation(t).Registry
	for _, test := range []struct {
		name          string
		first, second func(observation)
		cause         health.Cause
		commands      string
	}{
		{"a cut lasts", observation.cutOffReplica, observation.cutOffReplica, health.CausePartition, "[]"},
		{"a stall ends", observation.cutOffReplica, func(observation) {}, "", "[]"},
		{"other peers are late", observation.cutOffReplica, func(o observation) { o.silencePeer("B-r2", "B-r4") }, "", "[]"},
		{"the second probe is late", observation.cutOffReplica, func(o observation) {
			o.cutOffReplica()
			o.editProcess("B-r2", func(p *health.ProcessObservation) { p.StartedAt = o.Time.Add(-3 * time.Second) })
		}, "", "[]"},
		{"a late peer is prompt the second time", func(o observation) {
			o.failAPI()
			o.silencePeer("B-r1", "B-r2")
			o.editProcess("B-r2", func(p *health.ProcessObservation) { p.StartedAt = o.Time.Add(-3 * time.Second) })
		}, func(observation) {}, health.CauseUnreachable, "[]"},
		{"the API stays closed", observation.failAPI, func(observation) {}, health.CauseUnreachable, "[]"},
		{"the process has restarted", observation.failAPI, func(o observation) {
			o.editProcess("B-r2", func(p *health.ProcessObservation) { p.Uptime = time.Second })
		}, health.CauseRecovering, "[[up B-r2]]"},
		{"the API answers that the replica is stopping", func(o observation) {
			o.Ledgers["B"].Replicas[1].Err = ir.Errorf(ir.CodeUnavailable, "the replica is stopping or reloading its state; use another one")
		}, func(observation) {}, health.CauseRecovering, "[[up B-r2]]"},
		{"the process stops", observation.failAPI, func(o observation) {
			o.failProbe("B-r2", syscall.ECONNREFUSED, health.LocalState{})
		}, health.CauseStopped, "[[up B-r2]]"},
	} {
		t.Run(test.name, func(t *testing.T) {
			first, second := newHealthyObservation(current), newHealthyObservation(current)
			test.first(first)
			test.second(second)
			health.ConfirmNetworkFaults(*first.Observation, func(process registry.Process) health.ProcessObservation {
				if process.Name[0] != 'B' {
					t.Errorf("%s is probed again, expected only replicas of B", process.Name)
				}
				return second.Processes[process.Name]
			})
			first.checkProblem(t, "B-r2", test.cause, test.commands)
			first.checkProblem(t, "B-r1", "", "[]")
		})
	}
}
