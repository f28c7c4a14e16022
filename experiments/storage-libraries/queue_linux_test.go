package libraries

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/datadir"
)

type testQueues interface {
	io.Closer
	appendRecord(number int, index uint64, record []byte)
	// releaseRecords reads the records in [first, end), and releases them.
	releaseRecords(number int, first, end uint64)
	commitState()
}

type ownQueues struct {
	storage.Disk
	b      *testing.B
	queues []statemachine.Queue
}

func (q *ownQueues) appendRecord(number int, _ uint64, record []byte) {
	q.queues[number].Append(record)
}

func (q *ownQueues) releaseRecords(number int, first, end uint64) {
	for index := first; index < end; index++ {
		if q.queues[number].Read(index) == nil {
			q.b.Fatalf("record %d is missing", index)
		}
	}
	q.queues[number].Release(end)
}

func (q *ownQueues) commitState() {
	write, finish := q.State().BeginCommit(storage.Position{})
	requireNoError(q.b, write())
	finish()
}

// pebbleQueues has a key per record. It has no write-ahead log, and a commit is a flush.
type pebbleQueues struct {
	*pebble.DB
	b *testing.B
}

func encodeKey(number int, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(number)}, index)
}

func (q *pebbleQueues) appendRecord(number int, index uint64, record []byte) {
	if err := q.Set(encodeKey(number, index), record, pebble.NoSync); err != nil {
		q.b.Fatal(err)
	}
}

func (q *pebbleQueues) releaseRecords(number int, first, end uint64) {
	bounds := pebble.IterOptions{LowerBound: encodeKey(number, first), UpperBound: encodeKey(number, end)}
	iterator, err := q.NewIter(&bounds)
	requireNoError(q.b, err)
	for iterator.First(); iterator.Valid() && iterator.Value() != nil; iterator.Next() {
		first++
	}
	if first != end {
		q.b.Fatalf("%d records are missing", end-first)
	}
	requireNoError(
		q.b,
		errors.Join(iterator.Close(), q.DeleteRange(bounds.LowerBound, bounds.UpperBound, pebble.NoSync)),
	)
}

func (q *pebbleQueues) commitState() { requireNoError(q.b, q.Flush()) }

const queueCount = 60

func openQueues(b *testing.B, name string) testQueues {
	if name == "pebble" {
		db, err := pebble.Open(b.TempDir(), &pebble.Options{DisableWAL: true, MemTableSize: 32 << 20})
		requireNoError(b, err)
		return &pebbleQueues{DB: db, b: b}
	}
	disk, err := datadir.Open(b.TempDir(), datadir.Options{})
	requireNoError(b, err)
	own := &ownQueues{Disk: disk, b: b}
	for number := range queueCount {
		own.queues = append(own.queues, disk.State().Queue(fmt.Sprint("unsettled/", number)))
	}
	return own
}

// BenchmarkQueues simulates 40 minutes of a source's unsettled messages, without references into the log. A
// quarter of the queues keep a record for 20 minutes, and the others for 12 s.
func BenchmarkQueues(b *testing.B) {
	const stepCount, recordsPerStep, size = 1200, 40, 280 // A step is 2 s.
	for _, name := range []string{"hopgate", "pebble"} {
		b.Run(name, func(b *testing.B) {
			queues := openQueues(b, name)
			measureUsage(b, stepCount*recordsPerStep*queueCount, size, func() {
				for step := range uint64(stepCount) {
					for number := range queueCount {
						for index := step*recordsPerStep + 1; index <= (step+1)*recordsPerStep; index++ {
							queues.appendRecord(number, index, getPayload(index, size))
						}
						if lifetime := []uint64{600, 6, 6, 6}[number%4]; step >= lifetime {
							first := (step-lifetime)*recordsPerStep + 1
							queues.releaseRecords(number, first, first+recordsPerStep)
						}
					}
					if step%15 == 14 {
						queues.commitState()
					}
				}
				requireNoError(b, queues.Close())
			})
		})
	}
}
