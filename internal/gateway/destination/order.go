package destination

import (
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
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
	switch verdict := s.Decided.Get(predecessor); {
	case verdict == 0:
		return predecessorUndecided
	case !verdict.IsExecuted():
		return predecessorFailed
	}
	// The verdict may belong to a forged or rolled-back message with the same ID. Without a digest to
	// compare, the attempt vouches for a settled predecessor: see cancelAfterFailure in package backlog.
	switch digest, isRetained := s.Digests.Get(predecessor); {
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
	// name is the result of persist.EncodeChannel.
	name []byte
}

func (d *Destination) getStalledChannel(header *ir.Header) stalledChannel {
	return stalledChannel{store: d.block.Store, name: persist.EncodeChannel(header.ID.Stream, header.Sender, header.Channel)}
}

func (c stalledChannel) getSuccessorKey(predecessor uint64) []byte {
	return persist.AppendOrdered(persist.AddPrefix(persist.PrefixSuccessor, c.name), predecessor)
}

// addMessage indexes an early message. since applies only if it is the channel's first.
func (c stalledChannel) addMessage(header *ir.Header, since ir.Time) {
	key, count, start := persist.AddPrefix(persist.PrefixStall, c.name), uint64(0), uint64(since)
	persist.DecodeFields(c.store.Get(key), &count, &start)
	c.store.Set(key, persist.EncodeFields(count+1, start))
	c.store.Set(c.getSuccessorKey(header.Extension.Predecessor),
		persist.EncodeFields(header.ID.Sequence, header.ChannelSequence-1))
}

// removeMessage undoes addMessage, and returns since when the channel has had early messages.
func (c stalledChannel) removeMessage(header *ir.Header) ir.Time {
	var count, start uint64
	key := persist.AddPrefix(persist.PrefixStall, c.name)
	if persist.DecodeFields(c.store.Get(key), &count, &start); count > 1 {
		c.store.Set(key, persist.EncodeFields(count-1, start))
	} else {
		c.store.Delete(key)
	}
	c.store.Delete(c.getSuccessorKey(header.Extension.Predecessor))
	return ir.Time(start)
}

// findGap returns the stream sequence and the channel sequence of the first early message's predecessor.
func (c stalledChannel) findGap() (blocker, position uint64) {
	prefix := persist.AddPrefix(persist.PrefixSuccessor, c.name)
	c.store.Scan(prefix, persist.GetPrefixEnd(prefix), func(key, value []byte) bool {
		blocker = binary.BigEndian.Uint64(key[len(prefix):])
		persist.DecodeFields(value, new(uint64), &position)
		return false
	})
	return blocker, position
}

// releaseSuccessor schedules the early message, if any, that follows the decided message with header.
func (d *Destination) releaseSuccessor(stream *inStream, header *ir.Header) {
	if !stream.Waiting.Awaited.CheckedRemove(header.ID.Sequence) {
		return
	}
	var successor uint64
	key := d.getStalledChannel(header).getSuccessorKey(header.ID.Sequence)
	if persist.DecodeFields(d.block.Store.Get(key), &successor, new(uint64)) {
		d.markReady(stream, successor)
	}
}
