package destination

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// Rules version 1 ordered a channel by a counter at its destination, which was kept forever. This file
// serves the blocks of that version, and the messages that were in flight when it ended.

// channelV1 is the destination's side of an ordered channel.
type channelV1 struct {
	// name is the result of persist.EncodeChannel.
	name []byte
	// next is the channel sequence that may execute next. closedAt is the lowest that has failed, or 0.
	next, closedAt uint64
	// waiting counts the verified messages that wait for a predecessor, since the time stalledSince.
	waiting, stalledSince uint64
	isStored              bool
}

func (d *Destination) loadChannel(name []byte) *channelV1 {
	c := &channelV1{name: name, next: 1}
	c.isStored = persist.DecodeFields(d.block.Store.Get(persist.AddPrefix(persist.PrefixInChannel, name)), &c.next,
		&c.closedAt, &c.waiting, &c.stalledSince)
	return c
}

func (d *Destination) saveChannel(c *channelV1) {
	d.block.Store.Set(persist.AddPrefix(persist.PrefixInChannel, c.name),
		persist.EncodeFields(c.next, c.closedAt, c.waiting, c.stalledSince))
}

func (c *channelV1) isClosedFor(channelSequence uint64) bool {
	return c.closedAt != 0 && channelSequence > c.closedAt
}

func (c *channelV1) getEarlyKey(channelSequence uint64) []byte {
	return persist.AppendOrdered(persist.AddPrefix(persist.PrefixEarlyIndex, c.name), channelSequence)
}

// receiveOrderedV1 is tryDecision for a message of streamrules.IsOrderedV1. It stores an early message itself.
func (d *Destination) receiveOrderedV1(stream *inStream, packet *ir.Packet, header *ir.Header) (waitReason, *ir.Error) {
	c := d.loadChannel(persist.EncodeChannel(stream.Stream, header.Sender, header.Channel))
	if !c.isStored {
		if d.countChannels(stream.Stream.Source) >= streamrules.MaxChannelsV1 {
			// The count never falls, so no message of this channel will execute and the failure needs no record.
			verdict := cmp.Or(d.findFailure(packet, header), ir.VerdictPolicyRefused)
			d.decide(stream, packet, header, ir.Outcome{Verdict: verdict})
			return 0, ir.Errorf(ir.CodeBacklogFull,
				"the source has opened %d ordered channels, which is the limit; use an existing channel",
				streamrules.MaxChannelsV1)
		}
		stream.ChannelCount++
	}
	if c.waiting > 0 {
		d.removeEarly(stream, c, header.ChannelSequence) // a newer attempt has fresher evidence
	}
	reason, err := d.orderMessage(stream, c, packet, header)
	d.saveChannel(c)
	isSameChannel := func(name []byte) bool { return bytes.Equal(name, c.name) }
	if _, ok := d.findDrainable(c); ok && !slices.ContainsFunc(d.state.Draining, isSameChannel) {
		d.state.Draining = append(d.state.Draining, c.name)
	}
	return reason, err
}

func (d *Destination) countChannels(source ir.LedgerID) (count uint64) {
	for _, stream := range d.state.InStreams {
		if stream.Stream.Source == source {
			count += stream.ChannelCount
		}
	}
	return count
}

func (d *Destination) orderMessage(
	stream *inStream, c *channelV1, packet *ir.Packet, header *ir.Header,
) (waitReason, *ir.Error) {
	position := header.ChannelSequence
	failure := d.findFailure(packet, header)
	switch isTaken := position < c.next || position == c.closedAt; {
	case isTaken && d.block.HasRulesV1():
		return 0, ir.Errorf(ir.CodeDuplicateMessage, "another message has taken sequence %d of channel %q",
			position, header.Channel)
	case isTaken || c.isClosedFor(position):
		failure = ir.VerdictChannelClosed
		c.closedAt = min(cmp.Or(c.closedAt, position), position)
	case failure != 0:
		c.closedAt = position
	case position > c.next:
		return 0, d.storeEarly(stream, c, packet, header)
	default:
		reason, err := d.tryExecution(stream, packet, header)
		if reason == 0 && err == nil {
			c.next++
		}
		return reason, err
	}
	d.decide(stream, packet, header, ir.Outcome{Verdict: failure})
	return 0, nil
}

func (d *Destination) storeEarly(stream *inStream, c *channelV1, packet *ir.Packet, header *ir.Header) *ir.Error {
	key := persist.GetMessageKey(persist.PrefixEarly, stream.Stream, header.ID.Sequence)
	if d.block.Store.Get(key) != nil {
		return ir.Errorf(ir.CodeDuplicateMessage, "a different message with this identity waits for its predecessor")
	}
	bundle := ir.AppendStoredPacket(nil, packet)
	used := uint64(0)
	for _, other := range d.state.InStreams {
		if other.Stream.Source == stream.Stream.Source {
			used += other.EarlyBytes
		}
	}
	if used+uint64(len(bundle)) > d.block.Limits.EarlyBytes {
		return ir.Errorf(ir.CodeBacklogFull,
			"%d bytes from this source wait for a predecessor, the limit is %d; the source will resend the message",
			used, d.block.Limits.EarlyBytes)
	}
	d.block.Store.Set(key, bundle)
	d.block.Store.Set(c.getEarlyKey(header.ChannelSequence),
		persist.EncodeFields(header.ID.Sequence, uint64(len(bundle))))
	stream.EarlyBytes += uint64(len(bundle))
	c.waiting++
	if c.waiting == 1 {
		c.stalledSince = uint64(d.block.Time)
		d.block.Store.Set(persist.AddPrefix(persist.PrefixStalled, c.name), []byte{1})
	}
	return nil
}

