package consensus

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
)

func FuzzDecodeRaftMessage(f *testing.F) {
	for size := range 16 {
		f.Add(append([]byte{3, 1}, make([]byte, size)...))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		message, err := DecodeRaftMessage(wire.NewReader(frame), 1, 2)
		if err != nil {
			return
		}
		encoded := slices.Concat(appendRaftMessage(nil, message))
		again, err := DecodeRaftMessage(wire.NewReader(encoded), 1, 2)
		if err != nil || !bytes.Equal(slices.Concat(appendRaftMessage(nil, again)), encoded) {
			t.Errorf("%v became %v, error %v", message, again, err)
		}
	})
}
