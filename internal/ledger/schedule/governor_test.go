package schedule

import (
	"testing"
	"time"
)

// runGovernor applies one block per interval for duration, and returns the time spent at each level.
func runGovernor(g *governor, start, duration time.Duration, getLag func(now time.Duration) time.Duration) (
	timeByLevel [maxLevel + 1]time.Duration,
) {
	for now := start; now < start+duration; {
		interval := 80 * time.Millisecond << g.level
		timeByLevel[g.level] += interval
		now += interval
		g.addSample(getLag(now), now+getLag(now))
	}
	return timeByLevel
}

func TestStallsDoNotLengthenTheInterval(t *testing.T) {
	timeByLevel := runGovernor(&governor{}, 0, time.Hour, func(now time.Duration) time.Duration {
		return max(900*time.Millisecond-now%(3100*time.Millisecond), time.Millisecond)
	})
	if timeByLevel[1] > 0 {
		t.Errorf("the time by level is %v, expected only level 0", timeByLevel)
	}
}

func TestOverloadedMachineStaysAtTheLevelThatItCanCarry(t *testing.T) {
	for neededLevel := 1; neededLevel <= maxLevel; neededLevel++ {
		var g governor
		timeByLevel := runGovernor(&g, 0, time.Hour, func(time.Duration) time.Duration {
			return time.Duration(max(neededLevel-g.level, 0)) * time.Second
		})
		if timeByLevel[neededLevel] < time.Hour*98/100 {
			t.Errorf("the time by level is %v, expected 98%% at level %d", timeByLevel, neededLevel)
		}
		const recoveryTime = maxLevel * (maxHoldTime + 10*time.Second)
		runGovernor(&g, time.Hour, recoveryTime, func(time.Duration) time.Duration { return 0 })
		if g.level != 0 {
			t.Errorf("the level is %d after the overload, expected 0", g.level)
		}
	}
}
