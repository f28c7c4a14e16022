package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
)

func FuzzDecodeBlock(f *testing.F) {
	f.Add([]byte{1, 7, 1, 2, 't', 'x'})
	f.Add([]byte{singleBlockFormat, 0, 7, 0})
	f.Add([]byte{multiBlockFormat, 0, 0, 7, 0, flagIsInterim, 8, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		_, checkErr := scanEntry(data, false, func(statemachine.Block) {})
		if _, decodeErr := scanEntry(data, true, func(statemachine.Block) {}); (checkErr == nil) != (decodeErr == nil) {
			t.Errorf("checking gives %v, and decoding gives %v", checkErr, decodeErr)
		}
	})
}

func FuzzDecodeRaftMessage(f *testing.F) {
	for size := range 16 {
		f.Add(append([]byte{3, 1}, make([]byte, size)...))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		message, err := decodeRaftMessage(wire.NewReader(frame), 1, 2)
		if err != nil {
			return
		}
		encoded := slices.Concat(appendRaftMessage(nil, message))
		again, err := decodeRaftMessage(wire.NewReader(encoded), 1, 2)
		if err != nil || !bytes.Equal(slices.Concat(appendRaftMessage(nil, again)), encoded) {
			t.Errorf("%v became %v, error %v", message, again, err)
		}
	})
}
