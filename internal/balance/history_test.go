package balance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// The loads are those of a hub on one-core machines, whose leader stayed for 25 s on a host that had slowed down.
func TestLateHubLeavesAHostThatSlowsDownAndNotItsOwnLoad(t *testing.T) {
	calm := actor.Load{Cores: 1, Utilization: 0.65, OwnCores: 0.33, RunQueueRatio: 1}
	for _, late := range []actor.Load{
		{Cores: 1, Utilization: 1, StolenFraction: 0.19, OwnCores: 0.45, RunQueueRatio: 2},
		{Cores: 1, Utilization: 0.85, StolenFraction: 0.15, OwnCores: 0.4, RunQueueRatio: 1.5},
	} {
		for lateWork, expectedID := range map[int]int{100: 1, 90: 1, 140: 0} {
			for _, hasOwnHost := range []bool{false, true} {
				var history History
				var balancer Balancer
				const lateAt = 10 * time.Second
				random, actualID, movedAt := rand.New(rand.NewPCG(1, 0)), 0, time.Duration(0)
				for now := tickInterval; now < lateAt+20*time.Second && actualID == 0; now += tickInterval {
					holder, work := Report{Load: calm, MeanUtilization: calm.Utilization, HasOwnHost: hasOwnHost}, 100
					if now > lateAt {
						work = lateWork
					}
					if now > lateAt+time.Second {
						holder.Load, holder.WorkDelay = late, 150*time.Millisecond
					}
					history.AddWork(work)
					utilization, ownCores := history.AddLoad(holder.Load, now)
					holder.ExcessUtilization = holder.Utilization - utilization
					candidates := []Candidate{
						{ID: 1, Report: Report{Load: actor.Load{Cores: 1, Utilization: 0.33, OwnCores: 0.13}}},
						{ID: 2, Report: Report{Load: actor.Load{Cores: 1, Utilization: 0.45, OwnCores: 0.13}}},
						{ID: 3, Report: Report{Load: actor.Load{Cores: 1, Utilization: 0.36, OwnCores: 0.22}}}, // A slow host.
					}
					SetLeadershipCosts(candidates, ownCores)
					actualID, _ = balancer.Decide(&holder, candidates, now, random)
					movedAt = now
				}
				if actualID != expectedID || expectedID != 0 && movedAt > lateAt+2200*time.Millisecond {
					t.Errorf("at %+v with %d%% of the work the target is %d after %s, expected %d", late, lateWork, actualID, movedAt-lateAt, expectedID)
				}
			}
		}
	}
}

func TestUsualLoadFollowsGrowingWork(t *testing.T) {
	var history History
	var utilization float64
	for second := range time.Duration(20) {
		load, work := actor.Load{Cores: 1, Utilization: 0.45}, 100
		if second >= 16 {
			load.Utilization, work = 0.85, 130
		}
		history.AddWork(work)
		utilization, _ = history.AddLoad(load, (second+1)*time.Second)
	}
	if utilization < 0.58 || utilization > 0.59 {
		t.Errorf("the usual utilization is %.3f, expected 0.585", utilization)
	}
}
