package http2frame

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/virtualtime"
)

const maxHeldCredit = 64 << 10

type writeRecorder [][]byte

func (r *writeRecorder) Write(data []byte) (int, error) {
	*r = append(*r, slices.Clone(data))
	return len(data), nil
}

func encodeWindowUpdate(increment uint32) []byte {
	return binary.BigEndian.AppendUint32(append(slices.Clone(windowUpdatePrefix), 0, 0, 0, 1), increment)
}

func TestWindowUpdatesWaitOnlyForTheNextFrameOrTheCreditLimit(t *testing.T) {
	virtualtime.Run(t, checkHeldUpdates)
}

func checkHeldUpdates(t *testing.T) {
	small, half := encodeWindowUpdate(4096), encodeWindowUpdate(maxHeldCredit/2)
	dataHeader := []byte{0, 0, windowUpdateSize, 0, 0, 0, 0, 0, 1}
	dataFrame := slices.Concat(dataHeader, small)
	for _, test := range []struct {
		name            string
		input, expected [][]byte
	}{
		{"small updates", [][]byte{small, slices.Concat(small, small)}, nil},
		{"a response", [][]byte{small, small, dataFrame, small}, [][]byte{slices.Concat(small, small, dataFrame)}},
		{"the limit", [][]byte{half, half, small, half}, [][]byte{slices.Concat(half, half, small)}},
		{"an update before a response", [][]byte{slices.Concat(small, dataFrame)}, [][]byte{slices.Concat(small, dataFrame)}},
		{"a payload with the bytes of an update", [][]byte{dataHeader, small, small}, [][]byte{dataHeader, small}},
	} {
		var actual writeRecorder
		writer := NewWindowUpdateWriter(&actual, len(Preface), maxHeldCredit)
		if _, err := writer.Write([]byte(Preface)); err != nil {
			t.Fatal(err)
		}
		actual = nil
		for _, data := range test.input {
			if size, err := writer.Write(data); size != len(data) || err != nil {
				t.Errorf("%s: Write returned %d and %v, expected %d", test.name, size, err, len(data))
			}
		}
		if !slices.EqualFunc(actual, test.expected, bytes.Equal) {
			t.Errorf("%s: the writes are %x, expected %x", test.name, actual, test.expected)
		}
	}
}

func TestWindowUpdatesOfSlowReaderAreWrittenEverySecond(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var actual writeRecorder
		writer, update := NewWindowUpdateWriter(&actual, 0, maxHeldCredit), encodeWindowUpdate(4096)
		for range 6 {
			if _, err := writer.Write(update); err != nil {
				t.Fatal(err)
			}
			time.Sleep(maxWriteGap / 2)
		}
		if pair := slices.Concat(update, update); !slices.EqualFunc(actual, [][]byte{update, pair, pair}, bytes.Equal) {
			t.Errorf("the writes are %x, expected the first update and two pairs", actual)
		}
	})
}
