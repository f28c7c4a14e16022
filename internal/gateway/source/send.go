package source

import (
	"cmp"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// sendPlan is the sends of one operation or handler. They are checked and numbered, but not saved.
type sendPlan struct {
	// isResending is set for the send of a client whose producer repeats refused sends.
	isResending bool
	// owner is charged for the sends; see shares.
	owner           string
	sends           []plannedSend
	newChannelCount uint64
	bytes           uint64
}

type plannedSend struct {
	stream *outStream
	group  group
	header ir.Header
	// message has only its Payload until saveMessage.
	message     backlog.Message
	payloadHash ir.Hash
	// digest is set by makeFirstAttempt.
	digest ir.Hash
	// channel is the record of an ordered message's channel before the message.
	channel outChannel
}

// planSend refuses what the source can tell will not work, and otherwise adds send to plan.
func (s *Source) planSend(plan *sendPlan, sender string, send *ir.Send, payloadHash ir.Hash) (ir.MessageID, *ir.Error) {
	timeout := cmp.Or(send.Timeout, ir.DefaultTimeout)
	key := backlog.Key{Policy: send.Policy, Via: send.Via, TimeoutClass: backlog.GetTimeoutClass(timeout)}
	size := uint64(len(send.Payload))
	if !s.block.HasRulesV1() {
		key.Owner, key.Sender = plan.owner, sender
		size += uint64(links.PacketOverhead + len(send.Channel) + backlog.GetPolicySize(&send.Policy))
	}
	s.block.Work.AddWork(block.MessageWork + int(size) + len(plan.sends)/2)
	if err := s.checkSendLimits(plan, send, timeout, plan.bytes+size); err != nil {
		return ir.MessageID{}, err
	}
	application := s.host.Find(send.Application)
	if err := s.host.CheckCallbackQuota(application, plan.owner); err != nil {
		return ir.MessageID{}, err
	}
	stream := s.openOutStream(ir.Stream{Source: s.block.LedgerID, Destination: send.Destination, Application: send.Application})
	group, err := s.scheduler.openGroup(stream, key)
	if err != nil {
		return ir.MessageID{}, err
	}
	if timeout < group.Preferred.Floor {
		return ir.MessageID{}, ir.Errorf(ir.CodeDeadlineTooShort, "the timeout of %d ms is shorter than the path's floor of %d ms; raise it",
			timeout, group.Preferred.Floor)
	}
	if err := s.scheduler.checkOutbox(group, plan.bytes+size); err != nil {
		return ir.MessageID{}, err
	}
	if plan.isResending { // Nothing would repeat the send of a handler or of another producer.
		if err := s.checkLinkShares(stream, group.Route, plan.owner); err != nil {
			return ir.MessageID{}, err
		}
	}
	header := ir.Header{
		ID: ir.MessageID{Stream: stream.Stream, Sequence: stream.GetNextSequence()}, Sender: sender, Channel: send.Channel,
		Deadline: s.block.Time.Add(timeout), Policy: send.Policy,
	}
	if version := application.GetVersion(); version > 1 {
		header.Extension.ApplicationVersion = version
	}
	for index := range plan.sends {
		if plan.sends[index].stream == stream {
			header.ID.Sequence++
		}
	}
	var channel outChannel
	if send.Ordered {
		predecessorGroup, err := s.planOrderedSend(plan, stream, &header, &channel)
		if err != nil {
			return ir.MessageID{}, err
		}
		group = s.scheduler.selectOrderedGroup(stream, group, predecessorGroup, sender, send.Channel)
	}
	plan.sends = append(plan.sends, plannedSend{
		stream: stream, group: group, header: header, payloadHash: payloadHash, channel: channel,
		message: backlog.Message{Payload: send.Payload},
	})
	plan.bytes += size
	return header.ID, nil
}

// checkSendLimits says whether plan may add send, with which it has planBytes.
func (s *Source) checkSendLimits(plan *sendPlan, send *ir.Send, timeout ir.Duration, planBytes uint64) *ir.Error {
	for _, name := range send.Policy.Protocols {
		if s.block.HasRulesV5() && s.block.Protocols[name] == nil {
			return s.block.Protocols.NewUnknownError(name)
		}
	}
	switch {
	case s.block.Registry.GetLedger(send.Destination) == nil:
		return ir.Errorf(ir.CodeUnknownLedger, "ledger %d is unknown at registry revision %d", send.Destination,
			s.block.Registry.Revision())
	case uint64(len(send.Payload)) > s.block.Limits.PayloadBytes:
		return ir.Errorf(ir.CodeTooLarge, "the payload has %d bytes, the limit is %d", len(send.Payload),
			s.block.Limits.PayloadBytes)
	case timeout < 0 || timeout > ir.MaxTimeout:
		return ir.Errorf(ir.CodeInvalidArgument, "the timeout of %d ms is outside 0 to %d ms (30 days)", timeout,
			ir.MaxTimeout)
	case len(plan.sends) >= ir.MaxOperations:
		return ir.Errorf(ir.CodeTooLarge, "one handler sends at most %d messages", ir.MaxOperations)
	case s.block.Registry.GetPhase(s.block.LedgerID, send.Destination) != registry.PhaseActive:
		return s.block.Registry.CheckActive(s.block.LedgerID, send.Destination)
	case s.block.Ledger.Paused:
		return ir.Errorf(ir.CodePaused, "%s is paused; `hopgate ledger resume` lifts that", s.block.Ledger.Name)
	case s.state.BacklogBytes+planBytes > s.block.Limits.BacklogBytes:
		return ir.Errorf(ir.CodeBacklogFull,
			"%s holds %d bytes of unsettled messages, its limit is %d; retry when they have settled",
			s.block.Ledger.Name, s.state.BacklogBytes, s.block.Limits.BacklogBytes)
	case !s.block.HasRulesV1():
		backlog, total, limit := &s.shares.Backlog, s.state.BacklogBytes, s.block.Limits.BacklogBytes
		if err := backlog.CheckBytes(plan.owner, send.Destination, planBytes, total, limit); err != nil {
			return err
		}
	}
	return s.checkSendRate(plan.owner)
}

// commitSends saves the planned messages and makes their first attempts. The IDs are valid until the next block.
func (s *Source) commitSends(plan *sendPlan) (ids []ir.MessageID) {
	if len(plan.sends) == 0 {
		return nil
	}
	ids = s.sentIDs.Allocate(len(plan.sends))
	s.chargePlan(plan)
	s.chargeLinkShares(plan)
	for index := range plan.sends {
		s.saveMessage(&plan.sends[index])
		ids[index] = plan.sends[index].header.ID
	}
	return ids
}

func (s *Source) saveMessage(send *plannedSend) {
	stream, group, header, message := send.stream, send.group, &send.header, &send.message
	path := s.scheduler.selectFirstPath(send)
	message.Sequence, message.Header = header.ID.Sequence, s.links.EncodeHeader(header)
	message.First = inspect.AttemptStatus{Number: 1, Kind: ir.KindDeliver, Path: path, Height: s.block.Height, Time: s.block.Time}
	s.markRestart(stream)
	stream.AppendMessage(message, group.Route.Floor)
	if !s.block.HasRulesV3() {
		s.chargeSendRate(group.Owner)
	}
	s.state.BacklogBytes += message.GetSize()
	s.shares.Backlog.AddBytes(group.Owner, header.ID.Destination, message.GetSize())
	s.block.Totals.Saved++
	s.scheduler.addMessage(send)
}

// makeFirstAttempt records the first attempt of a saved message. Unless isSent, the attempt enters no outbox, and is
// thus like one that is lost on its first link.
func (s *Source) makeFirstAttempt(send *plannedSend, isSent bool) {
	stream, group, header, message := send.stream, send.group, &send.header, &send.message
	packet := stream.NewPacket(message, send.payloadHash, message.First)
	if isSent {
		s.links.EnqueueOwnedPacket(packet, group.Owner)
	} else {
		stream.FirstUnsent.Add(message.Sequence)
	}
	send.digest = packet.Digest
	s.recordSent(stream, message.Sequence, packet.Digest)
	if header.ChannelSequence > 0 {
		s.commitOrderedSend(send)
	}
	s.block.Emit(&event.Event{
		Kind: event.Saved, ID: header.ID, Attempt: block.DescribeAttempt(packet),
		Message:  block.DescribeMessage(header, packet),
		IsPinned: len(group.Via) > 0 && s.block.HasRulesV3(),
	})
}

// handlerSender implements Sender.
type handlerSender struct {
	source *Source
	plan   sendPlan
}

func (h *handlerSender) StartPlan(owner string) { h.plan = sendPlan{owner: owner} }

func (h *handlerSender) PlanSend(send ir.Send, payloadHash ir.Hash) (ir.MessageID, *ir.Error) {
	return h.source.planSend(&h.plan, "", &send, payloadHash)
}

func (h *handlerSender) CommitPlan() []ir.MessageID { return h.source.commitSends(&h.plan) }

// SendForClient saves the message of send. isResending is ir.ProducerID.IsResending for the client's producer.
// The result is valid until the next block.
func (s *Source) SendForClient(
	client *registry.Client, send *ir.Send, payloadHash ir.Hash, isResending bool,
) ir.OperationResult {
	application, err := s.host.GetApplication(send.Application)
	if err != nil {
		return ir.OperationResult{Err: err}
	}
	if !application.AllowsClientSends() {
		return ir.OperationResult{
			Err: ir.Errorf(ir.CodeUnauthorized, "only application %q sends on its streams; use `hopgate call`", send.Application),
		}
	}
	plan := sendPlan{owner: client.Name, isResending: isResending, sends: s.clientSends[:0]}
	if _, err := s.planSend(&plan, client.Name, send, payloadHash); err != nil {
		return ir.OperationResult{Err: err}
	}
	result := ir.OperationResult{Sent: s.commitSends(&plan)}
	if !s.block.HasRulesV1() {
		result.Digests = append(s.sentDigests.Allocate(1)[:0], plan.sends[0].digest)
	}
	return result
}
