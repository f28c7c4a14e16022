package libraries

import (
	"fmt"
	"io"
	"testing"

	"github.com/hashicorp/raft"
	raftwal "github.com/hashicorp/raft-wal"
	tidwall "github.com/tidwall/wal"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/datadir"
)

// testLog has a synced append, and a compaction of the entries up to index.
type testLog struct {
	io.Closer
	appendEntry func(index uint64, data []byte) error
	compactLog  func(index uint64) error
}

func openLog(b *testing.B, name string) testLog {
	switch name {
	case "raft-wal":
		log, err := raftwal.Open(b.TempDir(), raftwal.WithSegmentSize(8<<20))
		requireNoError(b, err)
		return testLog{log, func(index uint64, data []byte) error {
			return log.StoreLog(&raft.Log{Index: index, Data: data})
		}, func(index uint64) error { return log.DeleteRange(0, index) }}
	case "tidwall-wal":
		log, err := tidwall.Open(b.TempDir(), &tidwall.Options{SegmentSize: 8 << 20})
		requireNoError(b, err)
		return testLog{log, log.Write, func(index uint64) error { return log.TruncateFront(index + 1) }}
	}
	disk, err := datadir.Open(b.TempDir(), datadir.Options{})
	requireNoError(b, err)
	return testLog{disk, func(index uint64, data []byte) error {
		return disk.Log().Append(storage.HardState{}, []storage.Entry{{Index: index, Data: data}}, true)
	}, disk.Log().Compact}
}

// BenchmarkLog appends like a replica at a tenth of the peak and at the peak, and compacts every 100 entries.
func BenchmarkLog(b *testing.B) {
	const count = 2000
	for _, size := range []int{25_000, 250_000} {
		for _, name := range []string{"hopgate", "raft-wal", "tidwall-wal"} {
			b.Run(fmt.Sprintf("size=%d/%s", size, name), func(b *testing.B) {
				log := openLog(b, name)
				measureUsage(b, count, size, func() {
					for index := uint64(1); index <= count; index++ {
						requireNoError(b, log.appendEntry(index, getPayload(index, size)))
						if index%100 == 0 {
							requireNoError(b, log.compactLog(index-32))
						}
					}
					requireNoError(b, log.Close())
				})
			})
		}
	}
}
