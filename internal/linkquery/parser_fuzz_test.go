package linkquery

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func FuzzDecodePublication(f *testing.F) {
	f.Add([]byte{Version, 0, 0})
	checkpoint := ir.Checkpoint{Ledger: 1, Height: 2, Time: 3}
	f.Fuzz(func(t *testing.T, data []byte) {
		client := Client{OnRevision: func(uint64) {}}
		publication, err := client.DecodePublication(checkpoint.Encode(), ir.Quorum{}, data)
		if (err == nil) != (publication.Checkpoint == checkpoint) {
			t.Errorf("the publication is %+v with the error %v", publication, err)
		}
	})
}
