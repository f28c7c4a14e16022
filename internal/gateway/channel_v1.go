package gateway

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// Rules version 1 ordered a channel by a counter at its destination, which was kept forever. This file
// serves the blocks of that version, and the messages that were in flight when it ended.

// maxChannelsV1 bounds the counters per source. A source opened no more, so only its stolen keys reach the limit.
// It is a variable for tests.
var maxChannelsV1 uint64 = 1 << 22

// isOrderedV1 reports whether header is that of an ordered message which names no predecessor.
func isOrderedV1(header *ir.Header) bool {
	return header.ChannelSequence > 0 && header.Extension.ApplicationVersion == 0
}

func (t *channelTable) checkOutChannelV1(c *outChannel, name string) *ir.Error {
	switch {
	case c.isClosed():
		return ir.Errorf(ir.CodeChannelClosed,
			"a message on ordered channel %q has failed, which closed the channel; use a new channel name", name)
	case c.last == 0 && t.state.ChannelCount >= maxChannelsV1:
		return ir.Errorf(ir.CodeBacklogFull,
			"%s has opened %d ordered channels, which is the limit; use an existing channel",
			t.ledger.Name, maxChannelsV1)
	}
	return nil
}

// channelV1 is the destination's side of an ordered channel.
type channelV1 struct {
	// name is the result of encodeChannel.
	name []byte
	// next is the channel sequence that may execute next. closedAt is the lowest that has failed, or 0.
	next, closedAt uint64
	// waiting counts the verified messages that wait for a predecessor, since the time stalledSince.
	waiting, stalledSince uint64
	isStored              bool
}

func (r *receiver) loadChannel(name []byte) *channelV1 {
	c := &channelV1{name: name, next: 1}
	c.isStored = decodeFields(r.store.Get(addPrefix(prefixInChannel, name)), &c.next, &c.closedAt, &c.waiting, &c.stalledSince)
	return c
}

func (r *receiver) saveChannel(c *channelV1) {
	r.store.Set(addPrefix(prefixInChannel, c.name), encodeFields(c.next, c.closedAt, c.waiting, c.stalledSince))
}

func (c *channelV1) isClosedFor(channelSequence uint64) bool {
	return c.closedAt != 0 && channelSequence > c.closedAt
}

func (c *channelV1) getEarlyKey(channelSequence uint64) []byte {
	return appendOrdered(addPrefix(prefixEarlyIndex, c.name), channelSequence)
}

// receiveOrderedV1 is tryDecision for a message of isOrderedV1. It stores an early message itself.
func (r *receiver) receiveOrderedV1(stream *inStream, packet *ir.Packet, header *ir.Header) (waitReason, *ir.Error) {
	c := r.loadChannel(encodeChannel(stream.Stream, header.Sender, header.Channel))
	if !c.isStored {
		if r.countChannels(stream.Stream.Source) >= maxChannelsV1 {
			// The count never falls, so no message of this channel will execute and the failure needs no record.
			verdict := cmp.Or(r.findFailure(packet, header), ir.VerdictPolicyRefused)
			r.decide(stream, packet, header, ir.Outcome{Verdict: verdict})
			return 0, ir.Errorf(ir.CodeBacklogFull,
				"the source has opened %d ordered channels, which is the limit; use an existing channel", maxChannelsV1)
		}
		stream.ChannelCount++
	}
	if c.waiting > 0 {
		r.removeEarly(stream, c, header.ChannelSequence) // a newer attempt has fresher evidence
	}
	reason, err := r.orderMessage(stream, c, packet, header)
	r.saveChannel(c)
	isSameChannel := func(name []byte) bool { return bytes.Equal(name, c.name) }
	if _, ok := r.findDrainable(c); ok && !slices.ContainsFunc(r.state.Draining, isSameChannel) {
		r.state.Draining = append(r.state.Draining, c.name)
	}
	return reason, err
}

func (r *receiver) countChannels(source ir.LedgerID) (count uint64) {
	for _, stream := range r.inStreams.state.InStreams {
		if stream.Stream.Source == source {
			count += stream.ChannelCount
		}
	}
	return count
}

func (r *receiver) orderMessage(
	stream *inStream, c *channelV1, packet *ir.Packet, header *ir.Header,
) (waitReason, *ir.Error) {
	position := header.ChannelSequence
	failure := r.findFailure(packet, header)
	switch isTaken := position < c.next || position == c.closedAt; {
	case isTaken && r.hasRulesV1():
		return 0, ir.Errorf(ir.CodeDuplicateMessage, "another message has taken sequence %d of channel %q",
			position, header.Channel)
	case isTaken || c.isClosedFor(position):
		failure = ir.VerdictChannelClosed
		c.closedAt = min(cmp.Or(c.closedAt, position), position)
	case failure != 0:
		c.closedAt = position
	case position > c.next:
		return 0, r.storeEarly(stream, c, packet, header)
	default:
		reason, err := r.tryExecution(stream, packet, header)
		if reason == 0 && err == nil {
			c.next++
		}
		return reason, err
	}
	r.decide(stream, packet, header, ir.Outcome{Verdict: failure})
	return 0, nil
}

