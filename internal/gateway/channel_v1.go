package gateway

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

func (g *Gateway) checkOutChannelV1(c *outChannel, name string) *ir.Error {
	switch {
	case c.isClosed():
		return ir.Errorf(ir.CodeChannelClosed,
			"a message on ordered channel %q has failed, which closed the channel; use a new channel name", name)
	case c.last == 0 && g.state.ChannelCount >= streamrules.MaxChannelsV1:
		return ir.Errorf(ir.CodeBacklogFull,
			"%s has opened %d ordered channels, which is the limit; use an existing channel",
			g.block.Ledger.Name, streamrules.MaxChannelsV1)
	}
	return nil
}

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

func (g *Gateway) loadChannel(name []byte) *channelV1 {
	c := &channelV1{name: name, next: 1}
	c.isStored = persist.DecodeFields(g.block.Store.Get(persist.AddPrefix(persist.PrefixInChannel, name)), &c.next, &c.closedAt, &c.waiting, &c.stalledSince)
	return c
}

func (g *Gateway) saveChannel(c *channelV1) {
	g.block.Store.Set(persist.AddPrefix(persist.PrefixInChannel, c.name), persist.EncodeFields(c.next, c.closedAt, c.waiting, c.stalledSince))
}

func (c *channelV1) isClosedFor(channelSequence uint64) bool {
	return c.closedAt != 0 && channelSequence > c.closedAt
}

func (c *channelV1) getEarlyKey(channelSequence uint64) []byte {
	return persist.AppendOrdered(persist.AddPrefix(persist.PrefixEarlyIndex, c.name), channelSequence)
}

// receiveOrderedV1 is tryDecision for a message of streamrules.IsOrderedV1. It stores an early message itself.
func (g *Gateway) receiveOrderedV1(stream *inStream, packet *ir.Packet, header *ir.Header) (waitReason, *ir.Error) {
	c := g.loadChannel(persist.EncodeChannel(stream.Stream, header.Sender, header.Channel))
	if !c.isStored {
		if g.countChannels(stream.Stream.Source) >= streamrules.MaxChannelsV1 {
			// The count never falls, so no message of this channel will execute and the failure needs no record.
			verdict := cmp.Or(g.findFailure(packet, header), ir.VerdictPolicyRefused)
			g.decide(stream, packet, header, ir.Outcome{Verdict: verdict})
			return 0, ir.Errorf(ir.CodeBacklogFull,
				"the source has opened %d ordered channels, which is the limit; use an existing channel", streamrules.MaxChannelsV1)
		}
		stream.ChannelCount++
	}
	if c.waiting > 0 {
		g.removeEarly(stream, c, header.ChannelSequence) // a newer attempt has fresher evidence
	}
	reason, err := g.orderMessage(stream, c, packet, header)
	g.saveChannel(c)
	isSameChannel := func(name []byte) bool { return bytes.Equal(name, c.name) }
	if _, ok := g.findDrainable(c); ok && !slices.ContainsFunc(g.state.Draining, isSameChannel) {
		g.state.Draining = append(g.state.Draining, c.name)
	}
	return reason, err
}

func (g *Gateway) countChannels(source ir.LedgerID) (count uint64) {
	for _, stream := range g.state.InStreams {
		if stream.Stream.Source == source {
			count += stream.ChannelCount
		}
	}
	return count
}

func (g *Gateway) orderMessage(
	stream *inStream, c *channelV1, packet *ir.Packet, header *ir.Header,
) (waitReason, *ir.Error) {
	position := header.ChannelSequence
	failure := g.findFailure(packet, header)
	switch isTaken := position < c.next || position == c.closedAt; {
	case isTaken && g.block.HasRulesV1():
		return 0, ir.Errorf(ir.CodeDuplicateMessage, "another message has taken sequence %d of channel %q",
			position, header.Channel)
	case isTaken || c.isClosedFor(position):
		failure = ir.VerdictChannelClosed
		c.closedAt = min(cmp.Or(c.closedAt, position), position)
	case failure != 0:
		c.closedAt = position
	case position > c.next:
		return 0, g.storeEarly(stream, c, packet, header)
	default:
		reason, err := g.tryExecution(stream, packet, header)
		if reason == 0 && err == nil {
			c.next++
		}
		return reason, err
	}
	g.decide(stream, packet, header, ir.Outcome{Verdict: failure})
	return 0, nil
}

func (g *Gateway) storeEarly(stream *inStream, c *channelV1, packet *ir.Packet, header *ir.Header) *ir.Error {
	key := persist.GetMessageKey(persist.PrefixEarly, stream.Stream, header.ID.Sequence)
	if g.block.Store.Get(key) != nil {
		return ir.Errorf(ir.CodeDuplicateMessage, "a different message with this identity waits for its predecessor")
	}
	bundle := ir.EncodeBundle([]*ir.Packet{packet})
	used := uint64(0)
	for _, other := range g.state.InStreams {
		if other.Stream.Source == stream.Stream.Source {
			used += other.EarlyBytes
		}
	}
	if used+uint64(len(bundle)) > g.block.Limits.EarlyBytes {
		return ir.Errorf(ir.CodeBacklogFull, "%d bytes from this source wait for a predecessor, the limit is %d; the source will resend the message",
			used, g.block.Limits.EarlyBytes)
	}
	g.block.Store.Set(key, bundle)
	g.block.Store.Set(c.getEarlyKey(header.ChannelSequence), persist.EncodeFields(header.ID.Sequence, uint64(len(bundle))))
	stream.EarlyBytes += uint64(len(bundle))
	c.waiting++
	if c.waiting == 1 {
		c.stalledSince = uint64(g.block.Time)
		g.block.Store.Set(persist.AddPrefix(persist.PrefixStalled, c.name), []byte{1})
	}
	return nil
}

