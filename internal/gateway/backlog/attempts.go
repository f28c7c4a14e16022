package backlog

import (
	"crypto/sha256"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// StartAttempt returns a new attempt over path, which any number of the stream's messages may make once each.
func (s *SavedStream) StartAttempt(path ir.Path) inspect.AttemptStatus {
	s.LastAttemptNumber++
	return inspect.AttemptStatus{Number: s.LastAttemptNumber, Path: path, Height: s.block.Height, Time: s.block.Time}
}

// GetAttemptKind returns the kind of a message's next attempt over path.
func (s *SavedStream) GetAttemptKind(sequence uint64, path ir.Path) ir.AttemptKind {
	switch {
	case path[0].IsSettlement():
		return ir.KindExpire
	case s.Cancelled.Contains(sequence):
		return ir.KindCancel
	}
	return ir.KindDeliver
}

// MarkCancelled makes a message's later attempts cancel attempts, and reports whether they were not already.
func (s *SavedStream) MarkCancelled(sequence uint64) (isNew bool) {
	if isNew = s.Cancelled.CheckedAdd(sequence); isNew && s.block.HasRulesV4() {
		s.block.Store.Set(persist.GetMessageKey(persist.PrefixCancellation, s.Stream, sequence), wire.AppendUint(nil, s.LastAttemptNumber))
	}
	return isNew
}

// GetPastAttemptKind returns the kind with which an unsettled message made attempt, which may precede its cancellation.
func (s *SavedStream) GetPastAttemptKind(sequence uint64, attempt inspect.AttemptStatus) ir.AttemptKind {
	kind := s.GetAttemptKind(sequence, attempt.Path)
	if kind == ir.KindCancel {
		record := s.block.Store.Get(persist.GetMessageKey(persist.PrefixCancellation, s.Stream, sequence))
		if record != nil && attempt.Number <= wire.NewReader(record).Uint() {
			return ir.KindDeliver
		}
	}
	return kind
}

// cancelAfterFailure allows only cancel attempts of a message whose predecessor has failed. The
// destination may have executed another message under that ID, and may have released its digest.
// A deliver attempt whose watermark covers its predecessor therefore proves that the predecessor executed.
func (s *SavedStream) cancelAfterFailure(message *Message) {
	predecessor := message.DecodeHeader().Extension.Predecessor
	if verdict := s.Settled.Get(predecessor); verdict != 0 && !verdict.IsExecuted() {
		s.Cancelled.Add(message.Sequence)
	}
}

// RepeatMessage makes a later attempt of message, unless its owner's share of the first outbox is full.
func (s *SavedStream) RepeatMessage(owner string, message *Message, attempt inspect.AttemptStatus) *ir.Error {
	return s.makeLaterAttempt(owner, message, attempt, false)
}

// SendWithheldMessage is RepeatMessage for a message whose first attempt was withheld. It counts no retry.
func (s *SavedStream) SendWithheldMessage(owner string, message *Message, attempt inspect.AttemptStatus) *ir.Error {
	return s.makeLaterAttempt(owner, message, attempt, true)
}

func (s *SavedStream) makeLaterAttempt(owner string, message *Message, attempt inspect.AttemptStatus, wasWithheld bool) *ir.Error {
	s.cancelAfterFailure(message)
	attempt.Kind = s.GetAttemptKind(message.Sequence, attempt.Path)
	size := links.GetPacketSize(message.Header, message.Payload)
	if err := s.links.CheckOutboundShare(attempt.Path[0], owner, size); err != nil {
		return err
	}
	s.block.Work.AddWork(block.MessageWork + int(size))
	packet := s.NewPacket(message, sha256.Sum256(message.Payload), attempt)
	s.links.EnqueueOwnedPacket(packet, owner)
	if !wasWithheld {
		s.block.Totals.Retried++
	}
	s.block.Emit(&event.Event{
		Kind:    event.Attempted,
		ID:      ir.MessageID{Stream: s.Stream, Sequence: message.Sequence},
		Attempt: block.DescribeAttempt(packet), WasWithheld: wasWithheld,
	})
	return nil
}

// NewPacket returns the packet of an attempt of message. It is valid until the block is sealed.
func (s *SavedStream) NewPacket(message *Message, payloadHash ir.Hash, attempt inspect.AttemptStatus) *ir.Packet {
	packet := s.links.AllocatePacket()
	packet.Header, packet.Payload, packet.PayloadHash = message.Header, message.Payload, payloadHash
	packet.Attempt = ir.Attempt{Number: attempt.Number, Kind: attempt.Kind, Path: attempt.Path, Settled: s.Settled.Watermark}
	packet.StartChain(s.block.Network)
	return packet
}

// MakeRequestedAttempt makes one attempt outside the group's schedule and records it for the status.
func (s *SavedStream) MakeRequestedAttempt(owner string, sequence uint64, path ir.Path) (inspect.AttemptStatus, *ir.Error) {
	attempt := s.StartAttempt(path)
	if err := s.RepeatMessage(owner, s.LoadMessage(sequence), attempt); err != nil {
		return attempt, err
	}
	s.Requested.Add(sequence)
	record := attempt.Path.Append(persist.EncodeFields(attempt.Number, attempt.Height, uint64(attempt.Time)))
	s.block.Store.Set(persist.GetMessageKey(persist.PrefixLastAttempt, s.Stream, sequence), record)
	return attempt, nil
}

// LoadRequestedAttempt returns the last attempt that a client asked for, or the zero value.
func (s *SavedStream) LoadRequestedAttempt(sequence uint64) inspect.AttemptStatus {
	if !s.Requested.Contains(sequence) {
		return inspect.AttemptStatus{}
	}
	reader := wire.NewReader(s.block.Store.Get(persist.GetMessageKey(persist.PrefixLastAttempt, s.Stream, sequence)))
	attempt := inspect.AttemptStatus{
		Number: reader.Uint(), Height: reader.Uint(), Time: ir.ReadTime(reader), Path: ir.ReadPath(reader),
	}
	persist.CheckStored(reader.Finish())
	return attempt
}

// SendControl sends payload, which is a result release or a storage query, to the stream's destination over path.
// It is lost if the first link takes no acknowledgement.
func (s *SavedStream) SendControl(payload []byte, path ir.Path) {
	if s.links.CheckOutbound(path[0], ir.KindAcknowledge) == nil {
		header := ir.Header{ID: ir.MessageID{Stream: s.Stream}}
		attempt := ir.Attempt{Number: 1, Kind: ir.KindAcknowledge, Path: path}
		s.links.EnqueuePacket(ir.NewPacket(s.block.Network, header.Append(nil), payload, attempt))
	}
}
