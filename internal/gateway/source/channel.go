package source

import (
	"cmp"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// MaxOwnedChannels bounds the channel records of one client or application on a source. Owners share no
// limit, so none can use up another's channels. It is a variable for tests.
var MaxOwnedChannels uint64 = 1 << 20

// outChannel is a source's record of an ordered channel that has unsettled messages or is closed. Any
// other channel needs none: all of its messages have executed, so the next one has no predecessor to wait for.
type outChannel struct {
	// name is the result of persist.EncodeChannel.
	name  []byte
	owner string
	// next is the next channel sequence, or 0 if the channel is closed. last is a stream sequence: that
	// of the last message, or of the first failed one if the channel is closed.
	next, last uint64
	// isCounted is set if the record counts against its owner. One of rules version 1 does not, and lacks
	// unsettledCount. Messages of that version are never counted there.
	isCounted      bool
	unsettledCount uint64
}

func (c *outChannel) isClosed() bool { return c.next == 0 }

func (s *Source) loadOutChannel(stream ir.Stream, sender, channel string) outChannel {
	c := outChannel{name: persist.EncodeChannel(stream, sender, channel), owner: sender, next: 1}
	if sender == "" {
		c.owner = quota.FormatApplicationOwner(stream.Application)
	}
	if record := s.block.Store.Get(persist.AddPrefix(persist.PrefixOutChannel, c.name)); record != nil {
		reader := wire.NewReader(record)
		c.next, c.last = reader.Uint(), reader.Uint()
		if c.isCounted = reader.Remaining() > 0; c.isCounted {
			c.unsettledCount = reader.Uint()
		}
		persist.CheckStored(reader.Finish())
	}
	// Lost blocks may have continued a client's channel, and its next message would skip theirs. An application's
	// state was rolled back with its channel. HasUnreconciledChannels covers those, and unrecorded ones.
	if sender != "" && !c.isClosed() && c.last > 0 && c.last <= s.block.Ledger.Incarnation.GetOffset() {
		if isIdleV1 := !c.isCounted && !s.outStreams.Get(stream).isUnsettled(c.last); !isIdleV1 || !s.block.HasRulesV3() {
			c.next, c.last = 0, 0
		}
	}
	return c
}

func (s *Source) saveOutChannel(c *outChannel) {
	record := wire.AppendUint(wire.AppendUint(make([]byte, 0, 24), c.next), c.last)
	if !s.block.HasRulesV1() {
		record = wire.AppendUint(record, c.unsettledCount)
		if !c.isCounted {
			s.state.OwnedChannels.Add(c.owner, 1)
		}
	}
	s.block.Store.Set(persist.AddPrefix(persist.PrefixOutChannel, c.name), record)
}

func (s *Source) removeOutChannel(c *outChannel) {
	s.block.Store.Delete(persist.AddPrefix(persist.PrefixOutChannel, c.name))
	if c.isCounted {
		s.state.OwnedChannels.Release(c.owner, 1)
	}
}

// planOrderedSend loads c and sets the channel's part of header. It returns the group of the
// predecessor, which is zero if that is settled.
func (s *Source) planOrderedSend(
	plan *sendPlan, stream *outStream, header *ir.Header, c *outChannel,
) (predecessorGroup group, _ *ir.Error) {
	var digest ir.Hash
	if earlier := plan.findChannelEnd(stream, header.Channel); earlier != nil {
		*c, predecessorGroup = earlier.channel, earlier.group
		digest = ir.HashMessage(s.block.Network, earlier.header.Append(nil), earlier.payloadHash)
		c.addMessage(&earlier.header)
		c.isCounted = true
	} else {
		*c = s.loadOutChannel(header.ID.Stream, header.Sender, header.Channel)
		if err := s.checkOutChannel(plan, c, header); err != nil {
			return group{}, err
		}
		predecessorGroup = stream.findGroup(c.last)
		if !c.isCounted && !s.block.HasRulesV1() {
			plan.newChannelCount++
			if predecessorGroup.Group == nil { // rules version 1 kept the record of an idle channel
				c.next, c.last = 1, 0
			}
		}
		if c.last > 0 && !s.block.HasRulesV1() {
			// It is retained, because the channel's unsettled messages keep the watermark below it.
			digest, _ = s.findSentDigest(stream, c.last)
		}
	}
	header.ChannelSequence = c.next
	if !s.block.HasRulesV1() {
		header.Extension = ir.HeaderExtension{
			ApplicationVersion: header.GetApplicationVersion(), Predecessor: c.last, PredecessorDigest: digest,
		}
	}
	return predecessorGroup, nil
}

// findChannelEnd returns the plan's last message on an ordered channel, or nil.
func (p *sendPlan) findChannelEnd(stream *outStream, channel string) *plannedSend {
	for index := len(p.sends) - 1; index >= 0; index-- {
		earlier := &p.sends[index]
		if earlier.stream == stream && earlier.header.ChannelSequence > 0 && earlier.header.Channel == channel {
			return earlier
		}
	}
	return nil
}

func (s *Source) checkOutChannel(plan *sendPlan, c *outChannel, header *ir.Header) *ir.Error {
	switch {
	case s.block.HasRulesV1():
		return s.checkOutChannelV1(c, header.Channel)
	case c.isClosed():
		cause := "a message has failed"
		if c.last > 0 {
			cause = s.block.Registry.FormatMessageID(ir.MessageID{Stream: header.ID.Stream, Sequence: c.last}) + " has failed"
		} else if s.block.Ledger.Incarnation > 0 {
			cause += " or the ledger was restored"
		}
		return ir.Errorf(ir.CodeChannelClosed,
			"%s, which closed the ordered channel %q; use a new channel name, or `hopgate channel delete`",
			cause, header.Channel)
	case s.restore.HasUnreconciledChannels(c.owner):
		return ir.Errorf(ir.CodeRolledBack, "%[1]s was restored, and lost blocks may have sent on any ordered channel "+
			"of %[2]s; find what is missing, then run `hopgate ledger reconcile %[1]s --channels`",
			s.block.Ledger.Name, c.owner)
	case !c.isCounted && s.state.OwnedChannels.Used.Get(c.owner)+plan.newChannelCount >= MaxOwnedChannels:
		return ir.Errorf(ir.CodeBacklogFull, "%s has %d ordered channels that are closed or have unsettled messages, "+
			"which is the limit; retry later, or remove closed ones with `hopgate channel delete`",
			c.owner, MaxOwnedChannels)
	}
	return nil
}

func (c *outChannel) addMessage(header *ir.Header) {
	c.next, c.last = header.ChannelSequence+1, header.ID.Sequence
	c.unsettledCount++
}

func (s *Source) commitOrderedSend(send *plannedSend) {
	if s.block.HasRulesV1() && send.header.ChannelSequence == 1 {
		s.state.ChannelCount++
	}
	send.channel.addMessage(&send.header)
	s.saveOutChannel(&send.channel)
}

// settleOrdered closes the channel of a failed message, and forgets one whose messages have all executed.
func (s *Source) settleOrdered(header *ir.Header, verdict ir.Verdict) {
	if streamrules.IsOrderedV1(header) && verdict.IsExecuted() {
		return
	}
	c := s.loadOutChannel(header.ID.Stream, header.Sender, header.Channel)
	if !streamrules.IsOrderedV1(header) {
		c.unsettledCount--
	}
	switch {
	case verdict.IsExecuted():
	case s.block.HasRulesV1():
		c.next, c.last = 0, 0
	case c.isClosed():
		c.last = min(c.last, header.ID.Sequence)
	default:
		c.next, c.last = 0, header.ID.Sequence
	}
	if c.isClosed() && !s.block.HasRulesV1() { // a restore closes a channel without a failure
		s.block.Store.Set(persist.AddPrefix(persist.PrefixClosedChannel, c.name), []byte{1})
	}
	if c.isClosed() || c.unsettledCount > 0 {
		s.saveOutChannel(&c)
	} else {
		s.removeOutChannel(&c)
	}
}

// DeleteChannel removes the record of a closed channel, whose name is then free. It waits for every
// outcome, because an undecided message could otherwise execute after a later one with the same channel name.
func (s *Source) DeleteChannel(client *registry.Client, operation *ir.DeleteChannel) *ir.Error {
	if operation.Sender != client.Name && !client.Administrator {
		return ir.Errorf(ir.CodeUnauthorized, "only its sender or an administrator may delete a channel")
	}
	stream := ir.Stream{Source: s.block.LedgerID, Destination: operation.Destination, Application: operation.Application}
	c := s.loadOutChannel(stream, operation.Sender, operation.Channel)
	s.block.Work.AddWork(block.MessageWork)
	switch {
	case !c.isClosed():
		return ir.Errorf(ir.CodeInvalidArgument, "%s has no closed channel %q of application %q to %s",
			cmp.Or(operation.Sender, s.block.Ledger.Name), operation.Channel, stream.Application,
			s.block.Registry.GetLedgerName(stream.Destination))
	case c.unsettledCount > 0:
		return ir.Errorf(ir.CodeInvalidArgument,
			"channel %q has %d unsettled messages; delete it once they have settled",
			operation.Channel, c.unsettledCount)
	case s.outStreams.Get(stream).Settled.Watermark < s.outStreams.Get(stream).UnboundThrough:
		return ir.Errorf(ir.CodeInvalidArgument,
			"the stream has unsettled messages from before the upgrade; delete the channel once they have settled")
	}
	s.removeOutChannel(&c)
	s.block.Store.Delete(persist.AddPrefix(persist.PrefixClosedChannel, c.name))
	s.block.Emit(&event.Event{
		Kind: event.ChannelDeleted, ID: ir.MessageID{Stream: stream, Sequence: c.last},
		Message: event.Message{Sender: operation.Sender, Channel: operation.Channel},
	})
	return nil
}

func (s *Source) checkOutChannelV1(c *outChannel, name string) *ir.Error {
	switch {
	case c.isClosed():
		return ir.Errorf(ir.CodeChannelClosed,
			"a message on ordered channel %q has failed, which closed the channel; use a new channel name", name)
	case c.last == 0 && s.state.ChannelCount >= streamrules.MaxChannelsV1:
		return ir.Errorf(ir.CodeBacklogFull,
			"%s has opened %d ordered channels, which is the limit; use an existing channel",
			s.block.Ledger.Name, streamrules.MaxChannelsV1)
	}
	return nil
}
