package routegroup

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/ir"
)

// rampUpRoundTrips is how many round trips a resend may need until its earned tokens exceed the rate of new messages.
const rampUpRoundTrips = 4

// resendExtension adds new messages to a group's probe or resend, until the resend has reached the newest one.
//
// A new ordered message that overtakes a resend is early. The destination stores it, at several times the cost of
// an execution, or drops it, which opens the next gap. Under a steady load, neither state would end.
type resendExtension struct {
	// FailedPath is the path that the group has left, until that carries an outcome. An ordered message follows its
	// predecessor on it, so that the resend delivers both in order. Through is the last sequence that did.
	FailedPath ir.Path `json:",omitzero"`
	Through    uint64  `json:",omitempty"`
	// AddedCount counts the new messages since the resend's last block. The next block may resend as many more.
	AddedCount int `json:",omitempty"`
	// RampUpEnd is when the resend should have reached its full rate, and MinLag its lowest lag since then, or 0.
	RampUpEnd ir.Time     `json:",omitempty"`
	MinLag    ir.Duration `json:",omitempty"`
}

// checkResendLag stops new messages from following a resend that is slower than they arrive. Its lag is the age of the
// next message to resend, and may grow by one round trip after the ramp-up.
func (s *Scheduler) checkResendLag(stream *GroupedStream, group *Group) {
	resend, extension, now := group.Retry.Resend, &group.Retry.Extension, s.block.Time
	if extension.Through == 0 || extension.FailedPath == (ir.Path{}) {
		return
	}
	roundTrip := s.GetRoundTrip(stream, resend.Attempt.Path)
	extension.RampUpEnd = cmp.Or(extension.RampUpEnd, now.Add(rampUpRoundTrips*roundTrip))
	next := group.Unsettled.List(resend.Next, 1)
	if now < extension.RampUpEnd || len(next) == 0 {
		return
	}
	lag := now.Sub(stream.LoadMessage(next[0]).First.Time)
	if extension.MinLag = min(cmp.Or(extension.MinLag, lag), lag); lag > extension.MinLag+roundTrip {
		extension.FailedPath = ir.Path{}
	}
}

// newMessage is a message that is being saved.
type newMessage struct {
	stream  *GroupedStream
	group   *Group
	header  *ir.Header
	payload []byte
}

// SelectFirstPath returns the path for the first attempt of a message that joins group.
func (s *Scheduler) SelectFirstPath(stream *GroupedStream, group *Group, header *ir.Header, payload []byte) ir.Path {
	route := group.Route
	if header.Deadline.Sub(s.block.Time) < route.Floor { // an alternate path that is too slow cannot help
		route = group.Preferred
	}
	return s.extendResendRange(&newMessage{stream: stream, group: group, header: header, payload: payload}, route.Path)
}

// extendResendRange returns the path for the first attempt of send, whose group has chosen path.
func (s *Scheduler) extendResendRange(send *newMessage, path ir.Path) ir.Path {
	retry, sequence := &send.group.Retry, send.header.ID.Sequence
	pass, extension := retry.Resend, &retry.Extension
	if pass == nil {
		pass = retry.Probe
	}
	switch {
	case pass == nil:
	case s.hasRecentDrops(send.stream, send.group):
		extension.AddedCount++
		pass.Through = sequence
		s.addedResendWork += send.estimateResendWork()
	case extension.FailedPath != ir.Path{} && extension.FailedPath != path && pass.Attempt.Path == path:
		extension.AddedCount++
		if s.canFollowPredecessor(send, extension.FailedPath) {
			extension.Through = sequence
			s.addedResendWork += send.estimateResendWork()
			return extension.FailedPath
		}
	}
	return path
}

// estimateResendWork returns the work of loading and repeating the message, plus half of that to reduce the backlog.
func (s *newMessage) estimateResendWork() int {
	return 3 * (block.MessageWork + links.PacketOverhead + len(s.payload))
}

// canFollowPredecessor reports whether the predecessor of send still waits on failed for its resend, and send has
// the time to wait for its own. A resend over a much slower path earns its tokens too late to catch up.
func (s *Scheduler) canFollowPredecessor(send *newMessage, failed ir.Path) bool {
	stream, group, sequence := send.stream, send.group, send.header.Extension.Predecessor
	if !group.Unsettled.Contains(sequence) || s.isMuchSlower(stream, group.Route, group.Preferred) {
		return false
	}
	predecessor := stream.LoadMessage(sequence)
	roundTrip := s.GetRoundTrip(stream, group.Route.Path)
	needed := 2*roundTrip + min(group.estimateResendTime(predecessor), rampUpRoundTrips*roundTrip)
	return group.GetLastAttempt(predecessor).Path == failed && send.header.Deadline.Sub(s.block.Time) > needed &&
		s.links.CheckOutboundShare(failed[0], group.Owner, links.GetPacketSize(predecessor.Header, send.payload)) == nil
}

// skipsMessage reports whether message is in the extension and made its first attempt over the path of the pass.
func (p *retryPass) skipsMessage(message *backlog.Message) bool {
	return message.Sequence > p.Through && message.First.Path == p.Attempt.Path
}

// isResendStalled reports whether a resend that can grow has not settled the group's oldest message since its last
// acknowledgement. It must time out then, or a message that was lost again would wait for its end.
func (group *Group) isResendStalled() bool {
	retry := &group.Retry
	return (retry.DroppedAt != 0 || retry.Extension.Through != 0) && group.Unsettled.Contains(retry.Resend.Oldest)
}
