package clientwire

import "github.com/fallowmere/hopgate/internal/wire"

// Kinds of frames between a ledger's leader and the replicas of its witnesses.
const (
	KindWitnessQuery  Kind = 0x2d
	KindWitnessAnswer Kind = 0x3e
)

// WitnessFrame has one query, or the transactions of an answer.
type WitnessFrame struct {
	Kind  Kind
	Items [][]byte
}

// IsWitnessFrame reports whether frame has the kind of a WitnessFrame.
func IsWitnessFrame(frame []byte) bool {
	return len(frame) > 0 && (Kind(frame[0]) == KindWitnessQuery || Kind(frame[0]) == KindWitnessAnswer)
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
	return decoded, reader.Finish()
}
