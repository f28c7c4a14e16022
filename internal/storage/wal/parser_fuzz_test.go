package wal

import (
	"errors"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

func FuzzDecodeLogRecords(f *testing.F) {
	parts, _ := encodeRecord(
		&segment{},
		logSummary{},
		[]storage.Entry{{Index: 1, Term: 1, Data: []byte("data")}},
		new(entryCompressor), false,
	)
	f.Add(slices.Concat(parts...))
	f.Fuzz(func(t *testing.T, records []byte) {
		data := append(make([]byte, segmentHeaderSize), records...)
		_, locations, err := decodeRecords(data, &segment{})
		if err != nil && !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("the error is %v, expected storage.ErrCorrupt", err)
		}
		for _, location := range locations {
			size := location.length
			if location.frameOffsets != nil {
				size = slices.Max(location.frameOffsets)
			}
			if diskfile.ComputeChecksum(data[location.offset:][:size]) != location.checksum {
				t.Errorf("%+v does not locate its entry", location)
			}
		}
	})
}