// removeEarly drops the message that waits at channelSequence, if there is one.
func (d *Destination) removeEarly(stream *inStream, c *channelV1, channelSequence uint64) {
	var sequence, size uint64
	if !persist.DecodeFields(d.block.Store.Get(c.getEarlyKey(channelSequence)), &sequence, &size) {
		return
	}
	d.block.Store.Delete(c.getEarlyKey(channelSequence))
	d.block.Store.Delete(persist.GetMessageKey(persist.PrefixEarly, stream.Stream, sequence))
	stream.EarlyBytes -= size
	c.waiting--
	if c.waiting == 0 {
		d.block.Store.Delete(persist.AddPrefix(persist.PrefixStalled, c.name))
	}
}

// loadEarly returns the waiting packet of a message with its header, or nil.
func (d *Destination) loadEarly(stream ir.Stream, sequence uint64) (*ir.Packet, ir.Header) {
	bundle := d.block.Store.Get(persist.GetMessageKey(persist.PrefixEarly, stream, sequence))
	if bundle == nil {
		return nil, ir.Header{}
	}
	packet, err := ir.DecodeStoredPacket(d.block.Network, bundle)
	persist.CheckStored(err)
	header, err := ir.DecodeHeader(packet.Header)
	persist.CheckStored(err)
	return packet, header
}

// findDrainable returns the sequence of a waiting message that is next, or behind a failure.
func (d *Destination) findDrainable(c *channelV1) (sequence uint64, ok bool) {
	if c.waiting == 0 {
		return 0, false
	}
	var size uint64
	ok = persist.DecodeFields(d.block.Store.Get(c.getEarlyKey(c.next)), &sequence, &size)
	if !ok && c.closedAt != 0 {
		d.block.Store.Scan(c.getEarlyKey(c.closedAt), persist.GetPrefixEnd(persist.AddPrefix(persist.PrefixEarlyIndex, c.name)), func(_, value []byte) bool {
			ok = persist.DecodeFields(value, &sequence, &size)
			return false
		})
	}
	return sequence, ok
}

// drainChannelsV1 decides waiting messages whose turn has come. A channel with more of them goes to
// the end of the list.
func (d *Destination) drainChannelsV1() {
	for budget := block.MaxDrainedPerBlock; budget > 0 && len(d.state.Draining) > 0 && !d.block.Work.IsSpent(); {
		c := d.loadChannel(d.state.Draining[0])
		d.state.Draining = d.state.Draining[1:]
		id, _, _ := persist.DecodeChannel(c.name)
		stream := d.inStreams.Get(id)
		sequence, ok := d.findDrainable(c)
		for ; ok && budget > 0 && !d.block.Work.IsSpent(); budget-- {
			d.drainMessage(stream, c, sequence)
			sequence, ok = d.findDrainable(c)
		}
		d.saveChannel(c)
		if ok {
			d.state.Draining = append(d.state.Draining, c.name)
		}
	}
}

func (d *Destination) drainMessage(stream *inStream, c *channelV1, sequence uint64) {
	packet, header := d.loadEarly(stream.Stream, sequence)
	d.removeEarly(stream, c, header.ChannelSequence)
	if stream.Decided.Get(sequence) != 0 || stream.Waiting.getReason(sequence) != 0 {
		return
	}
	var reason waitReason
	err := d.checkStoredPacket(packet, &header)
	if err == nil {
		reason, err = d.orderMessage(stream, c, packet, &header)
	}
	if reason != 0 {
		err = d.storeWaiting(stream, packet, &header, reason, d.block.Time)
	}
	if err != nil {
		d.block.RefusePacket(packet, &header, err)
	}
}

// closeStalledChannelsV1 lets the next drains release the early messages of source, which have an unknown outcome
// after a restore, like their predecessors. Limits.EarlyBytes bounds the channels of each source.
func (d *Destination) closeStalledChannelsV1(source ir.LedgerID) {
	for _, key := range persist.AppendKeys(nil, d.block.Store, []byte{persist.PrefixStalled}, math.MaxInt) {
		c := d.loadChannel(key[1:])
		if stream, _, _ := persist.DecodeChannel(c.name); stream.Source == source {
			c.closedAt = min(cmp.Or(c.closedAt, c.next), c.next)
			d.saveChannel(c)
			d.state.Draining = append(d.state.Draining, c.name)
		}
	}
}

// DescribeChannelV1 is DescribeStalledChannel for a channel of rules version 1.
func (d *Destination) DescribeChannelV1(name []byte) inspect.StalledChannel {
	c := d.loadChannel(name)
	stalled := inspect.StalledChannel{WaitsFor: c.next, Waiting: c.waiting, Since: ir.Time(c.stalledSince)}
	stalled.Stream, stalled.Sender, stalled.Channel = persist.DecodeChannel(name)
	return stalled
}

func (d *Destination) describeEarlyV1(stream ir.Stream, sequence uint64, status *inspect.DestinationStatus) {
	if packet, header := d.loadEarly(stream, sequence); packet != nil {
		status.Packet = packet
		status.WaitsFor = d.loadChannel(persist.EncodeChannel(stream, header.Sender, header.Channel)).next
	}
}
