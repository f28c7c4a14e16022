package clientwire

import (
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// MaxFrameSize bounds a frame other than an Envelope. It leaves room for the headers of forwarding.
const MaxFrameSize = actor.MaxFrameSize - 1024

// Kinds of frames for an agent that reaches the leader through another replica, its proxy.
const (
	// KindProbe is a Request that any replica answers with its Status. It changes no subscription.
	KindProbe Kind = 0x2e
	// KindForward is an Envelope from the agent to its proxy.
	KindForward Kind = 0x2f
	// KindForwarded is an Envelope from the proxy to the agent.
	KindForwarded Kind = MaxKind
)

// Envelope holds a frame for, or from, the replica with ReplicaIndex.
type Envelope struct {
	Kind         Kind
	ReplicaIndex int
	Frame        []byte
}

// Encode returns the frame.
func (e Envelope) Encode() []byte {
	return append(wire.AppendUint(startFrame(e.Kind, len(e.Frame)), e.ReplicaIndex), e.Frame...)
}

// DecodeEnvelope decodes a frame of KindForward or KindForwarded.
func DecodeEnvelope(frame []byte) (Envelope, error) {
	kind, reader := openFrame(frame)
	envelope := Envelope{Kind: kind, ReplicaIndex: int(reader.Bounded(ir.MaxSigners)), Frame: reader.Rest()}
	if size := len(envelope.Frame); size == 0 || size > MaxFrameSize {
		reader.Fail("forwarded frame of %d bytes, expected 1 to %d", size, MaxFrameSize)
	}
	return envelope, reader.Finish()
}
