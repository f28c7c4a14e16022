package archive

import (
	"bytes"
	"testing"
)

func TestHistoryReaderCrossesSegmentsAndReportsGaps(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, 300, 5, 20)
	appendUpTo(t, directory, 300, 31, 50)
	readRecord := newHistoryReader(directory)
	for index := uint64(52); index > 0; index-- {
		var expected []byte
		if 5 <= index && index <= 20 || 31 <= index && index <= 50 {
			expected = newRecord(index).history
		}
		if history, err := readRecord(index); err != nil || !bytes.Equal(history, expected) {
			t.Errorf("record %d is %q with the error %v, expected %q", index, history, err, expected)
		}
	}
}
