package quota

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/share"
)

// CheckBytes reads no share in the first half of the limit, which must change no result.
func TestCheckBytesAgreesWithBothSharesAtEverySmallSize(t *testing.T) {
	for limit := range uint64(18) {
		for amounts := range (limit + 1) * (limit + 1) * (limit + 1) {
			here, elsewhere, others := amounts%(limit+1), amounts/(limit+1)%(limit+1), amounts/(limit+1)/(limit+1)
			var backlog Backlog
			backlog.AddBytes("owner", 1, here)
			backlog.AddBytes("owner", 2, elsewhere)
			backlog.AddBytes("other", 1, others)
			used := here + elsewhere
			for size := uint64(1); size+used+others <= limit; size++ {
				expected := share.Allows(limit, used+others, used, size) &&
					(used == 0 || share.Allows(share.Get(limit, others), used, here, size))
				if err := backlog.CheckBytes("owner", 1, size, used+others, limit); (err == nil) != expected {
					t.Fatalf("limit %d, used %d and %d, others %d, size %d: %v, expected acceptance %t",
						limit, here, elsewhere, others, size, err, expected)
				}
			}
		}
	}
}
