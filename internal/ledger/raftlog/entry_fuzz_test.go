package raftlog

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

func FuzzDecodeBlock(f *testing.F) {
	f.Add([]byte{1, 7, 1, 2, 't', 'x'})
	f.Add([]byte{SingleBlockFormat, 0, 7, 0})
	f.Add([]byte{multiBlockFormat, 0, 0, 7, 0, flagIsInterim, 8, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		_, checkErr := scanEntry(data, false, func(statemachine.Block) {})
		if _, decodeErr := scanEntry(data, true, func(statemachine.Block) {}); (checkErr == nil) != (decodeErr == nil) {
			t.Errorf("checking gives %v, and decoding gives %v", checkErr, decodeErr)
		}
	})
}
