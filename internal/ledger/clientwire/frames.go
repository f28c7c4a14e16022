// Package clientwire is the format of the frames between agents and a ledger's replicas.
package clientwire

import (
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Version is the second byte of every frame.
const Version = 2

// Kind is the first byte of a frame.
type Kind byte

// Kinds of requests.
const (
	KindSubmit Kind = 0x20 + iota
	KindQuery
	KindCertify
	// KindSubscribe replaces the sender's topics with the payload's bytes and renews its lease.
	KindSubscribe
)

// Kinds of frames from a replica.
const (
	KindReply Kind = 0x30 + iota
	KindStatus
	KindPublication
	// KindDelay is ignored by the agents of earlier releases.
	KindDelay
)

// MaxReadExtension bounds the time that a leader adds to the timeout of a read.
const MaxReadExtension = 8 * time.Second

// MaxKind is the highest first byte that is reserved for the ledger.
const MaxKind = 0x3f

// IsRequest reports whether k is the kind of a request.
func (k Kind) IsRequest() bool { return k == KindProbe || k >= KindSubmit && k <= KindSubscribe }

func startFrame(kind Kind, payloadSize int) []byte {
	return append(make([]byte, 0, payloadSize+32), byte(kind), Version)
}

func openFrame(frame []byte) (Kind, *wire.Reader) {
	reader := wire.NewReader(frame)
	kind := Kind(reader.Byte())
	reader.Version(Version)
	return kind, reader
}

// NoKeepAlivesID is the ID of a subscription whose sender needs no status while the leader has nothing else for it.
const NoKeepAlivesID = 1

// Request is a frame from an agent.
type Request struct {
	Kind   Kind
	Ledger ir.LedgerID
	ID     uint64
	// Time is 0, or a block time that by the sender's clocks had passed when a query or a certification began.
	Time    ir.Time
	Payload []byte
}

// Encode returns the frame.
func (r Request) Encode() []byte {
	frame := wire.AppendUint(wire.AppendUint(startFrame(r.Kind, len(r.Payload)), r.Ledger), r.ID)
	return append(wire.AppendUint(frame, r.Time), r.Payload...)
}

// DecodeRequest decodes a frame whose kind is a request.
func DecodeRequest(frame []byte) (Request, error) {
	kind, reader := openFrame(frame)
	request := Request{Kind: kind, Ledger: ir.ReadLedgerID(reader), ID: reader.Uint(), Time: ir.ReadTime(reader)}
	request.Payload = reader.Rest()
	if !kind.IsRequest() {
		reader.Fail("kind %#x is not that of a request", kind)
	}
	return request, reader.Finish()
}

// Reply answers the request with the same ID.
type Reply struct {
	ID      uint64
	Err     *ir.Error
	Payload []byte
	// RetryAfter is that of Err, or 0 if the agent may be of release 54749450, which cannot decode it.
	RetryAfter ir.Duration
}

// maxRetryAfter bounds Reply.RetryAfter.
const maxRetryAfter = ir.Second

// Encode returns the frame.
func (r Reply) Encode() []byte {
	frame := wire.AppendBool(wire.AppendUint(startFrame(KindReply, len(r.Payload)), r.ID), r.Err != nil)
	if r.Err != nil {
		frame = wire.AppendBytes(wire.AppendUint(wire.AppendBytes(frame, r.Err.Code), r.Err.Hop), r.Err.Detail)
		if r.RetryAfter > 0 {
			frame = wire.AppendUint(frame, min(r.RetryAfter, maxRetryAfter))
		}
		return frame
	}
	return append(frame, r.Payload...)
}

// DecodeReply decodes a frame of KindReply.
func DecodeReply(frame []byte) (Reply, error) {
	_, reader := openFrame(frame)
	reply := Reply{ID: reader.Uint()}
	if reader.Bool() {
		reply.Err = &ir.Error{Code: ir.Code(reader.Blob()), Hop: int(reader.Bounded(math.MaxInt32)), Detail: string(reader.Blob())}
		if reader.Remaining() > 0 {
			reply.RetryAfter = ir.Duration(reader.Bounded(uint64(maxRetryAfter)))
			reply.Err.RetryAfter = reply.RetryAfter
		}
	} else {
		reply.Payload = reader.Rest()
	}
	return reply, reader.Finish()
}

// Delay announces that the Reply with the same ID may take up to MaxReadExtension longer.
type Delay struct{ ID uint64 }

// UploadID is that of a Delay for all requests that wait behind the submissions that the leader is receiving.
const UploadID = 0

// Encode returns the frame.
func (d Delay) Encode() []byte { return wire.AppendUint(startFrame(KindDelay, 0), d.ID) }

// DecodeDelay decodes a frame of KindDelay.
func DecodeDelay(frame []byte) (Delay, error) {
	_, reader := openFrame(frame)
	delay := Delay{ID: reader.Uint()}
	return delay, reader.Finish()
}

// Status is a leader's keep-alive, or another replica's redirect.
type Status struct {
	Term uint64
	// Leader is the leader's replica index plus 1, or 0 if the sender knows of no serving leader.
	Leader uint64
	// Time is the current block time since the Unix epoch, or 0 unless the sender leads.
	Time time.Duration
}

// Encode returns the frame.
func (s Status) Encode() []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(startFrame(KindStatus, 0), s.Term), s.Leader), s.Time)
}

// DecodeStatus decodes a frame of KindStatus.
func DecodeStatus(frame []byte) (Status, error) {
	_, reader := openFrame(frame)
	status := Status{Term: reader.Uint(), Leader: reader.Bounded(ir.MaxSigners)}
	status.Time = time.Duration(reader.Bounded(math.MaxInt64 / 2))
	return status, reader.Finish()
}

// Publication is a final block's certified output on one topic.
type Publication struct {
	Height      uint64
	Topic       statemachine.Topic
	Certificate ir.Quorum
	Statement   []byte
	Data        []byte
}

// Encode returns the frame.
func (p Publication) Encode() []byte {
	frame := startFrame(KindPublication, len(p.Statement)+len(p.Data)+len(p.Certificate.Signatures)*len(ir.Signature{}))
	frame = p.Certificate.Append(append(wire.AppendUint(frame, p.Height), byte(p.Topic)))
	return append(wire.AppendBytes(frame, p.Statement), p.Data...)
}

// DecodePublication decodes a frame of KindPublication.
func DecodePublication(frame []byte) (Publication, error) {
	_, reader := openFrame(frame)
	publication := Publication{
		Height: reader.Uint(), Topic: statemachine.Topic(reader.Byte()), Certificate: ir.ReadQuorum(reader),
		Statement: reader.Blob(), Data: reader.Rest(),
	}
	return publication, reader.Finish()
}
