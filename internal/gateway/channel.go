package gateway

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// maxDrainedPerBlock bounds the waiting messages that one block decides.
const maxDrainedPerBlock = 1024

// maxInboundChannels bounds the channels stored per source. A source opens no more, so only its
// stolen keys reach the limit. It is a variable for tests.
var maxInboundChannels uint64 = maxChannels

// channel is the destination's side of an ordered channel.
type channel struct {
	// name is the result of encodeChannel.
	name []byte
	// next is the channel sequence that may execute next. closedAt is the lowest that has failed, or 0.
	next, closedAt uint64
	// waiting counts the verified messages that wait for a predecessor, since the time stalledSince.
	waiting, stalledSince uint64
	isStored              bool
}

func (g *Gateway) loadChannel(name []byte) *channel {
	c := &channel{name: name, next: 1}
	c.isStored = decodeFields(g.store.Get(addPrefix(prefixInChannel, name)), &c.next, &c.closedAt, &c.waiting, &c.stalledSince)
	return c
}

func (g *Gateway) saveChannel(c *channel) {
	g.store.Set(addPrefix(prefixInChannel, c.name), encodeFields(c.next, c.closedAt, c.waiting, c.stalledSince))
}

func (c *channel) isClosedFor(channelSequence uint64) bool {
	return c.closedAt != 0 && channelSequence > c.closedAt
}

func (c *channel) getEarlyKey(channelSequence uint64) []byte {
	return appendOrdered(addPrefix(prefixEarlyIndex, c.name), channelSequence)
}

// receiveOrdered decides an undecided ordered message, or stores it until its predecessors have executed.
func (g *Gateway) receiveOrdered(stream *inStream, packet *ir.Packet, header *ir.Header) *ir.Error {
	c := g.loadChannel(encodeChannel(stream.Stream, header.Sender, header.Channel))
	if !c.isStored {
		if g.countChannels(stream.Stream.Source) >= maxInboundChannels {
			// The count never falls, so no message of this channel will execute and the failure needs no record.
			g.decide(stream, packet, header, cmp.Or(g.findFailure(packet, header), ir.VerdictPolicyRefused))
			return ir.Errorf(ir.CodeBacklogFull, "the source has opened %d ordered channels, which is the limit; use an existing channel",
				maxInboundChannels)
		}
		stream.ChannelCount++
	}
	if c.waiting > 0 {
		g.removeEarly(stream, c, header.ChannelSequence) // a newer attempt has fresher evidence
	}
	err := g.orderMessage(stream, c, packet, header)
	g.saveChannel(c)
	isSameChannel := func(name []byte) bool { return bytes.Equal(name, c.name) }
	if _, ok := g.findDrainable(c); ok && !slices.ContainsFunc(g.state.Draining, isSameChannel) {
		g.state.Draining = append(g.state.Draining, c.name)
	}
	return err
}

func (g *Gateway) countChannels(source ir.LedgerID) (count uint64) {
	for _, stream := range g.state.InStreams {
		if stream.Stream.Source == source {
			count += stream.ChannelCount
		}
	}
	return count
}

func (g *Gateway) orderMessage(stream *inStream, c *channel, packet *ir.Packet, header *ir.Header) *ir.Error {
	position := header.ChannelSequence
	failure := g.findFailure(packet, header)
	switch {
	case position < c.next || position == c.closedAt:
		return ir.Errorf(ir.CodeDuplicateMessage, "another message has taken sequence %d of channel %q", position, header.Channel)
	case c.isClosedFor(position):
		failure = ir.VerdictChannelClosed
	case failure != 0:
		c.closedAt = position
	case position > c.next:
		return g.storeEarly(stream, c, packet, header)
	default:
		if err := g.checkResultQuota(stream, header.ID.Sequence); err != nil {
			return err
		}
		c.next++
	}
	g.decide(stream, packet, header, failure)
	return nil
}

func (g *Gateway) storeEarly(stream *inStream, c *channel, packet *ir.Packet, header *ir.Header) *ir.Error {
	key := getMessageKey(prefixEarly, stream.Stream, header.ID.Sequence)
	if g.store.Get(key) != nil {
		return ir.Errorf(ir.CodeDuplicateMessage, "a different message with this identity waits for its predecessor")
	}
	bundle := ir.EncodeBundle([]*ir.Packet{packet})
	used := uint64(0)
	for _, other := range g.state.InStreams {
		if other.Stream.Source == stream.Stream.Source {
			used += other.EarlyBytes
		}
	}
	if used+uint64(len(bundle)) > g.limits.EarlyBytes {
		return ir.Errorf(ir.CodeBacklogFull, "%d bytes from this source wait for a predecessor, the limit is %d; the source will resend the message",
			used, g.limits.EarlyBytes)
	}
	g.store.Set(key, bundle)
	g.store.Set(c.getEarlyKey(header.ChannelSequence), encodeFields(header.ID.Sequence, uint64(len(bundle))))
	stream.EarlyBytes += uint64(len(bundle))
	c.waiting++
	if c.waiting == 1 {
		c.stalledSince = uint64(g.state.Time)
		g.store.Set(addPrefix(prefixStalled, c.name), []byte{1})
	}
	return nil
}

