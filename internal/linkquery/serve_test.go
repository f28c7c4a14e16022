package linkquery

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// coldServer has batches of one byte, of which those above sequence 20 are cold.
type coldServer struct{ stubServer }

func (*coldServer) ReadBatch(ir.LinkID, uint64) []byte            { return []byte{1} }
func (*coldServer) IsBatchCold(_ ir.LinkID, sequence uint64) bool { return sequence > 20 }

func TestPageEndsAfterMaxColdCountAndPrefetchesTheRest(t *testing.T) {
	const link, first, count, expectedCount = 2, 1, 100, 20 + maxColdCount
	server := new(coldServer)
	response, err := serveBatches(server, wire.NewReader([]byte{link, first, count}), nil, false)
	if err != nil || len(response) != 2*expectedCount {
		t.Fatalf("the page has %d batches and the error %v, expected %d batches", len(response)/2, err, expectedCount)
	}
	if expected := [][2]uint64{{first + expectedCount, count}}; !slices.Equal(server.prefetches, expected) {
		t.Fatalf("the prefetches are %v, expected %v", server.prefetches, expected)
	}
}
