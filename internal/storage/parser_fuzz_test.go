package storage

import (
	"encoding/binary"
	"errors"
	"testing"
)

// FuzzDecodeSnapshot gives its input a valid checksum, so that it reaches the items' decoder.
func FuzzDecodeSnapshot(f *testing.F) {
	start := appendPosition([]byte{itemPosition, snapshotVersion}, Position{Index: 1, Term: 1})
	f.Add(append(start, itemPair, 1, 'k', 1, 'v', itemQueue, 1, 'q', 5, itemRecord, 1, 'r', itemEnd))
	f.Fuzz(func(t *testing.T, payload []byte) {
		stream := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
		stream = append(binary.LittleEndian.AppendUint32(stream, computeChecksum(payload)), payload...)
		isAccepted := func(parts ...[]byte) bool {
			decoder := snapshotDecoder{target: newMemoryStore()}
			for _, part := range parts {
				_, _ = decoder.Write(part) // finish returns the error again
			}
			_, err := decoder.finish()
			return err == nil
		}
		if isAccepted(stream) != isAccepted(stream[:len(stream)/2], stream[len(stream)/2:]) {
			t.Error("the result depends on how the stream is split")
		}
		if isAccepted(stream[:len(stream)-1]) {
			t.Error("a truncated stream is accepted")
		}
	})
}

func FuzzDecodeLogRecords(f *testing.F) {
	record, _ := appendRecord(nil, &segment{}, logSummary{}, []Entry{{Index: 1, Term: 1, Data: []byte("data")}})
	f.Add(record)
	f.Fuzz(func(t *testing.T, records []byte) {
		data := append(make([]byte, segmentHeaderSize), records...)
		_, locations, err := decodeRecords(data, &segment{})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("the error is %v, expected ErrCorrupt", err)
		}
		for _, location := range locations {
			if computeChecksum(data[location.offset:][:location.length]) != location.checksum {
				t.Errorf("%+v does not locate its entry", location)
			}
		}
	})
}