// removeEarly drops the message that waits at channelSequence, if there is one.
func (g *Gateway) removeEarly(stream *inStream, c *channelV1, channelSequence uint64) {
	var sequence, size uint64
	if !persist.DecodeFields(g.block.Store.Get(c.getEarlyKey(channelSequence)), &sequence, &size) {
		return
	}
	g.block.Store.Delete(c.getEarlyKey(channelSequence))
	g.block.Store.Delete(persist.GetMessageKey(persist.PrefixEarly, stream.Stream, sequence))
	stream.EarlyBytes -= size
	c.waiting--
	if c.waiting == 0 {
		g.block.Store.Delete(persist.AddPrefix(persist.PrefixStalled, c.name))
	}
}

// loadEarly returns the waiting packet of a message with its header, or nil.
func (g *Gateway) loadEarly(stream ir.Stream, sequence uint64) (*ir.Packet, ir.Header) {
	bundle := g.block.Store.Get(persist.GetMessageKey(persist.PrefixEarly, stream, sequence))
	if bundle == nil {
		return nil, ir.Header{}
	}
	packets, err := ir.DecodeBundle(g.block.Network, bundle)
	persist.CheckStored(err)
	header, err := ir.DecodeHeader(packets[0].Header)
	persist.CheckStored(err)
	return packets[0], header
}

// findDrainable returns the sequence of a waiting message that is next, or behind a failure.
func (g *Gateway) findDrainable(c *channelV1) (sequence uint64, ok bool) {
	if c.waiting == 0 {
		return 0, false
	}
	var size uint64
	ok = persist.DecodeFields(g.block.Store.Get(c.getEarlyKey(c.next)), &sequence, &size)
	if !ok && c.closedAt != 0 {
		g.block.Store.Scan(c.getEarlyKey(c.closedAt), persist.GetPrefixEnd(persist.AddPrefix(persist.PrefixEarlyIndex, c.name)), func(_, value []byte) bool {
			ok = persist.DecodeFields(value, &sequence, &size)
			return false
		})
	}
	return sequence, ok
}

// drainChannelsV1 decides waiting messages whose turn has come. A channel with more of them goes to
// the end of the list.
func (g *Gateway) drainChannelsV1() {
	for budget := block.MaxDrainedPerBlock; budget > 0 && len(g.state.Draining) > 0 && !g.block.Work.IsSpent(); {
		c := g.loadChannel(g.state.Draining[0])
		g.state.Draining = g.state.Draining[1:]
		id, _, _ := persist.DecodeChannel(c.name)
		stream := g.inStreams[id]
		sequence, ok := g.findDrainable(c)
		for ; ok && budget > 0 && !g.block.Work.IsSpent(); budget-- {
			g.drainMessage(stream, c, sequence)
			sequence, ok = g.findDrainable(c)
		}
		g.saveChannel(c)
		if ok {
			g.state.Draining = append(g.state.Draining, c.name)
		}
	}
}

func (g *Gateway) drainMessage(stream *inStream, c *channelV1, sequence uint64) {
	packet, header := g.loadEarly(stream.Stream, sequence)
	g.removeEarly(stream, c, header.ChannelSequence)
	if stream.Decided.Get(sequence) != 0 || stream.Waiting.getReason(sequence) != 0 {
		return
	}
	var reason waitReason
	err := g.checkStoredPacket(packet, &header)
	if err == nil {
		reason, err = g.orderMessage(stream, c, packet, &header)
	}
	if reason != 0 {
		err = g.storeWaiting(stream, packet, &header, reason, g.block.Time)
	}
	if err != nil {
		g.block.RefusePacket(packet, &header, err)
	}
}

// closeStalledChannelsV1 lets the next drains release the early messages of source, which have an unknown outcome
// after a restore, like their predecessors. Limits.EarlyBytes bounds the channels of each source.
func (g *Gateway) closeStalledChannelsV1(source ir.LedgerID) {
	for _, key := range persist.AppendKeys(nil, g.block.Store, []byte{persist.PrefixStalled}, math.MaxInt) {
		c := g.loadChannel(key[1:])
		if stream, _, _ := persist.DecodeChannel(c.name); stream.Source == source {
			c.closedAt = min(cmp.Or(c.closedAt, c.next), c.next)
			g.saveChannel(c)
			g.state.Draining = append(g.state.Draining, c.name)
		}
	}
}

func (g *Gateway) describeChannelV1(name []byte) inspect.StalledChannel {
	c := g.loadChannel(name)
	stalled := inspect.StalledChannel{WaitsFor: c.next, Waiting: c.waiting, Since: ir.Time(c.stalledSince)}
	stalled.Stream, stalled.Sender, stalled.Channel = persist.DecodeChannel(name)
	return stalled
}

func (g *Gateway) describeEarlyV1(stream ir.Stream, sequence uint64, status *inspect.DestinationStatus) {
	if packet, header := g.loadEarly(stream, sequence); packet != nil {
		status.Packet = packet
		status.WaitsFor = g.loadChannel(persist.EncodeChannel(stream, header.Sender, header.Channel)).next
	}
}
