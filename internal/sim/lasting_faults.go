package sim

import (
	"slices"
	"time"
)

// recoveryTimeout bounds the time in which every replica recovers once all run and are connected.
const recoveryTimeout = 30 * time.Second

// startLastingFaults starts, in some seeds, faults that the network must tolerate without end:
// every message has to settle before the returned function undoes them.
func (s *simulation) startLastingFaults() (undo func()) {
	isRecovering := func(name string) bool { return !s.isServing(name) }
	for _, l := range s.ledgers {
		if !s.waitUntil(recoveryTimeout, func() bool { return !slices.ContainsFunc(l.replicas, isRecovering) }) {
			s.fail(CheckRecovery, "a replica of %s has not recovered %s after the last fault", l.name, recoveryTimeout)
		}
	}
	var stopped []string
	if s.drawChance(25) {
		s.count("fault/lasting_process_loss")
		stopped = append(stopped, drawElement(s, s.Registry.GetLedger(1).Relayers...))
		for _, keySet := range s.Registry.Records().KeySets {
			stopped = append(stopped, keySet.Members[s.getFaultyIndex(keySet.Members)])
		}
	}
	for _, name := range stopped {
		s.logger.Info("process is down until every message has settled", "process", name)
		s.World.PowerOff(name)
	}
	if len(s.operator.registry.Records().Links) >= len(s.ledgers) && s.drawChance(25) {
		s.count("fault/lasting_halt_of_alternates")
		s.logger.Info("alternate links are halted until every message has settled")
		s.adversary.areAlternatesHalted = true
	}
	if s.drawChance(25) {
		s.count("fault/lasting_agent_cut")
		for _, l := range s.ledgers {
			for _, direction := range s.drawAgentCut(l) {
				s.logger.Info("frames are blocked until every message has settled", "direction", direction)
				s.World.PartitionOneWay(direction[0], direction[1])
			}
		}
	}
	stopFalseReports := func() {}
	if s.hasLastingFalseReports = s.plan.window != realWindow && s.drawChance(25); s.hasLastingFalseReports {
		s.count("fault/lasting_false_link_reports")
		stopFalseReports = s.startFalseReports()
	}
	return func() {
		stopFalseReports()
		s.World.Heal()
		s.adversary.areAlternatesHalted = false
		for _, name := range stopped {
			s.Start(name)
		}
	}
}

// getFaultyIndex returns the one member of a group that may lie, have a wrong clock or stay down.
func (s *simulation) getFaultyIndex(members []string) int {
	return int(s.result.Seed % uint64(len(members)))
}
