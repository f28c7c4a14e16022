package ir_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func FuzzDecodeResultRelease(f *testing.F) {
	f.Add(ir.EncodeResultRelease([]uint64{1, 2, 1 << 40, math.MaxUint64}))
	f.Add(ir.EncodeResultRelease([]uint64{2, 1}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if !ir.IsResultRelease(payload) {
			return
		}
		if _, err := ir.DecodeAcknowledgement(payload); err == nil {
			t.Fatal("the payload is also an acknowledgement")
		}
		sequences, err := ir.DecodeResultRelease(payload)
		if err == nil && (!slices.IsSorted(sequences) || !bytes.Equal(ir.EncodeResultRelease(sequences), payload)) {
			t.Fatalf("the payload %x decodes to %v", payload, sequences)
		}
	})
}
