package source

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/retry"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// schedulerV3 is the scheduler up to rules version 3. Old logs replay through it, so the order of its calls is frozen.
type schedulerV3 struct{ *Source }

func wrapGroupV3(g *routegroup.Group) group {
	if g == nil {
		return group{}
	}
	return group{Group: &g.Group, v3: g}
}

// migrateGroups hands all unsettled messages from package routegroup to package retry. Its work grows with the
// number of groups, and not with that of their messages.
func (s *Source) migrateGroups() {
	s.state.HasRetryState, s.scheduler = true, retryScheduler{s}
	for _, stream := range s.state.OutStreams {
		for _, former := range stream.Groups {
			state := &former.Retry
			adopted := s.retry.AdoptGroup(&stream.Retry, retry.FormerGroup{
				Group: &former.Group, MinTimeout: former.Expiry.MinTimeout, Dropped: &former.Dropped,
				IsOverdue:  state.OverdueSince != 0 || state.Probe != nil || state.Resend != nil || state.Resent != nil,
				IsDeferred: former.IsDeferred(),
			})
			for _, request := range former.Requests {
				adopted.AdoptRequest(request.Path, &request.Sequences)
			}
		}
		stream.Groups, stream.IsUnreachable = nil, false
	}
	s.groupsV3.Reset()
}

func (s schedulerV3) runTimers()           { s.groupsV3.ServiceGroups() }
func (s schedulerV3) getNextWake() ir.Time { return s.groupsV3.GetNextWake() }
func (s schedulerV3) refreshRoutes()       { s.groupsV3.RefreshRoutes() }

func (s schedulerV3) updateRoute(stream *outStream, g group) {
	if g.IsRouteStale {
		s.groupsV3.RefreshRoute(&stream.GroupedStream, g.v3)
	}
}

func (s schedulerV3) openGroup(stream *outStream, key backlog.Key) (group, *ir.Error) {
	g, err := s.groupsV3.OpenGroup(&stream.GroupedStream, &key)
	return wrapGroupV3(g), err
}

func (s schedulerV3) selectOrderedGroup(stream *outStream, g, predecessor group, sender, channel string) group {
	if predecessor.Group == nil || predecessor == g {
		return g
	}
	return wrapGroupV3(s.groupsV3.OpenChannelGroup(&stream.GroupedStream, g.v3, sender+"/"+channel))
}

func (s schedulerV3) checkOutbox(g group, size uint64) *ir.Error {
	return s.links.CheckOutboundShare(g.Route.Path[0], g.Owner, size)
}

func (s schedulerV3) selectFirstPath(send *plannedSend) ir.Path {
	return s.groupsV3.SelectFirstPath(&send.stream.GroupedStream, send.group.v3, &send.header, send.message.Payload)
}

func (s schedulerV3) addMessage(send *plannedSend) {
	s.makeFirstAttempt(send, true)
	s.groupsV3.AddToGroup(&send.stream.GroupedStream, send.group.v3, &send.message, send.header.Deadline)
	s.groupsV3.TestPreferredPath(&send.stream.GroupedStream, send.group.v3)
}

func (s schedulerV3) requestAttempt(stream *outStream, g group, sequence uint64, path ir.Path) *ir.Error {
	return s.groupsV3.RequestAttempt(&stream.GroupedStream, g.v3, sequence, path)
}

func (schedulerV3) deferAttempt(group, uint64) {}

func (s schedulerV3) startAnswer(stream *outStream, answer retry.Answer) {
	s.groupsV3.StartAcknowledgement(&stream.GroupedStream, answer.Path)
}

func (s schedulerV3) finishAnswer(stream *outStream, answer retry.Answer) {
	s.groupsV3.FinishAcknowledgement(&stream.GroupedStream, answer.Path, answer.Number)
}

func (s schedulerV3) applyDropRange(stream *outStream, dropped ir.OutcomeRange, path ir.Path) bool {
	s.groupsV3.ApplyDropNotice(&stream.GroupedStream, dropped, path)
	return true
}

func (s schedulerV3) applyOutcome(
	stream *outStream, g group, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet,
) *ir.Error {
	grouped, answer := &stream.GroupedStream, getAnswer(acknowledgement)
	// This needs the group's retry state, which the settlement of its last message clears.
	s.groupsV3.ShareFailover(grouped, g.v3, answer.Path)
	defer s.groupsV3.RecordOutcome(g.v3, sequence, answer.Path)
	message := stream.LoadMessage(sequence)
	header := message.DecodeHeader()
	if err := s.block.Batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	if outcome.Verdict == ir.VerdictDeferred {
		s.groupsV3.ApplyDeferralNotice(grouped, g.v3, message, header.Deadline)
		return nil
	}
	s.groupsV3.RewardRetry(g.v3, message, answer.Number)
	if outcome.Verdict == ir.VerdictUnknown {
		s.groupsV3.SuspendMessage(grouped, g.v3, sequence)
	} else {
		s.finishMessage(stream, g, message, &header, outcome)
	}
	if outcome.Verdict == ir.VerdictExpired {
		s.groupsV3.AvoidExpiredPath(grouped, g.v3, message, header.Deadline)
	}
	return nil
}

func (schedulerV3) removeMessage(g group, sequence uint64) { g.v3.Remove(sequence) }

func (s schedulerV3) getRoundTrip(stream *outStream, path ir.Path) ir.Duration {
	return s.groupsV3.GetRoundTrip(&stream.GroupedStream, path)
}

func (schedulerV3) describeMessage(g group, message *backlog.Message) (inspect.AttemptStatus, bool) {
	return g.v3.GetLastAttempt(message), g.v3.IsDeferred()
}

func (schedulerV3) findStoppedLink(ir.Path) ir.LinkID { return 0 }

func (schedulerV3) getOverdueSince(g group) ir.Time { return g.v3.GetOverdueSince() }
