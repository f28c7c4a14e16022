package gateway

import (
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// predecessorState is what a destination knows of the message that an ordered message follows. It
// comes from the stream's verdicts and digests, so a destination has no record of an idle channel.
type predecessorState uint8

const (
	predecessorExecuted predecessorState = iota
	predecessorUndecided
	predecessorFailed
	// predecessorUnconfirmed means that a message with its ID executed, whose digest is released.
	predecessorUnconfirmed
)

func (s *inStream) getPredecessorState(header *ir.Header, attempt *ir.Attempt) predecessorState {
	predecessor := header.Extension.Predecessor
	if header.ChannelSequence == 0 || predecessor == 0 {
		return predecessorExecuted
	}
	switch verdict := s.Decided.get(predecessor); {
	case verdict == 0:
		return predecessorUndecided
	case !verdict.IsExecuted():
		return predecessorFailed
	}
	// The verdict may belong to a forged or rolled-back message with the same ID. Without a digest to
	// compare, the attempt vouches for a settled predecessor: see cancelAfterFailure.
	switch digest, isRetained := s.Digests.get(predecessor); {
	case isRetained && digest != header.Extension.PredecessorDigest:
		return predecessorFailed
	case !isRetained && attempt.Settled < predecessor && !s.Unbound.Contains(predecessor):
		return predecessorUnconfirmed
	}
	return predecessorExecuted
}

// stalledChannel is a destination's index of one channel's early messages. It has keys only while there are any.
type stalledChannel struct {
	store statemachine.Store
	// name is the result of encodeChannel.
	name []byte
}

func (g *Gateway) getStalledChannel(header *ir.Header) stalledChannel {
	return stalledChannel{store: g.store, name: encodeChannel(header.ID.Stream, header.Sender, header.Channel)}
}

func (c stalledChannel) getSuccessorKey(predecessor uint64) []byte {
	return appendOrdered(addPrefix(prefixSuccessor, c.name), predecessor)
}

// addMessage indexes an early message. since applies only if it is the channel's first.
func (c stalledChannel) addMessage(header *ir.Header, since ir.Time) {
	key, count, start := addPrefix(prefixStall, c.name), uint64(0), uint64(since)
	decodeFields(c.store.Get(key), &count, &start)
	c.store.Set(key, encodeFields(count+1, start))
	c.store.Set(c.getSuccessorKey(header.Extension.Predecessor),
		encodeFields(header.ID.Sequence, header.ChannelSequence-1))
}

// removeMessage undoes addMessage, and returns since when the channel has had early messages.
func (c stalledChannel) removeMessage(header *ir.Header) ir.Time {
	var count, start uint64
	key := addPrefix(prefixStall, c.name)
	if decodeFields(c.store.Get(key), &count, &start); count > 1 {
		c.store.Set(key, encodeFields(count-1, start))
	} else {
		c.store.Delete(key)
	}
	c.store.Delete(c.getSuccessorKey(header.Extension.Predecessor))
	return ir.Time(start)
}

// findGap returns the stream sequence and the channel sequence of the first early message's predecessor.
func (c stalledChannel) findGap() (blocker, position uint64) {
	prefix := addPrefix(prefixSuccessor, c.name)
	c.store.Scan(prefix, getPrefixEnd(prefix), func(key, value []byte) bool {
		blocker = binary.BigEndian.Uint64(key[len(prefix):])
		decodeFields(value, new(uint64), &position)
		return false
	})
	return blocker, position
}

// releaseSuccessor schedules the early message, if any, that follows the decided message with header.
func (g *Gateway) releaseSuccessor(stream *inStream, header *ir.Header) {
	if !stream.Waiting.Awaited.CheckedRemove(header.ID.Sequence) {
		return
	}
	var successor uint64
	key := g.getStalledChannel(header).getSuccessorKey(header.ID.Sequence)
	if decodeFields(g.store.Get(key), &successor, new(uint64)) {
		stream.Waiting.Ready.Add(successor)
	}
}

// decodeChannel is the inverse of encodeChannel.
func decodeChannel(name []byte) (stream ir.Stream, sender, channel string) {
	reader := wire.NewReader(name)
	stream.Source, stream.Destination = ir.ReadLedgerID(reader), ir.ReadLedgerID(reader)
	stream.Application = ir.ReadName(reader)
	return stream, ir.ReadName(reader), ir.ReadName(reader)
}
