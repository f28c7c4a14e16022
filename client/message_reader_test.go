package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
)

func TestMessageReaderJoinsEachPrefixWithItsPayload(t *testing.T) {
	const bufferSize = 16
	source, sink := io.Pipe()
	reader, buffer := messageReader{ReadCloser: source}, make([]byte, bufferSize)
	for _, test := range []struct {
		payloadSize       int
		expectedReadSizes []int
	}{
		{3, []int{8}},
		{0, []int{messagePrefixSize}},
		{bufferSize, []int{bufferSize, messagePrefixSize}}, // The last part has the size of a prefix.
		{1, []int{6}},
	} {
		prefix, payload := binary.BigEndian.AppendUint32([]byte{0}, uint32(test.payloadSize)), bytes.Repeat([]byte{7}, test.payloadSize)
		go func() {
			if _, _ = sink.Write(prefix); len(payload) > 0 {
				_, _ = sink.Write(payload)
			}
		}()
		var actual []byte
		for _, expectedSize := range test.expectedReadSizes {
			size, err := reader.Read(buffer)
			if size != expectedSize || err != nil {
				t.Fatalf("a read of a %d-byte payload returned %d and %v, expected %d", test.payloadSize, size, err, expectedSize)
			}
			actual = append(actual, buffer[:size]...)
		}
		if expected := slices.Concat(prefix, payload); !bytes.Equal(actual, expected) {
			t.Fatalf("read %x, expected %x", actual, expected)
		}
	}
	sink.Close()
	if size, err := reader.Read(buffer); size != 0 || !errors.Is(err, io.EOF) {
		t.Errorf("the read after the last message returned %d and %v, expected io.EOF", size, err)
	}
}
