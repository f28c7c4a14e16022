package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/protocol/committee"
)

func TestLateAttestorDoesNotMakeASilentOnePreferred(t *testing.T) {
	f := newFixture(t, committee.Name, 0)
	attestors := f.profile.KeySets[committee.RoleAttestor].Members
	silent, late, requestCount := attestors[:2], attestors[2], 0
	f.World.Filter = func(_, to string, frame []byte) bool {
		isDropped := slices.Contains(silent, to) && agent.FrameKind(frame[0]) == agent.FrameSignRequest
		if isDropped {
			requestCount++
		}
		return !isDropped
	}
	executeMessage := func() {
		f.send(sendInterval)
		f.waitForExecution(time.Second)
	}
	executeMessage()
	f.World.Pause(late)
	f.World.After(finalityDelay+250*time.Millisecond, func() { f.World.Resume(late) })
	executeMessage()
	requestCount = 0
	if executeMessage(); requestCount > 0 {
		t.Errorf("%d requests to the silent attestors, expected none", requestCount)
	}
}
