package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	baseInterval    = 70 * time.Millisecond
	busyMessageRate = 1000
)

// testLeader applies one block per interval.
type testLeader struct {
	governor
	now               time.Duration
	messageRate       float64
	timeByLevel       [maxLevel + 1]time.Duration
	changeCount       int
	publicationDelay  time.Duration
	medianUtilization float64
	networkShare      float64
	isAlone           bool
	// pendingLevels has the level at each second of the last finality delay, oldest first.
	pendingLevels []int
}

func newTestLeader(config Config) *testLeader {
	config.Interval = baseInterval
	pendingLevels := slices.Repeat([]int{baseLevel}, int(config.FinalityDelay/time.Second))
	return &testLeader{governor: newGovernor(config, Load{}, 0), messageRate: busyMessageRate, pendingLevels: pendingLevels}
}

func (l *testLeader) runUntil(end time.Duration, load actor.Load, getLag func(now time.Duration) time.Duration) {
	for l.now < end {
		level := l.level
		interval := baseInterval * levels[level].percent / 100
		l.timeByLevel[level] += interval
		l.now += interval
		l.addTransaction(int(l.messageRate * interval.Seconds()))
		lag := getLag(l.now)
		l.addLag(lag)
		if l.publicationDelay > 0 {
			l.addPublication(l.publicationDelay)
		}
		l.advance(func() Load {
			return Load{Load: load, MedianUtilization: l.medianUtilization, NetworkShare: l.networkShare, IsAlone: l.isAlone}
		}, l.now+lag)
		if l.level != level {
			l.changeCount++
		}
	}
}

func getNoLag(time.Duration) time.Duration { return 0 }

func TestStallsDoNotLengthenTheInterval(t *testing.T) {
	leader := newTestLeader(Config{})
	leader.runUntil(time.Hour, actor.Load{}, func(now time.Duration) time.Duration {
		return max(900*time.Millisecond-now%(3100*time.Millisecond), time.Millisecond)
	})
	if leader.changeCount > 0 {
		t.Errorf("the time by level is %v, expected only level %d", leader.timeByLevel, baseLevel)
	}
}

func TestLateBlocksFindTheLevelThatAMachineOfUnknownLoadCanCarry(t *testing.T) {
	for neededLevel := baseLevel + 1; neededLevel <= maxLevel; neededLevel++ {
		leader := newTestLeader(Config{})
		leader.runUntil(time.Hour, actor.Load{}, func(time.Duration) time.Duration {
			return time.Duration(min(max(neededLevel-leader.level, 0), 1)) * time.Second
		})
		nearTime := leader.timeByLevel[neededLevel]
		if neededLevel < maxLevel {
			nearTime += leader.timeByLevel[neededLevel+1]
		}
		if nearTime < time.Hour*98/100 || leader.timeByLevel[neededLevel] < time.Hour*95/100 {
			t.Errorf("the time by level is %v, expected 95%% at level %d, and 98%% with the next", leader.timeByLevel, neededLevel)
		}
		var meanExcess float64
		for level := neededLevel + 1; level <= maxLevel; level++ {
			meanExcess += leader.timeByLevel[level].Hours() * (float64(levels[level].percent)/float64(levels[neededLevel].percent) - 1)
		}
		if meanExcess > 0.02 {
			t.Errorf("the mean interval exceeds that of level %d by %.1f%%, expected at most 2%%", neededLevel, 100*meanExcess)
		}
		leader.runUntil(time.Hour+maxHoldTime+time.Minute, actor.Load{}, getNoLag)
		if leader.level != baseLevel {
			t.Errorf("the level is %d after the overload, expected %d", leader.level, baseLevel)
		}
	}
}

