package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
)

func TestCheckpointsForWitnessesShareTheWritesOfPolls(t *testing.T) {
	f := newFixture(t, lightclient.Name, 0)
	f.send(2 * time.Second)
	var checkpointTimes []time.Duration
	hasQuery := map[time.Duration]bool{}
	f.World.Filter = func(from, _ string, frame []byte) bool {
		if request, err := clientwire.DecodeRequest(frame); err == nil && from == f.profile.From.Relayers[0] && request.Ledger == destination {
			transaction, _ := ir.DecodeTransaction(request.Payload)
			if _, isCheckpoint := transaction.(*ir.CheckpointTransaction); isCheckpoint && request.Kind == clientwire.KindSubmit {
				checkpointTimes = append(checkpointTimes, f.World.Elapsed())
			}
			hasQuery[f.World.Elapsed()] = hasQuery[f.World.Elapsed()] || request.Kind == clientwire.KindQuery
		}
		return true
	}
	f.send(5 * time.Second)
	if len(checkpointTimes) < 5 {
		t.Errorf("the checkpoints were submitted at %v, expected at least 5", checkpointTimes)
	}
	for index, submittedAt := range checkpointTimes {
		if index > 0 && submittedAt-checkpointTimes[index-1] != time.Second {
			t.Errorf("the checkpoints were submitted at %v, expected one per second", checkpointTimes)
		}
		if !hasQuery[submittedAt] {
			t.Errorf("the checkpoint at %s has a write of its own", submittedAt)
		}
	}
}
