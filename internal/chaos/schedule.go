package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/registry"
)

// Action is a kind of step in a random schedule.
type Action string

// Actions.
const (
	ActionKill       Action = "kill"
	ActionPause      Action = "pause"
	ActionPartition  Action = "partition"
	ActionClock      Action = "clock"
	ActionWipe       Action = "wipe"
	ActionRollback   Action = "rollback"
	ActionCorrupt    Action = "corrupt"
	ActionHalt       Action = "halt"
	ActionStorm      Action = "storm"
	ActionForge      Action = "forge"
	ActionFalseClaim Action = "false-claim"
)

// ListActions returns every action.
func ListActions() []Action {
	return []Action{ActionKill, ActionPause, ActionPartition, ActionClock, ActionWipe, ActionRollback, ActionCorrupt, ActionHalt, ActionStorm, ActionForge, ActionFalseClaim}
}

// needsMinority reports whether a ledger tolerates action only on a minority of its replicas.
func (a Action) needsMinority() bool {
	return a == ActionClock || a == ActionWipe || a == ActionRollback || a == ActionCorrupt
}

// ScheduleOptions describe a random schedule.
type ScheduleOptions struct {
	Seed uint64
	// Duration is the time within which steps start, and Interval the mean time between starts.
	Duration, Interval time.Duration
	// MaxFaultDuration bounds how long one fault lasts.
	MaxFaultDuration time.Duration
	// Actions restricts the schedule; empty means all.
	Actions []Action
	// StormRate is the packet rate of storms.
	StormRate int
}

// step is one planned fault.
type step struct {
	action       Action
	at, duration time.Duration
	// ledger is the ledger that the step concerns, and profile one of its outbound links.
	ledger  string
	profile *registry.Profile
	target  Target
	// seed decides the step's other choices.
	seed uint64
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// planSchedule returns the steps in order of time. They depend only on the registry and options.
func planSchedule(current *registry.Registry, options ScheduleOptions) (steps []step) {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	actions := options.Actions
	if len(actions) == 0 {
		// Process faults are the commonest in practice.
		actions = append(ListActions(), ActionKill, ActionKill, ActionPause, ActionPartition, ActionPartition)
	}
	drawGap := func() time.Duration { return time.Duration((0.5 + random.Float64()) * float64(options.Interval)) }
	// Actions are drawn without replacement, so that a short run has them all.
	var remaining []Action
	for at := drawGap() / 2; at < options.Duration; at += drawGap() {
		if len(remaining) == 0 {
			remaining = slices.Clone(actions)
			random.Shuffle(len(remaining), func(a, b int) { remaining[a], remaining[b] = remaining[b], remaining[a] })
		}
		// Drawing a link makes a ledger as likely as it has links.
		profile := current.GetProfile(drawElement(random, current.Records().Links).ID)
		if random.IntN(2) == 0 {
			profile = current.GetProfile(profile.ID.Reverse())
		}
		steps = append(steps, step{
			action: remaining[0], at: at, duration: time.Duration((0.1 + 0.9*random.Float64()) * float64(options.MaxFaultDuration)),
			ledger: profile.From.Name, profile: profile, target: drawTarget(random, remaining[0], profile), seed: random.Uint64(),
		})
		remaining = remaining[1:]
	}
	return steps
}

// drawTarget chooses among the replicas of profile's sender and the agents of that link.
func drawTarget(random *rand.Rand, action Action, profile *registry.Profile) Target {
	if !action.needsMinority() && action != ActionKill && action != ActionPause && action != ActionPartition {
		return Target{}
	}
	percent := random.IntN(100)
	if action.needsMinority() {
		percent /= 2
	}
	switch {
	case percent < 30:
		return Target{LeadersOf: []string{profile.From.Name}}
	case percent < 50:
		return Target{Names: []string{drawElement(random, profile.Validators.Members)}}
	case percent < 60:
		return Target{LeadersOf: []string{profile.From.Name}, Names: []string{drawElement(random, profile.Validators.Members)}}
	case percent < 70:
		return Target{Ledgers: []string{profile.From.Name}}
	}
	return Target{Names: []string{drawElement(random, listAgents(profile))}}
}

// listAgents returns the sorted names of the processes that serve a link.
func listAgents(profile *registry.Profile) []string {
	agents := slices.Clone(profile.GetRelayers())
	for _, keySet := range profile.KeySets {
		agents = append(agents, keySet.Members...)
	}
	slices.Sort(agents)
	return agents
}