func TestLevelOfASteadyLoad(t *testing.T) {
	for name, test := range map[string]struct {
		load            actor.Load
		messageRate     float64
		expectedPercent time.Duration
	}{
		"idle cores":                 {actor.Load{Cores: 32, Utilization: 0.4, RunQueueRatio: 0.2}, busyMessageRate, 80},
		"idle cores, little traffic": {actor.Load{Cores: 32, Utilization: 0.2}, 60, 100},
		"unknown load":               {actor.Load{}, busyMessageRate, 100},
		"64% busy":                   {actor.Load{Cores: 8, Utilization: 0.64, RunQueueRatio: 1.2}, busyMessageRate, 100},
		"64% of 32 cores":            {actor.Load{Cores: 32, Utilization: 0.64, RunQueueRatio: 1.2}, busyMessageRate, 80},
		"88% of 32 cores":            {actor.Load{Cores: 32, Utilization: 0.88, RunQueueRatio: 9}, busyMessageRate, 200},
		"82% busy":                   {actor.Load{Cores: 2, Utilization: 0.82, RunQueueRatio: 3}, busyMessageRate, 200},
		"saturated":                  {actor.Load{Cores: 1, Utilization: 1, RunQueueRatio: 9}, busyMessageRate, 400},
		"busy at a low priority":     {actor.Load{Cores: 2, Utilization: 1, RunQueueRatio: 0.05}, busyMessageRate, 80},
		"alone on one core":          {actor.Load{Cores: 1, Utilization: 0.85, OwnCores: 0.82, LoopBusyFraction: 0.5}, busyMessageRate, 200},
		"busy event loop":            {actor.Load{Cores: 32, Utilization: 0.1, LoopBusyFraction: 0.82}, busyMessageRate, 200},
	} {
		leader := newTestLeader(Config{Group: 1})
		leader.messageRate = test.messageRate
		leader.runUntil(20*time.Second, test.load, getNoLag)
		if percent := levels[leader.level].percent; percent != test.expectedPercent {
			t.Errorf("%s: the interval is %d%% of the configured one, expected %d%%", name, percent, test.expectedPercent)
		}
	}
}

func TestBusyMachineCountsAsFarAsPublicationsAreDelayed(t *testing.T) {
	for _, test := range []struct {
		utilization            float64
		delay, expectedPercent time.Duration
	}{{0.96, 4, 100}, {0.96, 5, 125}, {0.96, 10, 280}, {1, 10, 125}, {1, 30, 280}, {1, 900, 400}} {
		leader := newTestLeader(Config{})
		leader.publicationDelay = test.delay * time.Millisecond
		leader.runUntil(time.Minute, actor.Load{Cores: 32, Utilization: test.utilization, RunQueueRatio: 9}, getNoLag)
		if percent := levels[leader.level].percent; percent != test.expectedPercent {
			t.Errorf("at a utilization of %.2f and a delay of %d ms the interval is %d%% of the configured one, expected %d%%",
				test.utilization, test.delay, percent, test.expectedPercent)
		}
	}
}

func TestLoadOfOtherProgramsDoesNotLengthenTheInterval(t *testing.T) {
	// The networks have 80 processes of 0.01 cores, and 384 of 0.08.
	for networkShare, expectedLevel := range map[float64]int{0.025: baseLevel, 0.96: maxLevel} {
		leader := newTestLeader(Config{})
		leader.publicationDelay, leader.networkShare = 30*time.Millisecond, networkShare
		leader.runUntil(time.Hour, actor.Load{Cores: 32, Utilization: 1, RunQueueRatio: 9, OwnCores: 0.01},
			func(time.Duration) time.Duration { return 20 * time.Millisecond })
		if leader.level != expectedLevel {
			t.Errorf("at a NetworkShare of %.3f the level is %d, expected %d", networkShare, leader.level, expectedLevel)
		}
	}
}

func TestLeaderThatIsAloneNeedsNoRunQueue(t *testing.T) {
	for isAlone, expectedPercent := range map[bool]time.Duration{false: 100, true: 200} {
		leader := newTestLeader(Config{Group: 1})
		leader.publicationDelay, leader.isAlone = 20*time.Millisecond, isAlone
		leader.runUntil(20*time.Second, actor.Load{Cores: 1, Utilization: 0.84, OwnCores: 0.32, RunQueueRatio: 0.7}, getNoLag)
		if percent := levels[leader.level].percent; percent != expectedPercent {
			t.Errorf("with IsAlone %t the interval is %d%% of the configured one, expected %d%%", isAlone, percent, expectedPercent)
		}
	}
}

