package agents_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// addMachines gives each process its own machine, except for the returned one. That has the primary relayer, both
// leaders and the first member of each signer group.
func (f *fixture) addMachines() (shared *actortest.Machine, names []string) {
	for _, process := range f.Registry.Records().Processes {
		f.World.AddMachine(2*actor.Core, process.Name)
	}
	names = []string{f.profile.From.Relayers[0], f.GetLeader(source), f.GetLeader(destination)}
	for _, role := range slices.Sorted(maps.Keys(f.profile.KeySets)) {
		names = append(names, f.profile.KeySets[role].Members[0])
	}
	return f.World.AddMachine(2*actor.Core, names...), names
}

// measureMaxOverhead sends for duration, when every earlier message has executed.
func (f *fixture) measureMaxOverhead(duration time.Duration) (maxOverhead time.Duration) {
	const pollInterval = 5 * time.Millisecond
	floor := 2*finalityDelay + f.profile.Link.ChallengeWindow.Std()
	var sendTimes []time.Duration
	executedCount := f.savedCount
	for elapsed := time.Duration(0); elapsed < duration || len(sendTimes) > 0; elapsed += pollInterval {
		if elapsed < duration && elapsed%sendInterval == 0 {
			f.sendWithTimeout(0)
			sendTimes = append(sendTimes, f.World.Elapsed())
		}
		f.World.RunFor(pollInterval)
		if maxOverhead = max(maxOverhead, f.World.Elapsed()-sendTimes[0]-floor); maxOverhead > 10*time.Second {
			break
		}
		count := f.getOverview(destination).Totals.Executed
		sendTimes, executedCount = sendTimes[max(count, executedCount)-executedCount:], max(count, executedCount)
	}
	return maxOverhead
}

func (f *fixture) countPrimarySubmissions() int {
	count := f.submissions[f.profile.From.Relayers[0]]
	if proposers := f.profile.KeySets[optimistic.RoleProposer]; proposers != nil {
		count += f.submissions[proposers.Members[0]]
	}
	return count
}

func TestImpairedMachineStopsMatteringInEveryRole(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*actortest.Machine){
		"slow network": func(m *actortest.Machine) { m.SendDelay, m.RetransmissionRate = 100*time.Millisecond, 0.02 },
		"slow disk":    func(m *actortest.Machine) { m.OffloadDelay = 300 * time.Millisecond },
		"busy CPU": func(m *actortest.Machine) {
			m.ForeignLoad, m.OperationCost = m.Capacity, 200*time.Microsecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachProtocol(t, func(t *testing.T, f *fixture) {
				shared, _ := f.addMachines()
				normal := f.measureMaxOverhead(5 * time.Second)
				inject(shared)
				f.send(13 * time.Second)
				// A leader with a slow disk ends its last submissions with an unknown result.
				f.savedCount = f.getOverview(source).Totals.Saved
				f.waitForExecution(time.Second)
				clear(f.submissions)
				if impaired := f.measureMaxOverhead(10 * time.Second); impaired > normal+sendInterval {
					t.Errorf("the highest overhead is %s, expected about the normal %s", impaired, normal)
				}
				if count := f.countPrimarySubmissions(); count > 0 != (shared.OffloadDelay > 0) {
					t.Errorf("the primaries made %d submissions, expected some only with a slow disk", count)
				}
				shared.SendDelay, shared.RetransmissionRate, shared.ForeignLoad = 0, 0, 0
				f.World.RunFor(time.Minute)
				if f.send(time.Second); f.countPrimarySubmissions() == 0 {
					t.Error("the primaries have not taken their roles back")
				}
			})
		})
	}
}

func TestEveryRoleLeavesALostMachineQuickly(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		_, names := f.addMachines()
		f.World.After(3*time.Second, func() {
			// The source's leader stays, because the fixture does not repeat a send.
			for _, name := range slices.Delete(names, 1, 2) {
				f.World.PowerOff(name)
			}
		})
		if overhead := f.measureMaxOverhead(8 * time.Second); overhead > 1500*time.Millisecond {
			t.Errorf("the highest overhead is %s, expected at most 1.5 s", overhead)
		}
	})
}

func TestLateAttestorIsNotReplacedByALostOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	attestors := f.profile.KeySets[committee.RoleAttestor].Members
	lost, late := attestors[:2], attestors[2]
	for _, name := range lost {
		f.World.PowerOff(name)
	}
	f.send(time.Second)
	f.World.SetLinkDelay(late, f.profile.From.Relayers[0], 70*time.Millisecond)
	f.sendWithTimeout(0)
	f.World.RunFor(time.Second)
	f.World.SetLinkDelay(late, f.profile.From.Relayers[0], 0)
	f.World.Filter = func(from, to string, _ []byte) bool {
		if from == f.profile.From.Relayers[0] && slices.Contains(lost, to) {
			t.Errorf("the relayer asks %s again", to)
		}
		return true
	}
	f.send(time.Second)
	f.waitForExecution(time.Second)
}
