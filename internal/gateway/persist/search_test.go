package persist

import "testing"

func TestSearchQueueFromStartFindsEveryIndex(t *testing.T) {
	const first = 3
	for next := uint64(first); next < 40; next++ {
		for expected := uint64(first); expected <= next; expected++ {
			actual := SearchQueueFromStart(first, next, func(index uint64) bool {
				if index < first || index >= next {
					t.Fatalf("read index %d outside [%d, %d)", index, first, next)
				}
				return index >= expected
			})
			if actual != expected {
				t.Fatalf("index %d in [%d, %d), expected %d", actual, first, next, expected)
			}
		}
	}
}
