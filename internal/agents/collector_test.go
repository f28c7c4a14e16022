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

func TestAttestorThatIsAlwaysLastIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	attestors := f.profile.KeySets[committee.RoleAttestor].Members
	// The first spare is slow too. Both answer before the other members would be asked.
	slow, requestCount := []string{attestors[0], attestors[5]}, 0
	for _, name := range slow {
		f.delayFramesOf(name, 20*time.Millisecond)
	}
	f.send(2 * time.Second)
	f.World.Filter = func(from, to string, frame []byte) bool {
		if from == f.profile.GetRelayers()[0] && slices.Contains(slow, to) && agent.FrameKind(frame[0]) == agent.FrameSignRequest {
			requestCount++
		}
		return true
	}
	f.send(5 * time.Second)
	if f.waitForExecution(time.Second); requestCount > 0 {
		t.Errorf("%d requests to the slow attestors, expected none", requestCount)
	}
}
