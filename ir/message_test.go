package ir_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestHeaderExtensionHasOneEncoding(t *testing.T) {
	stream := ir.Stream{Source: 1, Destination: 2, Application: "inbox"}
	header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: 9}}
	base := header.Append(nil)
	for size, extension := range map[int]ir.HeaderExtension{
		0:  {},
		2:  {ApplicationVersion: 3},
		34: {ApplicationVersion: 1, Predecessor: 8, PredecessorDigest: ir.Hash{7}},
	} {
		header.Extension = extension
		encoded := header.Append(nil)
		decoded, err := ir.DecodeHeader(encoded)
		if err != nil || decoded.Extension != extension || len(encoded) != len(base)+size {
			t.Errorf("%+v has %d bytes and decodes as %+v: %v",
				extension, len(encoded)-len(base), decoded.Extension, err)
		}
	}
	for _, suffix := range [][]byte{{0}, {0, 0}, {1}, {1, 8}, {1, 0, 0}} {
		if _, err := ir.DecodeHeader(append(bytes.Clone(base), suffix...)); err == nil {
			t.Errorf("the extension %v decodes", suffix)
		}
	}
}