// removeEarly drops the message that waits at channelSequence, if there is one.
func (g *Gateway) removeEarly(stream *inStream, c *channel, channelSequence uint64) {
	var sequence, size uint64
	if !decodeFields(g.store.Get(c.getEarlyKey(channelSequence)), &sequence, &size) {
		return
	}
	g.store.Delete(c.getEarlyKey(channelSequence))
	g.store.Delete(getMessageKey(prefixEarly, stream.Stream, sequence))
	stream.EarlyBytes -= size
	c.waiting--
	if c.waiting == 0 {
		g.store.Delete(addPrefix(prefixStalled, c.name))
	}
}

// loadEarly returns the waiting packet of a message with its header, or nil.
func (g *Gateway) loadEarly(stream ir.Stream, sequence uint64) (*ir.Packet, ir.Header) {
	bundle := g.store.Get(getMessageKey(prefixEarly, stream, sequence))
	if bundle == nil {
		return nil, ir.Header{}
	}
	packets, err := ir.DecodeBundle(g.network, bundle)
	checkStored(err)
	header, err := ir.DecodeHeader(packets[0].Header)
	checkStored(err)
	return packets[0], header
}

// findDrainable returns the sequence of a waiting message that is next, or behind a failure.
func (g *Gateway) findDrainable(c *channel) (sequence uint64, ok bool) {
	if c.waiting == 0 {
		return 0, false
	}
	var size uint64
	ok = decodeFields(g.store.Get(c.getEarlyKey(c.next)), &sequence, &size)
	if !ok && c.closedAt != 0 {
		g.store.Scan(c.getEarlyKey(c.closedAt), getPrefixEnd(addPrefix(prefixEarlyIndex, c.name)), func(_, value []byte) bool {
			ok = decodeFields(value, &sequence, &size)
			return false
		})
	}
	return sequence, ok
}

// drainChannels decides waiting messages whose turn has come. A channel with more of them goes to
// the end of the list.
func (g *Gateway) drainChannels() {
	for budget := maxDrainedPerBlock; budget > 0 && len(g.state.Draining) > 0; {
		c := g.loadChannel(g.state.Draining[0])
		g.state.Draining = g.state.Draining[1:]
		stream := g.inStreams[readStream(wire.NewReader(c.name))]
		sequence, ok := g.findDrainable(c)
		for ; ok && budget > 0; budget-- {
			g.drainMessage(stream, c, sequence)
			sequence, ok = g.findDrainable(c)
		}
		g.saveChannel(c)
		if ok {
			g.state.Draining = append(g.state.Draining, c.name)
		}
	}
}

// drainMessage checks a waiting message's chain again, because a key may have been revoked since.
func (g *Gateway) drainMessage(stream *inStream, c *channel, sequence uint64) {
	packet, header := g.loadEarly(stream.Stream, sequence)
	g.removeEarly(stream, c, header.ChannelSequence)
	if stream.Decided.get(sequence) != 0 {
		return
	}
	g.block.batch.AddPacket(packet)
	g.block.batch.Verify()
	_, err := g.block.batch.CheckChain(packet, g.config.Ledger)
	if err == nil {
		err = g.orderMessage(stream, c, packet, &header)
	}
	if err != nil {
		g.refusePacket(packet, header.ID, err)
	}
}

func readStream(reader *wire.Reader) ir.Stream {
	return ir.Stream{Source: ir.ReadLedgerID(reader), Destination: ir.ReadLedgerID(reader), Application: ir.ReadName(reader)}
}

func (g *Gateway) listStalledChannels(limit int) []inspect.StalledChannel {
	var names [][]byte
	g.store.Scan([]byte{prefixStalled}, []byte{prefixStalled + 1}, func(key, _ []byte) bool {
		names = append(names, bytes.Clone(key[1:]))
		return len(names) < limit
	})
	stalled := make([]inspect.StalledChannel, len(names))
	for index, name := range names {
		c, reader := g.loadChannel(name), wire.NewReader(name)
		stalled[index] = inspect.StalledChannel{
			Stream: readStream(reader), Sender: ir.ReadName(reader), Channel: ir.ReadName(reader),
			WaitsFor: c.next, Waiting: c.waiting, Since: ir.Time(c.stalledSince),
		}
	}
	return stalled
}
