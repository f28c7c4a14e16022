package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
)

func TestWitnessConfirmsNothingForAQueryThatItCannotParse(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.World.Filter = func(_, _ string, frame []byte) bool {
		if clientwire.Kind(frame[0]) == clientwire.KindWitnessQuery {
			frame[len(frame)-1] = 0x80 // an unfinished varint
		}
		return true
	}
	n.restartFrom(disks)
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
}

func TestServingLeadersPollForDeliveriesOncePerSecond(t *testing.T) {
	n := startPair(t, "light_client")
	n.World.RunFor(10 * time.Second)
	queryCount := 0
	n.World.Filter = func(_, _ string, frame []byte) bool {
		if clientwire.Kind(frame[0]) == clientwire.KindWitnessQuery {
			queryCount++
		}
		return true
	}
	n.World.RunFor(20 * time.Second)
	if queryCount < 38 || queryCount > 42 {
		t.Errorf("two leaders sent %d queries in 20 s, expected about 40", queryCount)
	}
}
