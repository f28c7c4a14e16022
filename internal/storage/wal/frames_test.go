package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/storage"
)

func TestCompressedEntriesAreReadWholeAndInPartsAfterRecovery(t *testing.T) {
	options, random := Options{
		FS:              vfs.NewMem(),
		Directory:       "/log",
		MinSegmentBytes: 4 << 20,
	}, rand.New(
		rand.NewPCG(1, 0),
	)
	var entries []storage.Entry
	for index, size := range []int{0, 100, minCompressedSize, frameSize, frameSize + 1, 3*frameSize + 500} {
		var data []byte
		for len(data) < size {
			data = fmt.Append(data, "a header that every packet repeats", random.Uint32())
		}
		entries = append(entries, storage.Entry{Index: uint64(index + 1), Term: 1, Data: data[:size]})
	}
	log, err := Create(options, storage.Position{}, storage.HardState{})
	if err = errors.Join(err, log.Append(storage.HardState{}, entries, true)); err != nil {
		t.Fatal(err)
	}
	if stored := uint64(log.getActive().length); stored > log.GetSize(0)/2 {
		t.Errorf("%d bytes of entries take %d, expected at most half", log.GetSize(0), stored)
	}
	for range 2 {
		actual, err := log.Read(1, uint64(len(entries)+1), math.MaxUint64)
		if err != nil || !reflect.DeepEqual(actual, entries) {
			t.Fatalf("Read returned other entries, or the error %v", err)
		}
		for range 100 {
			entry := entries[random.IntN(len(entries))]
			offset := random.IntN(len(entry.Data) + 1)
			part := make([]byte, random.IntN(len(entry.Data)-offset+1))
			if err := log.ReadPart(
				entry.Index,
				offset,
				part,
			); err != nil ||
				!bytes.HasPrefix(entry.Data[offset:], part) {
				t.Fatalf("ReadPart of entry %d at offset %d returned other bytes, or %v", entry.Index, offset, err)
			}
		}
		closeErr := log.Close()
		if log, err = Open(options); errors.Join(closeErr, err) != nil {
			t.Fatal(closeErr, err)
		}
	}
}

func TestCompressionPausesAfterAnEntryThatDoesNotShrink(t *testing.T) {
	const entrySize, pauseCount = 4 * minCompressedSize, 32
	repetitive, random := make([]byte, entrySize), make([]byte, entrySize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	var compressor entryCompressor
	compressor.compressEntry(random)
	for index := range 3 * pauseCount {
		if isCompressed := len(compressor.compressEntry(repetitive)) < entrySize; isCompressed != (index >= pauseCount) {
			t.Fatalf("repetitive entry %d is compressed: %t, expected from entry %d on", index, isCompressed, pauseCount)
		}
	}
}
