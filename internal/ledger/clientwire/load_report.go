package clientwire

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Kinds of frames between the leader of a ledger that is late and the replicas of other ledgers.
const (
	KindLoadReport Kind = 0x2b
	KindLoadAnswer Kind = 0x3b
)

// LoadFrame is a load report, or the answer that names its recipient's leader. A leader answers only on request.
type LoadFrame struct {
	Kind Kind
	// Ledger is the recipient of the report.
	Ledger      ir.LedgerID
	NeedsAnswer bool
	// Leader is 1 plus the index of the replica that leads Ledger, or 0 if that is unknown.
	Leader uint64
	Report []byte
}

// IsLoadFrame reports whether frame has the kind of a LoadFrame.
func IsLoadFrame(frame []byte) bool {
	return len(frame) > 0 && (Kind(frame[0]) == KindLoadReport || Kind(frame[0]) == KindLoadAnswer)
}

// Encode returns the frame.
func (l LoadFrame) Encode() []byte {
	frame := wire.AppendBool(wire.AppendUint(startFrame(l.Kind, len(l.Report)), l.Ledger), l.NeedsAnswer)
	return append(wire.AppendUint(frame, l.Leader), l.Report...)
}

// DecodeLoadFrame decodes a frame for which IsLoadFrame is true.
func DecodeLoadFrame(frame []byte) (LoadFrame, error) {
	kind, reader := openFrame(frame)
	decoded := LoadFrame{
		Kind: kind, Ledger: ir.ReadLedgerID(reader), NeedsAnswer: reader.Bool(), Leader: reader.Uint(),
		Report: reader.Rest(),
	}
	return decoded, reader.Finish()
}
