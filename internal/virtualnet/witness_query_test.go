package virtualnet_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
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
	n.requireWait(alpha, ledger.Blocker{Ledger: beta, Reason: ledger.BlockSilent})
}