func TestIntervalShortensLateDuringCongestion(t *testing.T) {
	leader, calm := newTestLeader(Config{}), actor.Load{Cores: 2, Utilization: 0.3}
	leader.runUntil(10*time.Second, actor.Load{Cores: 2, Utilization: 1, RunQueueRatio: 9}, getNoLag)
	leader.isCongested = true
	if leader.runUntil(leader.now+maxCongestedHoldTime, calm, getNoLag); leader.level != maxLevel {
		t.Errorf("the level is %d during the congestion, expected %d", leader.level, maxLevel)
	}
	leader.isCongested = false
	if leader.runUntil(leader.now+15*time.Second, calm, getNoLag); leader.level != 0 {
		t.Errorf("the level is %d after the congestion, expected 0", leader.level)
	}
}

func TestShortestIntervalEndsWithTheTraffic(t *testing.T) {
	leader, calm := newTestLeader(Config{}), actor.Load{Cores: 2, Utilization: 0.2}
	for _, step := range []struct {
		messageRate   float64
		expectedLevel int
	}{{busyMessageRate, 0}, {100, 0}, {60, baseLevel}, {80, baseLevel}} {
		leader.messageRate = step.messageRate
		if leader.runUntil(leader.now+time.Minute, calm, getNoLag); leader.level != step.expectedLevel {
			t.Errorf("at %.0f messages/s the level is %d, expected %d", step.messageRate, leader.level, step.expectedLevel)
		}
	}
}

func TestShortestIntervalEndsOnASlowDisk(t *testing.T) {
	leader, calm := newTestLeader(Config{}), actor.Load{Cores: 2, Utilization: 0.2}
	for _, step := range []struct {
		writeTime                 time.Duration
		writeCount, expectedLevel int
	}{{2, 20, 0}, {5000, 1, 0}, {60, 20, baseLevel}, {20, 20, baseLevel}, {2, 20, 0}} {
		for range step.writeCount {
			leader.addLogWrite(step.writeTime * time.Millisecond)
		}
		if leader.runUntil(leader.now+time.Minute, calm, getNoLag); leader.level != step.expectedLevel {
			t.Errorf("after writes of %d ms the level is %d, expected %d", step.writeTime, leader.level, step.expectedLevel)
		}
	}
}

func TestOneBusySecondKeepsTheLevel(t *testing.T) {
	leader, calm := newTestLeader(Config{}), actor.Load{Cores: 2, Utilization: 0.5, RunQueueRatio: 0.4}
	leader.runUntil(20*time.Second, calm, getNoLag)
	for leader.changeCount = 0; leader.now < 10*time.Minute; {
		leader.runUntil(leader.now+900*time.Millisecond, actor.Load{Cores: 2, Utilization: 1, RunQueueRatio: 9}, getNoLag)
		leader.runUntil(leader.now+10*time.Second, calm, getNoLag)
	}
	if leader.changeCount > 0 {
		t.Errorf("the level changed %d times, expected 0", leader.changeCount)
	}
}

// testMachine is leaders whose ticks use tickShare of their machine at the configured interval.
type testMachine struct {
	leaders          []*testLeader
	tickShare, noise float64
	random           *rand.Rand
	now              time.Duration
}

// runFor returns the mean utilization. messageShare is the part that does not depend on the interval.
func (m *testMachine) runFor(duration time.Duration, messageShare float64) (meanUtilization float64) {
	for range duration / time.Second {
		utilization := messageShare
		for _, leader := range m.leaders {
			leader.pendingLevels = append(leader.pendingLevels, leader.level)
			utilization += m.tickShare * 100 / float64(levels[leader.pendingLevels[0]].percent) / float64(len(m.leaders))
			leader.pendingLevels, leader.messageRate = leader.pendingLevels[1:], 10*messageShare*busyMessageRate
		}
		meanUtilization += utilization / duration.Seconds()
		measured := min(utilization+m.noise*m.random.NormFloat64(), 1)
		m.now += time.Second
		for _, leader := range m.leaders {
			leader.runUntil(m.now, actor.Load{Cores: 2, Utilization: measured, RunQueueRatio: measured / (1.05 - measured)}, getNoLag)
		}
	}
	return meanUtilization
}

