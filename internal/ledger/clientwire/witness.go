package clientwire

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Kinds of frames between a ledger's leader and the replicas of its witnesses.
const (
	KindWitnessQuery  Kind = 0x2d
	KindWitnessAnswer Kind = 0x3e
	// KindWitnessReport is an answer whose first item describes the witness itself.
	KindWitnessReport Kind = 0x3d
)

// WitnessFrame has one query, or the transactions of an answer.
type WitnessFrame struct {
	Kind  Kind
	Items [][]byte
}

// IsWitnessFrame reports whether frame has the kind of a WitnessFrame.
func IsWitnessFrame(frame []byte) bool {
	return len(frame) > 0 &&
		slices.Contains([]Kind{KindWitnessQuery, KindWitnessAnswer, KindWitnessReport}, Kind(frame[0]))
}

// Encode returns the frame.
func (w WitnessFrame) Encode() []byte {
	frame := startFrame(w.Kind, 0)
	for _, item := range w.Items {
		frame = wire.AppendBytes(frame, item)
	}
	return frame
}

// DecodeWitnessFrame decodes a frame for which IsWitnessFrame is true.
func DecodeWitnessFrame(frame []byte) (WitnessFrame, error) {
	kind, reader := openFrame(frame)
	decoded := WitnessFrame{Kind: kind}
	for reader.Remaining() > 0 && reader.Err() == nil {
		decoded.Items = append(decoded.Items, reader.Blob())
	}
	if kind == KindWitnessQuery && len(decoded.Items) != 1 {
		reader.Fail("a witness query has %d items, expected 1", len(decoded.Items))
	}
	if kind == KindWitnessReport && len(decoded.Items) == 0 {
		reader.Fail("a witness report has no items, expected at least 1")
	}
	return decoded, reader.Finish()
}
