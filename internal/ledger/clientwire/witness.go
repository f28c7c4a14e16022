package clientwire

import (
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Kinds of frames between a ledger's leader and the replicas of its witnesses.
const (
	KindWitnessQuery Kind = 0x2d
	// KindWitnessReport is an answer whose first item describes the witness itself.
	KindWitnessReport Kind = 0x3d
	// KindWitnessDiskReport is a KindWitnessReport from a witness without a leader.
	KindWitnessDiskReport Kind = 0x3b
	// KindWitnessProxied travels only in an Envelope. Its items are the asking leader's nonce, and a query or its answer.
	KindWitnessProxied Kind = 0x3c
)

// maxNonceSize bounds the first item of a KindWitnessProxied.
const maxNonceSize = 32

// WitnessFrame has one query, or the transactions of an answer.
type WitnessFrame struct {
	Kind  Kind
	Items [][]byte
}

// IsWitnessFrame reports whether frame has the kind of a WitnessFrame.
func IsWitnessFrame(frame []byte) bool {
	return len(frame) > 0 &&
		slices.Contains([]Kind{KindWitnessQuery, KindWitnessReport, KindWitnessDiskReport}, Kind(frame[0]))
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
	if (kind == KindWitnessReport || kind == KindWitnessDiskReport) && len(decoded.Items) == 0 {
		reader.Fail("a witness report has no items, expected at least 1")
	}
	return decoded, reader.Finish()
}

// DecodeProxiedWitnessFrame returns the items of a frame of KindWitnessProxied.
func DecodeProxiedWitnessFrame(frame []byte) (nonce []byte, inner WitnessFrame, err error) {
	outer, err := DecodeWitnessFrame(frame)
	if err != nil {
		return nil, inner, err
	}
	if outer.Kind != KindWitnessProxied || len(outer.Items) != 2 || len(outer.Items[0]) > maxNonceSize ||
		!IsWitnessFrame(outer.Items[1]) {
		return nil, inner, fmt.Errorf("a frame of kind %#x with %d items is not a nonce of at most %d bytes and a "+
			"witness frame", outer.Kind, len(outer.Items), maxNonceSize)
	}
	inner, err = DecodeWitnessFrame(outer.Items[1])
	return outer.Items[0], inner, err
}