func newTestMachine(leaderCount int, tickShare, noise float64) *testMachine {
	machine := &testMachine{tickShare: tickShare, noise: noise, random: rand.New(rand.NewPCG(1, 2))}
	finalityDelays := []time.Duration{6 * time.Second, time.Second, 12 * time.Second, 0, 2 * time.Second, time.Second}
	for index := range leaderCount {
		machine.leaders = append(machine.leaders, newTestLeader(Config{Group: index % 12, FinalityDelay: finalityDelays[index%len(finalityDelays)]}))
	}
	return machine
}

func TestLeadersOnAMachineSettle(t *testing.T) {
	for _, leaderCount := range []int{1, 4, 60} {
		for _, tickShare := range []float64{0.2, 0.5, 0.8} {
			for messageShare := 0.05; messageShare < 0.7; messageShare += 0.05 {
				machine := newTestMachine(leaderCount, tickShare, 0.04)
				machine.runFor(5*time.Minute, messageShare)
				for _, leader := range machine.leaders {
					leader.changeCount = 0
				}
				utilization := machine.runFor(10*time.Minute, messageShare)
				for _, leader := range machine.leaders {
					if leader.changeCount > 10 || utilization > levels[leader.level].maxPressure+hysteresis {
						t.Fatalf("%d leaders with tickShare %.2f and messageShare %.2f: one changed its level %d times in 10 minutes, "+
							"and has level %d at a utilization of %.2f", leaderCount, tickShare, messageShare, leader.changeCount, leader.level, utilization)
					}
				}
			}
		}
	}
}

func TestLoadStepLengthensTheIntervalInOneWindow(t *testing.T) {
	machine := newTestMachine(60, 0.2, 0.01)
	for range 3 {
		machine.runFor(time.Minute, 0.15)
		if utilization := machine.runFor(time.Minute, 0.15); utilization < 0.395 {
			t.Fatalf("the utilization between bursts is %.3f, expected the shortest interval with 0.4", utilization)
		}
		machine.runFor(2*time.Second, 0.7)
		for _, leader := range machine.leaders {
			if percent := levels[leader.level].percent; percent < 200 {
				t.Fatalf("2 s into a burst the interval is %d%% of the configured one, expected at least 200%%", percent)
			}
		}
		machine.runFor(18*time.Second, 0.7)
	}
}

func TestBusyMedianMachineLengthensTheIntervalWhateverTheDelays(t *testing.T) {
	for medianUtilization, expectedPercent := range map[float64]time.Duration{0.5: 80, 0.675: 200, 0.73: 400} {
		leader := newTestLeader(Config{Group: 1})
		leader.publicationDelay, leader.medianUtilization = time.Millisecond, medianUtilization
		leader.runUntil(20*time.Second, actor.Load{Cores: 2, Utilization: 0.5, RunQueueRatio: 1}, getNoLag)
		if percent := levels[leader.level].percent; percent != expectedPercent {
			t.Errorf("at a MedianUtilization of %.2f the interval is %d%% of the configured one, expected %d%%", medianUtilization, percent, expectedPercent)
		}
	}
}

func TestNewLeaderStartsAtTheLevelOfItsLoad(t *testing.T) {
	for load, expectedLevel := range map[Load]int{{}: baseLevel, {Load: actor.Load{Cores: 2, Utilization: 0.3}}: baseLevel, {MedianUtilization: 0.85}: maxLevel} {
		if level := newGovernor(Config{Interval: baseInterval}, load, 0).level; level != expectedLevel {
			t.Errorf("the first level at %+v is %d, expected %d", load, level, expectedLevel)
		}
	}
}

func TestLevelOfABusyStartEndsBeforeTheFirstMessages(t *testing.T) {
	config := Config{Interval: baseInterval, FinalityDelay: 12 * time.Second}
	leader := newTestLeader(config)
	leader.governor = newGovernor(config, Load{Load: actor.Load{Cores: 32, Utilization: 1, RunQueueRatio: 9}}, 0)
	calm := actor.Load{Cores: 32, Utilization: 0.3, RunQueueRatio: 0.3}
	for _, step := range []struct {
		end           time.Duration
		expectedLevel int
	}{{0, maxLevel - 1}, {1500 * time.Millisecond, baseLevel}, {5500 * time.Millisecond, 0}} {
		if leader.runUntil(step.end, calm, getNoLag); leader.level != step.expectedLevel {
			t.Errorf("the level at %s is %d, expected %d", step.end, leader.level, step.expectedLevel)
		}
	}
}
