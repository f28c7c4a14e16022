package gateway

import (
	"bytes"

	"github.com/fallowmere/hopgate/internal/inspect"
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

func (c *blockContext) getStalledChannel(header *ir.Header) stalledChannel {
	return stalledChannel{store: c.store, name: encodeChannel(header.ID.Stream, header.Sender, header.Channel)}
}

// releaseSuccessor schedules the early message, if any, that follows the decided message with header.
func (t *waitingTable) releaseSuccessor(stream *inStream, header *ir.Header) {
	if !stream.Waiting.Awaited.CheckedRemove(header.ID.Sequence) {
		return
	}
	if successor, ok := t.getStalledChannel(header).findSuccessor(header); ok {
		stream.Waiting.Ready.Add(successor)
	}
}

// listChannels returns up to limit results of describe for the keys that are prefix and a channel.
func listChannels[T any](store statemachine.Store, prefix byte, limit int, describe func(name []byte) T) (list []T) {
	var names [][]byte
	store.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, _ []byte) bool {
		names = append(names, bytes.Clone(key[1:]))
		return len(names) < limit
	})
	for _, name := range names[:min(len(names), limit)] {
		list = append(list, describe(name))
	}
	return list
}

// decodeChannel is the inverse of encodeChannel.
func decodeChannel(name []byte) (stream ir.Stream, sender, channel string) {
	reader := wire.NewReader(name)
	stream.Source, stream.Destination = ir.ReadLedgerID(reader), ir.ReadLedgerID(reader)
	stream.Application = ir.ReadName(reader)
	return stream, ir.ReadName(reader), ir.ReadName(reader)
}

func (r *receiver) listStalledChannels(limit int) []inspect.StalledChannel {
	list := listChannels(r.store, prefixStall, limit, func(name []byte) (stalled inspect.StalledChannel) {
		var since uint64
		decodeFields(r.store.Get(addPrefix(prefixStall, name)), &stalled.Waiting, &since)
		stalled.Since = ir.Time(since)
		stalled.Stream, stalled.Sender, stalled.Channel = decodeChannel(name)
		stalled.BlockerSequence, stalled.WaitsFor = stalledChannel{store: r.store, name: name}.findGap()
		return stalled
	})
	return append(list, listChannels(r.store, prefixStalled, limit-len(list), r.describeChannelV1)...)
}
