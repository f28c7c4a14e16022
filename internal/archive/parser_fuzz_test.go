package archive

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func FuzzDecodeRecord(f *testing.F) {
	id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: 3}
	f.Add((&record{contents: contents{index: 1, ranges: []idRange{{id, 5}}}, history: []byte("history")}).encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, err := decodeRecord(body); err == nil && !bytes.Equal(decoded.encode(), body) {
			t.Errorf("%+v has two encodings", decoded)
		}
	})
}
