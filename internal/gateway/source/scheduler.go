package source

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/retry"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// group is a backlog.Group with the state that its scheduler keeps of it. The zero value is no group.
type group struct {
	*backlog.Group
	current *retry.Group
	v3      *routegroup.Group
}

// scheduler decides when and over which path a source's messages make attempts. It is a retryScheduler, or up to rules
// version 3 a schedulerV3.
type scheduler interface {
	// runTimers makes the attempts that are due, and getNextWake returns when it next has work.
	runTimers()
	getNextWake() ir.Time
	// refreshRoutes follows a revision. updateRoute makes the routes of one group current.
	refreshRoutes()
	updateRoute(stream *outStream, g group)

	// openGroup returns the group for a send with key. selectOrderedGroup returns the one that it joins instead if it
	// follows a message of predecessor on its channel.
	openGroup(stream *outStream, key backlog.Key) (group, *ir.Error)
	selectOrderedGroup(stream *outStream, g, predecessor group, sender, channel string) group
	// checkOutbox says whether new messages of g with size bytes may enter the first outbox of its route.
	checkOutbox(g group, size uint64) *ir.Error
	// selectFirstPath precedes the saving of send. addMessage follows it, and makes the first attempt.
	selectFirstPath(send *plannedSend) ir.Path
	addMessage(send *plannedSend)
	// requestAttempt queues an attempt over path, or over the group's route if path is zero.
	requestAttempt(stream *outStream, g group, sequence uint64, path ir.Path) *ir.Error
	// deferAttempt leaves an attempt that has no path or no outbox capacity to the timers of g.
	deferAttempt(g group, sequence uint64)

	// startAnswer and finishAnswer enclose the outcomes and notices of an acknowledgement that matches stream.
	startAnswer(stream *outStream, answer retry.Answer)
	finishAnswer(stream *outStream, answer retry.Answer)
	// applyDropRange applies a drop notice at once if it can, and reports whether it did. applyOutcome applies any other
	// outcome or notice to one message of g, unless the message's policy refuses the acknowledgement.
	applyDropRange(stream *outStream, dropped ir.OutcomeRange, path ir.Path) bool
	applyOutcome(stream *outStream, g group, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet) *ir.Error
	// removeMessage takes a settled message out of g.
	removeMessage(g group, sequence uint64)

	// getRoundTrip returns the block time from an attempt over path until it is overdue.
	getRoundTrip(stream *outStream, path ir.Path) ir.Duration
	// describeMessage returns the last attempt of message that no client requested, and whether it is deferred.
	describeMessage(g group, message *backlog.Message) (last inspect.AttemptStatus, isDeferred bool)
	// findStoppedLink returns the first link of path that is reported as stopped, or 0.
	findStoppedLink(path ir.Path) ir.LinkID
	// getOverdueSince returns since when g has had overdue messages, or 0.
	getOverdueSince(g group) ir.Time
}

// listGroups returns the stream's groups in a new slice.
func (s *outStream) listGroups() []group {
	groups := make([]group, 0, len(s.Groups)+len(s.Retry.Groups))
	for _, g := range s.Groups {
		groups = append(groups, wrapGroupV3(g))
	}
	for _, g := range s.Retry.Groups {
		groups = append(groups, wrapGroup(g))
	}
	return groups
}

// findGroup returns the group of sequence, which is zero if that is not unsettled.
func (s *outStream) findGroup(sequence uint64) group {
	if len(s.Groups) > 0 {
		return wrapGroupV3(s.FindGroup(sequence))
	}
	return wrapGroup(s.Retry.FindGroup(sequence))
}

func (s *outStream) isUnsettled(sequence uint64) bool { return s.findGroup(sequence).Group != nil }

// findUnsettled returns the lowest sequence of groups in [first, end), or end.
func findUnsettled(groups []group, first, end uint64) uint64 {
	for _, g := range groups {
		if next := g.Unsettled.List(first, 1); len(next) > 0 {
			end = min(end, next[0])
		}
	}
	return end
}

// getAnswer returns what an acknowledgement says of the attempts that it answers.
func getAnswer(acknowledgement *ir.Packet) retry.Answer {
	return retry.Answer{Path: acknowledgement.Attempt.Path.Reverse(), Number: acknowledgement.Attempt.Number}
}
