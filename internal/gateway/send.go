package gateway

import (
	"bytes"
	"cmp"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// sender checks and saves the sends of clients and applications, and takes their requests about saved messages.
type sender struct {
	*blockContext
	state    *senderState
	streams  *streamTable
	channels *channelTable
	groups   *groupTable
	retrier  *retrier
	outboxes packetSink
	// spareIDs is for reserveSlice.
	spareIDs []ir.MessageID
}

type senderState struct {
	// SendRate divides the ledger's RateLimit. SendBudget applies under rules version 1.
	SendRate   share.Rate `json:",omitzero"`
	SendBudget share.TokenBucket
}

// sendPlan is the sends of one operation or handler. They are checked and numbered, but not saved.
type sendPlan struct {
	// owner is charged for the sends; see shares.
	owner           string
	sends           []plannedSend
	newChannelCount uint64
	bytes           uint64
}

type plannedSend struct {
	stream      *outStream
	group       *routeGroup
	header      ir.Header
	payload     []byte
	payloadHash ir.Hash
	// channel is the record of an ordered message's channel before the message.
	channel outChannel
}

// planSend refuses what the source can tell will not work, and otherwise adds send to plan.
func (s *sender) planSend(plan *sendPlan, sender string, send *ir.Send, payloadHash ir.Hash) (ir.MessageID, *ir.Error) {
	timeout := cmp.Or(send.Timeout, ir.DefaultTimeout)
	key := newGroupKey(send)
	size := uint64(len(send.Payload))
	if !s.hasRulesV1() {
		key.Owner, key.Sender = plan.owner, sender
		size += uint64(links.PacketOverhead + len(send.Channel) + getPolicySize(&send.Policy))
	}
	s.work.addWork(messageWork + int(size) + len(plan.sends)/2)
	if err := s.checkSendLimits(plan, send, timeout, plan.bytes+size); err != nil {
		return ir.MessageID{}, err
	}
	application := s.applications[send.Application]
	if err := s.checkCallbackQuota(application, plan.owner); err != nil {
		return ir.MessageID{}, err
	}
	stream := s.streams.openOutStream(ir.Stream{Source: s.head.Ledger, Destination: send.Destination,
		Application: send.Application})
	group, err := s.groups.openGroup(stream, &key)
	if err != nil {
		return ir.MessageID{}, err
	}
	if timeout < group.Preferred.Floor {
		return ir.MessageID{}, ir.Errorf(ir.CodeDeadlineTooShort,
			"the timeout of %d ms is shorter than the path's floor of %d ms; raise it",
			timeout, group.Preferred.Floor)
	}
	if err := s.outboxes.checkOutboundShare(group.Route.Path[0], group.Owner, plan.bytes+size); err != nil {
		return ir.MessageID{}, err
	}
	header := ir.Header{
		ID: ir.MessageID{Stream: stream.Stream,
			Sequence: stream.messages.Next()}, Sender: sender, Channel: send.Channel,
		Deadline: s.head.Time.Add(timeout), Policy: send.Policy,
	}
	if version := application.state.Version; version > 1 {
		header.Extension.ApplicationVersion = version
	}
	for index := range plan.sends {
		if plan.sends[index].stream == stream {
			header.ID.Sequence++
		}
	}
	predecessorGroup := group
	var channel outChannel
	if send.Ordered {
		if predecessorGroup, err = s.channels.planOrderedSend(plan, stream, &header, &channel); err != nil {
			return ir.MessageID{}, err
		}
	}
	if predecessorGroup != nil && predecessorGroup != group {
		group = s.groups.openChannelGroup(stream, group, sender+"/"+send.Channel)
	}
	plan.sends = append(plan.sends, plannedSend{
		stream: stream, group: group, header: header, payload: send.Payload, payloadHash: payloadHash, channel: channel,
	})
	plan.bytes += size
	return header.ID, nil
}

// checkSendLimits says whether plan may add send, with which it has planBytes.
func (s *sender) checkSendLimits(plan *sendPlan, send *ir.Send, timeout ir.Duration, planBytes uint64) *ir.Error {
	switch {
	case s.registry.GetLedger(send.Destination) == nil:
		return ir.Errorf(ir.CodeUnknownLedger, "ledger %d is unknown at registry revision %d", send.Destination,
			s.registry.Revision())
	case uint64(len(send.Payload)) > s.limits.PayloadBytes:
		return ir.Errorf(ir.CodeTooLarge, "the payload has %d bytes, the limit is %d", len(send.Payload),
			s.limits.PayloadBytes)
	case timeout < 0 || timeout > ir.MaxTimeout:
		return ir.Errorf(ir.CodeInvalidArgument, "the timeout of %d ms is outside 0 to %d ms (30 days)", timeout,
			ir.MaxTimeout)
	case len(plan.sends) >= ir.MaxOperations:
		return ir.Errorf(ir.CodeTooLarge, "one handler sends at most %d messages", ir.MaxOperations)
	case s.ledger.Paused:
		return ir.Errorf(ir.CodePaused, "%s is paused; `hopgate ledger resume` lifts that", s.ledger.Name)
	case s.streams.state.BacklogBytes+planBytes > s.limits.BacklogBytes:
		return ir.Errorf(ir.CodeBacklogFull,
			"%s holds %d bytes of unsettled messages, its limit is %d; retry when they have settled",
			s.ledger.Name, s.streams.state.BacklogBytes, s.limits.BacklogBytes)
	case !s.hasRulesV1():
		backlog, total, limit := &s.streams.state.BacklogShares, s.streams.state.BacklogBytes, s.limits.BacklogBytes
		if err := backlog.checkBytes(plan.owner, send.Destination, planBytes, total, limit); err != nil {
			return err
		}
	}
	return s.checkSendRate(plan.owner)
}

// reserveSlice returns an empty slice with capacity count, or nil for 0. It cuts them from *spare, so that many
// short slices share one allocation.
func reserveSlice[T any](spare *[]T, count int) (reserved []T) {
	if count > len(*spare) {
		*spare = make([]T, max(count, 64))
	}
	if count > 0 {
		reserved, *spare = (*spare)[:0:count], (*spare)[count:]
	}
	return reserved
}

// commitSends saves the planned messages and makes or queues their first attempts.
func (s *sender) commitSends(plan *sendPlan) (ids []ir.MessageID) {
	ids = reserveSlice(&s.spareIDs, len(plan.sends))
	for index := range plan.sends {
		s.saveMessage(&plan.sends[index])
		ids = append(ids, plan.sends[index].header.ID)
	}
	return ids
}

func (s *sender) saveMessage(send *plannedSend) {
	stream, group, header := send.stream, send.group, &send.header
	path := group.selectPath(header.Deadline.Sub(s.head.Time))
	s.record = header.Append(s.record[:0])
	message := &savedMessage{
		sequence: header.ID.Sequence, header: bytes.Clone(s.record), payload: send.payload,
		first: inspect.AttemptStatus{Number: 1, Kind: ir.KindDeliver, Path: path, Height: s.head.Height,
			Time: s.head.Time},
	}
	s.record = message.appendRecord(s.record[:0])
	if 2*group.Route.Floor < statemachine.MaxDerivedAge {
		s.payloads.appendRecord(stream.messages.records, s.record, send.payload)
	} else {
		stream.messages.Append(s.record)
	}
	s.chargeSendRate(group.Owner)
	s.streams.state.BacklogBytes += message.getSize()
	s.streams.state.BacklogShares.addBytes(group.Owner, header.ID.Destination, message.getSize())
	s.head.Totals.Saved++
	packet := s.retrier.newPacket(stream, message, send.payloadHash, message.first)
	attempt := describeAttempt(packet)
	if s.retrier.queueMessage(group, message) {
		attempt.Number, attempt.Chain = 0, event.Fingerprint{}
	} else {
		s.outboxes.enqueueOwnedPacket(packet, group.Owner)
	}
	s.streams.recordSent(stream, message.sequence, packet.Digest)
	if header.ChannelSequence > 0 {
		s.channels.commitOrderedSend(send)
	}
	s.emit(&event.Event{Kind: event.Saved, ID: header.ID, Attempt: attempt, Message: describeMessage(header, packet)})
	s.retrier.addToGroup(stream, group, message, header.Deadline)
	s.retrier.testPreferredPath(stream, group)
}

func describeMessage(header *ir.Header, packet *ir.Packet) event.Message {
	return event.Message{
		Sender: header.Sender, Channel: header.Channel, ChannelSequence: header.ChannelSequence,
		Deadline:    header.Deadline,
		PayloadSize: uint32(len(packet.Payload)), Payload: event.NewFingerprint(packet.PayloadHash),
	}
}

func (s *sender) getSendRate() share.RateLimit {
	return share.RateLimit{PerSecond: int64(s.ledger.RateLimit), Burst: int64(s.ledger.RateLimit)}
}

// checkSendRate says whether the ledger's RateLimit allows owner a send or a retry. A fan-out passes
// as a whole, and later sends pay for it.
func (s *sender) checkSendRate(owner string) *ir.Error {
	switch limit, now := s.getSendRate(), s.head.Time; {
	case limit.PerSecond == 0,
		s.hasRulesV1() && s.state.SendBudget.Refill(now, limit.PerSecond, limit.Burst) > 0,
		!s.hasRulesV1() && s.state.SendRate.HasTokens(owner, now, limit):
		return nil
	default:
		return ir.Errorf(ir.CodeRateLimited, "%s saves %d messages per second; retry later",
			s.ledger.Name, limit.PerSecond)
	}
}

// chargeSendRate counts one send or retry of owner.
func (s *sender) chargeSendRate(owner string) {
	switch {
	case s.ledger.RateLimit == 0:
	case s.hasRulesV1():
		s.state.SendBudget.Add(-1)
	default:
		s.state.SendRate.TakeTokens(owner, 1, s.head.Time, s.getSendRate())
	}
}

// checkCallbackQuota refuses new messages of owner while its deferred callbacks exceed its share of the
// limit. That bounds them by the limit plus the backlog. Callbacks may still send, or none could finish.
func (s *sender) checkCallbackQuota(application *application, owner string) *ir.Error {
	quota, limit := &application.state.Deferrals.CallbackBytes, s.limits.DeferredBytes
	// No callback is ever refused, so other owners can hold more than the whole limit. A sixteenth is guaranteed.
	if quota.Used[owner] <= limit/16 || s.work.class == workCallbacks || quota.Allows(owner, 1, limit) {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull,
		"application %q has deferred %d bytes of outcome callbacks for %q, whose share of the limit is %d",
		application.name, quota.Used[owner], owner, quota.GetShare(owner, limit))
}
