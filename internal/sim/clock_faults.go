package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// acceptedStepDuration is how long a leader may step after the operator has accepted an offset.
const acceptedStepDuration = 3 * time.Second

// minVisibleStep exceeds the lead over a witness's time that a restarted ledger tolerates (docs/internals/ledger.md).
const minVisibleStep = 2 * time.Second

// clockStep is a step of most clocks of a ledger. It is zero while there is none.
type clockStep struct {
	processes []string
	offset    time.Duration
	// reportedAt is since when the leader called reporter has reported the step. A later block of it stores the step.
	reportedAt time.Time
	reporter   string
	isStored   bool
}

// getClockSkew returns the constant clock offset of the process name, and draws it at the first call.
func (s *simulation) getClockSkew(name string) time.Duration {
	if _, ok := s.clockSkews[name]; !ok && s.plan.maxClockSkew > 0 {
		limit := s.plan.maxClockSkew.Std()
		s.clockSkews[name] = s.drawDuration(2*limit) - limit
	}
	return s.clockSkews[name]
}

// shiftClock makes the clock of an agent, or of the one replica per ledger that the seed selects,
// jump and later jump back.
func (s *simulation) shiftClock() bool {
	l := s.drawLedger()
	name := l.replicas[s.getFaultyIndex(l.replicas)]
	limit := drawElement(s, 100*time.Millisecond, 3*time.Second, 48*time.Hour)
	if s.drawChance(25) {
		name = s.drawAgent()
	} else {
		l.clock.hasJumped = true
	}
	offset := s.drawDuration(2*limit) - limit
	s.logger.Info("clock is wrong", "process", name, "offset", offset)
	s.World.SetClockOffset(name, offset)
	s.World.After(s.drawDuration(maxFaultDuration), func() { s.World.SetClockOffset(name, s.getClockSkew(name)) })
	return true
}

// stepClocks steps the clocks of most or all replicas of a ledger, in half of the cases with those of all agents.
func (s *simulation) stepClocks() bool {
	l := s.drawLedger()
	if l.clock.step.processes != nil || !s.hasServingMajority(l, "") {
		return false
	}
	processes := drawPermutation(s, l.replicas)[:drawElement(s, len(l.replicas)/2+1, len(l.replicas))]
	if s.drawChance(50) {
		processes = append(processes, s.listProcesses(registry.RoleReplica)...)
	}
	size := drawElement(s, s.drawDuration(2*maxFollowedStep.Std()), 4*time.Second, 48*time.Hour)
	l.clock.hasStepped, l.clock.step = true, clockStep{processes: processes}
	s.setClockStep(l, drawElement(s, size, -size))
	s.World.After(s.drawDuration(maxFaultDuration), func() {
		s.setClockStep(l, 0)
		l.clock.step = clockStep{}
	})
	return true
}

func (s *simulation) setClockStep(l *ledgerState, offset time.Duration) {
	step := &l.clock.step
	s.logger.Info("clocks are set", "processes", step.processes, "offset", offset)
	step.offset, l.clock.hasSteppedBack = offset, l.clock.hasSteppedBack || offset < 0
	for _, name := range step.processes {
		s.World.SetClockOffset(name, s.getClockSkew(name)+offset)
	}
}

// hasServingMajority reports whether a majority of l's replicas serves without the one called excluded.
func (s *simulation) hasServingMajority(l *ledgerState, excluded string) bool {
	serving := slices.DeleteFunc(slices.Clone(l.replicas), func(name string) bool {
		return name == excluded || !s.isServing(name)
	})
	return 2*len(serving) > len(l.replicas)
}

// trackClockStep finds out whether block stores the ledger's step.
func (s *simulation) trackClockStep(l *ledgerState, block *blockRecord) {
	step := &l.clock.step
	if step.offset == 0 {
		return
	}
	leader := s.GetLeader(l.id)
	switch status, _ := s.getServingStatus(leader); {
	case status.ClockOffset == 0 || (status.ClockOffset.Std()-step.offset).Abs() > maxFollowedStep.Std():
		step.reporter = ""
	case leader != step.reporter:
		step.reporter, step.reportedAt = leader, s.World.Now()
	case block.admittedAt.After(step.reportedAt):
		step.isStored = true
	}
}

// isStepVisible reports whether a witness's time shows the forward step of l's clocks to its restarted leader.
func (s *simulation) isStepVisible(l *ledgerState) bool {
	return l.clock.step.offset > minVisibleStep && !slices.ContainsFunc(s.ledgers, func(other *ledgerState) bool {
		return other != l && other.clock.step.offset > 0
	})
}

// handleReplicaStart corrects a forward step that no block stores and no witness shows, if the group starts with the
// replica called name. No rebooted machine could tell that step from a longer outage.
func (s *simulation) handleReplicaStart(l *ledgerState, name string) {
	c := &l.clock
	if !c.hasStepped || s.hasServingMajority(l, name) {
		return
	}
	if s.plan.hasSavedTime {
		s.count("run/group_starts_with_saved_time")
		return
	}
	if c.hasSteppedBack && c.minOffset < 0 {
		s.count("exempt/start_behind_true_time")
		c.minOffset = 0
	}
	switch step := &c.step; {
	case step.offset == 0:
	case step.offset > 0 && !step.isStored && !s.isStepVisible(l):
		s.count("exempt/clock_step_corrected_before_start")
		s.setClockStep(l, 0)
	default:
		s.count("run/group_starts_with_stepped_clocks")
	}
}

// acceptClocks moves each ledger that has started behind to its clocks, which are right again.
func (s *simulation) acceptClocks() {
	for _, l := range s.ledgers {
		leader := s.GetLeader(l.id)
		status, _ := s.getServingStatus(leader)
		if status.ClockOffset <= 0 || !l.clock.hasStepped {
			continue
		}
		s.World.Post(leader, func() {
			s.count("exempt/accepted_clock_step")
			l.clock.steppedUntil, l.clock.minOffset = s.World.Now().Add(acceptedStepDuration), ir.Hour
			_ = s.GetReplica(leader).AcceptClockOffset(status.ClockOffset.Std()) // the next call repeats it
		})
	}
}
