package node

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger"
)

func TestProbesFollowTheAgeOfTheLastEvent(t *testing.T) {
	newSample := func(age time.Duration, status ledger.Status) *probeSample {
		return &probeSample{takenAt: time.Now().Add(-age), obstacle: findReplicaObstacle(status)}
	}
	follower, future := ledger.Status{LeaderName: "a-r1"}, -time.Hour // A slow test does not age that sample.
	for name, test := range map[string]struct {
		sample          *probeSample
		isLive, isReady bool
	}{
		"starting":     {nil, true, false},
		"current":      {newSample(future, follower), true, true},
		"recovering":   {newSample(future, ledger.Status{LeaderName: "a-r1", Recovering: true}), true, false},
		"leaderless":   {newSample(future, ledger.Status{}), true, false},
		"stalled disk": {newSample(future, ledger.Status{LeaderName: "a-r1", ApplyLag: 5000}), true, false},
		"slow":         {newSample(readinessTimeout, follower), true, false},
		"hung":         {newSample(livenessTimeout, follower), false, false},
	} {
		isLive, isReady := test.sample.findStall(livenessTimeout) == "", test.sample.findObstacle() == ""
		if isLive != test.isLive || isReady != test.isReady {
			t.Errorf("%s: isLive is %t and isReady %t, expected %t and %t", name, isLive, isReady, test.isLive, test.isReady)
		}
	}
}
