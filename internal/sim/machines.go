package sim

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// In one of machineSeedInterval seeds, each process has its own machine. Roles then move by load, and every leader
// with traffic uses forwarders and the short election timeout, during all other faults.
const machineSeedInterval = 5

func (s *simulation) hasMachines() bool { return s.result.Seed%machineSeedInterval == 1 }

// startMachineFaults impairs the machines of each ledger's leader and of some agents, twice in the phase.
func (s *simulation) startMachineFaults() {
	for _, name := range s.listProcesses() {
		if s.World.GetMachine(name) == nil {
			s.World.AddMachine(2*actor.Core, name)
		}
	}
	for _, l := range s.ledgers {
		impair := func() {
			s.impairMachine(s.drawAgent())
			if leader := s.GetLeader(l.id); leader != "" {
				replica := s.GetReplica(leader)
				previousCount := replica.GetStatus().Handovers
				s.impairMachine(leader)
				s.World.After(maxFaultDuration, func() {
					s.result.Coverage["run/handovers"] += replica.GetStatus().Handovers - previousCount
				})
			}
		}
		impair()
		s.World.After(maxFaultDuration+time.Millisecond, impair)
	}
}

func (s *simulation) impairMachine(name string) {
	m, kind := s.World.GetMachine(name), drawElement(s, "busy_machine", "slow_machine_disk", "slow_machine_network")
	switch kind {
	case "busy_machine":
		m.ForeignLoad = m.Capacity
	case "slow_machine_disk":
		m.OffloadDelay = 200 * time.Millisecond
	default:
		m.SendDelay, m.RetransmissionRate = 100*time.Millisecond, 0.02
	}
	s.count("fault/" + kind)
	s.logger.Info("injected a fault", "fault", kind, "process", name)
	s.World.After(maxFaultDuration, func() {
		m.ForeignLoad, m.OffloadDelay, m.SendDelay, m.RetransmissionRate = 0, 0, 0, 0
	})
}