func (r *receiver) storeEarly(stream *inStream, c *channelV1, packet *ir.Packet, header *ir.Header) *ir.Error {
	key := getMessageKey(prefixEarly, stream.Stream, header.ID.Sequence)
	if r.store.Get(key) != nil {
		return ir.Errorf(ir.CodeDuplicateMessage, "a different message with this identity waits for its predecessor")
	}
	bundle := ir.EncodeBundle([]*ir.Packet{packet})
	used := uint64(0)
	for _, other := range r.inStreams.state.InStreams {
		if other.Stream.Source == stream.Stream.Source {
			used += other.EarlyBytes
		}
	}
	const defaultEarlyBytesV1 = 256 << 20
	if limit := cmp.Or(r.ledger.Limits.EarlyBytes, defaultEarlyBytesV1); used+uint64(len(bundle)) > limit {
		return ir.Errorf(ir.CodeBacklogFull, "%d bytes from this source wait for a predecessor, the limit is %d; the source will resend the message",
			used, limit)
	}
	r.store.Set(key, bundle)
	r.store.Set(c.getEarlyKey(header.ChannelSequence), encodeFields(header.ID.Sequence, uint64(len(bundle))))
	stream.EarlyBytes += uint64(len(bundle))
	c.waiting++
	if c.waiting == 1 {
		c.stalledSince = uint64(r.head.Time)
		r.store.Set(addPrefix(prefixStalled, c.name), []byte{1})
	}
	return nil
}

// removeEarly drops the message that waits at channelSequence, if there is one.
func (r *receiver) removeEarly(stream *inStream, c *channelV1, channelSequence uint64) {
	var sequence, size uint64
	if !decodeFields(r.store.Get(c.getEarlyKey(channelSequence)), &sequence, &size) {
		return
	}
	r.store.Delete(c.getEarlyKey(channelSequence))
	r.store.Delete(getMessageKey(prefixEarly, stream.Stream, sequence))
	stream.EarlyBytes -= size
	c.waiting--
	if c.waiting == 0 {
		r.store.Delete(addPrefix(prefixStalled, c.name))
	}
}

// loadEarly returns the waiting packet of a message with its header, or nil.
func (r *receiver) loadEarly(stream ir.Stream, sequence uint64) (*ir.Packet, ir.Header) {
	bundle := r.store.Get(getMessageKey(prefixEarly, stream, sequence))
	if bundle == nil {
		return nil, ir.Header{}
	}
	packets, err := ir.DecodeBundle(r.network, bundle)
	checkStored(err)
	header, err := ir.DecodeHeader(packets[0].Header)
	checkStored(err)
	return packets[0], header
}

// findDrainable returns the sequence of a waiting message that is next, or behind a failure.
func (r *receiver) findDrainable(c *channelV1) (sequence uint64, ok bool) {
	if c.waiting == 0 {
		return 0, false
	}
	var size uint64
	ok = decodeFields(r.store.Get(c.getEarlyKey(c.next)), &sequence, &size)
	if !ok && c.closedAt != 0 {
		r.store.Scan(c.getEarlyKey(c.closedAt), getPrefixEnd(addPrefix(prefixEarlyIndex, c.name)), func(_, value []byte) bool {
			ok = decodeFields(value, &sequence, &size)
			return false
		})
	}
	return sequence, ok
}

// drainChannelsV1 decides waiting messages whose turn has come. A channel with more of them goes to
// the end of the list.
func (r *receiver) drainChannelsV1() {
	for budget := maxDrainedPerBlock; budget > 0 && len(r.state.Draining) > 0 && !r.work.isSpent(); {
		c := r.loadChannel(r.state.Draining[0])
		r.state.Draining = r.state.Draining[1:]
		id, _, _ := decodeChannel(c.name)
		stream := r.inStreams.byID[id]
		sequence, ok := r.findDrainable(c)
		for ; ok && budget > 0 && !r.work.isSpent(); budget-- {
			r.drainMessage(stream, c, sequence)
			sequence, ok = r.findDrainable(c)
		}
		r.saveChannel(c)
		if ok {
			r.state.Draining = append(r.state.Draining, c.name)
		}
	}
}

func (r *receiver) drainMessage(stream *inStream, c *channelV1, sequence uint64) {
	packet, header := r.loadEarly(stream.Stream, sequence)
	r.removeEarly(stream, c, header.ChannelSequence)
	if stream.Decided.get(sequence) != 0 || stream.Waiting.getReason(sequence) != 0 {
		return
	}
	var reason waitReason
	// The record has no covers, so the proof needs valid signatures of each hop.
	r.block.batch.AddPacket(packet)
	r.block.batch.Verify()
	err := r.checkStoredPacket(packet, &header)
	if err == nil {
		reason, err = r.orderMessage(stream, c, packet, &header)
	}
	if reason != 0 {
		err = r.waiting.storeWaiting(stream, packet, &header, reason, r.head.Time)
	}
	if err != nil {
		r.refusals.refusePacket(packet, &header, err)
	}
}

func (r *receiver) describeChannelV1(name []byte) inspect.StalledChannel {
	c := r.loadChannel(name)
	stalled := inspect.StalledChannel{WaitsFor: c.next, Waiting: c.waiting, Since: ir.Time(c.stalledSince)}
	stalled.Stream, stalled.Sender, stalled.Channel = decodeChannel(name)
	return stalled
}

func (r *receiver) describeEarlyV1(stream ir.Stream, sequence uint64, status *inspect.DestinationStatus) {
	if packet, header := r.loadEarly(stream, sequence); packet != nil {
		status.Packet = packet
		status.WaitsFor = r.loadChannel(encodeChannel(stream, header.Sender, header.Channel)).next
	}
}
