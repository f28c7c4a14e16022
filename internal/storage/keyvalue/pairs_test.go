package keyvalue

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openTestPairs(t *testing.T) *Pairs {
	db, err := Open(Options{FS: vfs.NewMem(), Directory: "keys", CacheBytes: 8 << 10})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return NewPairs(db, 2<<10)
}

func commitPairs(t *testing.T, pairs *Pairs) {
	t.Helper()
	batch := pairs.db.NewBatch()
	pairs.BeginCommit()
	if err := errors.Join(pairs.WriteFrozen(batch), pairs.db.CommitBatch(batch)); err != nil {
		t.Fatal(err)
	}
	pairs.FinishCommit()
}

func TestPrefetchThatEndsAfterACommitIsDiscarded(t *testing.T) {
	pairs, key := openTestPairs(t), []byte("key")
	pairs.Set(key, []byte("old"))
	commitPairs(t, pairs)
	pairs.Prefetch(nil, nil, 1)
	pairs.WaitForJobs()
	job := pairs.pairJobs[0]
	if value := string(job.Result[0].value); value != "old" {
		t.Fatalf("the prefetched value is %q, expected old", value)
	}
	job.IsDone.Store(false)
	pairs.Delete(key)
	commitPairs(t, pairs)
	job.IsDone.Store(true)
	if value := pairs.Get(key); value != nil {
		t.Fatalf("the deleted key has the value %q", value)
	}
}

// Without compactions Pebble blocks a write at 64 overlapping files.
func TestCompactionsAreScheduled(t *testing.T) {
	pairs := openTestPairs(t)
	for index := range 300 {
		pairs.Set([]byte("key"), []byte{byte(index)})
		commitPairs(t, pairs)
	}
	if count := pairs.db.Metrics().Compact.Count; count < 4 {
		t.Fatalf("300 commits caused %d compactions, expected at least 4", count)
	}
}

func TestScanAndCommitHaveEveryKeyOfSeveralGroups(t *testing.T) {
	pairs := openTestPairs(t)
	var expected []string
	for index := range 3 * maxNewKeys {
		key := fmt.Append(nil, "key-", index)
		pairs.Get(key) // A deletion then forgets the write.
		if pairs.Set(key, []byte("value")); index%3 == 0 {
			pairs.Delete(key)
		} else {
			expected = append(expected, string(key))
		}
	}
	slices.Sort(expected)
	for range 2 {
		var keys []string
		pairs.Scan(nil, nil, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		})
		if !slices.Equal(keys, expected) {
			t.Fatalf("the scan has %d keys that differ from the %d expected", len(keys), len(expected))
		}
		commitPairs(t, pairs)
	}
}
