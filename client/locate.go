package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// relayTolerance is the time beyond a hop's delays after which its relay counts as late.
const relayTolerance = 2 * time.Second

// locate converts source. For a pending message it follows the latest attempt along its path, and sets
// At, BlockedBy, Reason and the passed hops.
func (c *Client) locate(ctx context.Context, source *hopgatev1.SourceStatus, arrivals *arrivalReader) *Status {
	status := convertSourceStatus(source)
	if status.State != StatePending || source.NeedsResolution {
		return status
	}
	if len(source.Attempts) > 0 {
		c.walkAttempts(ctx, status, source, arrivals)
	}
	status.explainOverdue(source, time.Now())
	return status
}

// explainWithheld describes a message that waits at its source. It keeps a fault of the path.
func (s *Status) explainWithheld() {
	const cause = "the source holds it back behind a stopped link, a backlog or an earlier message of its channel"
	if s.BlockedBy.isPathFault() {
		s.Reason = cause + "; " + s.Reason
	} else {
		s.BlockedBy, s.Reason = BlockedByRetry, cause+"; `hopgate health` shows a fault of the path"
	}
	for index := range s.Hops {
		hop := &s.Hops[index]
		hop.Passed, hop.Unknown, hop.Time, hop.WindowEnd = false, false, time.Time{}, time.Time{}
	}
	s.At, s.Late = s.Hops[0].From, true
}

// walkAttempts is walkSentAttempts, and names the stopped link ahead of a message that is or was withheld. No earlier
// attempt of such a message shows that fault.
func (c *Client) walkAttempts(
	ctx context.Context, status *Status, source *hopgatev1.SourceStatus, arrivals *arrivalReader,
) (hasArrived bool) {
	hasArrived = !source.Withheld && c.walkSentAttempts(ctx, status, source, arrivals)
	link := source.StoppedLink
	isAhead := func(hop Hop) bool { return hop.LinkID == ir.LinkID(link.GetId()) && !hop.Passed }
	if link != nil && (source.Withheld || status.BlockedBy == BlockedByFinality) && slices.ContainsFunc(status.Hops, isAhead) {
		status.BlockedBy, status.Reason = explainStoppedLink(ctx, link, arrivals)
	}
	return hasArrived
}

// explainStoppedLink asks the receiver of link, which the source knows to be stopped, for the cause.
func explainStoppedLink(ctx context.Context, link *hopgatev1.Link, arrivals *arrivalReader) (Blocker, string) {
	id := ir.LinkID(link.Id)
	if blocked, _ := arrivals.readLinkState(ctx, id); blocked != "" {
		return BlockedByLink, fmt.Sprintf("link %s->%s accepts nothing: %s", link.From, link.To, blocked)
	}
	if list := arrivals.lists[id]; list != nil && list.err != nil {
		return BlockedByUnreachable, fmt.Sprintf("ledger %s on the path does not answer", link.To)
	}
	return BlockedByRelay, fmt.Sprintf("the relay over %s->%s is reported as stopped; `hopgate health` shows why", link.From, link.To)
}

// walkSentAttempts is walkPath for the latest attempt of source, which must have one, or for the first if that is ahead.
func (c *Client) walkSentAttempts(
	ctx context.Context, status *Status, source *hopgatev1.SourceStatus, arrivals *arrivalReader,
) (hasArrived bool) {
	first, latest := source.Attempts[0], getLatestAttempt(source)
	hasArrived = c.walkPath(ctx, status, latest, arrivals)
	isSamePath := slices.EqualFunc(first.Path, latest.Path, func(a, b *hopgatev1.Link) bool { return a.Id == b.Id })
	// Another path may have a ledger that does not answer, which is worth a timeout only while that attempt is on time.
	if first == latest || hasArrived || !isSamePath && !isFirstAttemptOnTime(source) {
		return hasArrived
	}
	earlier := &Status{ID: status.ID, Hops: convertPath(first.Path), ExpectedBy: convertTime(first.ExpectedBy)}
	c.walkPath(ctx, earlier, first, arrivals)
	isAhead := !status.BlockedBy.isInTransit() || !earlier.ExpectedBy.After(status.ExpectedBy)
	switch {
	case earlier.BlockedBy.isInTransit() && first.ExpectedBy != nil && isAhead:
		earlier.FollowsFirstAttempt = true
		status.copyTrace(earlier)
	case isSamePath && earlier.BlockedBy.isPathFault() &&
		(status.BlockedBy == BlockedByFinality || status.BlockedBy == BlockedByRelay):
		// A new attempt is not late until it reaches the fault that blocks the first, and then not for as long.
		status.BlockedBy, status.Reason = earlier.BlockedBy, earlier.Reason
	}
	return false
}

// isFirstAttemptOnTime reports whether source has several attempts, and the first one's expected time has not passed.
func isFirstAttemptOnTime(source *hopgatev1.SourceStatus) bool {
	return len(source.Attempts) > 1 && time.Since(convertTime(source.Attempts[0].ExpectedBy)) < relayTolerance
}

// copyTrace copies the fields that walkAttempts sets, except for Unreachable.
func (s *Status) copyTrace(trace *Status) {
	s.At, s.BlockedBy, s.Reason, s.Late = trace.At, trace.BlockedBy, trace.Reason, trace.Late
	s.Hops, s.ExpectedBy, s.FollowsFirstAttempt = slices.Clone(trace.Hops), trace.ExpectedBy, trace.FollowsFirstAttempt
}

// getLatestAttempt returns nil if source has no attempt.
func getLatestAttempt(source *hopgatev1.SourceStatus) *hopgatev1.Attempt {
	if len(source.Attempts) == 0 {
		return nil
	}
	return source.Attempts[len(source.Attempts)-1]
}

// isInTransit reports whether b is one of a path's own delays.
func (b Blocker) isInTransit() bool { return b == BlockedByFinality || b == BlockedByChallengeWindow }

// isPathFault reports whether b holds up every attempt that reaches the same hop.
func (b Blocker) isPathFault() bool {
	return b == BlockedByRelay || b == BlockedByLink || b == BlockedByUnreachable
}

// markLate sets Late for a blocker that is no part of a path's delays. BlockedByRetry alone proves nothing,
// because an attempt that is too old to trace has it too.
func (s *Status) markLate() {
	switch s.BlockedBy {
	case "", BlockedByFinality, BlockedByChallengeWindow, BlockedByRetry:
	default:
		s.Late = true
	}
}

// explainOverdue adds what the source knows to a traced status. If the message is late, it sets Late and BlockedBy,
// and prefixes Reason.
func (s *Status) explainOverdue(source *hopgatev1.SourceStatus, now time.Time) {
	hasPassed := func(at time.Time) bool { return !at.IsZero() && now.After(at) }
	if source.Withheld && len(s.Hops) > 0 {
		s.explainWithheld()
	}
	if !hasPassed(s.Deadline) && source.ChannelClosedBy == "" {
		s.explainOtherAttempts(source.Withheld)
	}
	var cause string
	switch {
	case source.ChannelClosedBy != "":
		s.BlockedBy, s.BlockerID = BlockedByClosedChannel, source.ChannelClosedBy
		cause = fmt.Sprintf("%s has failed, which closed the ordered channel %q; the source waits for the "+
			"destination's verdict, and requests it with cancel attempts", s.BlockerID, s.Channel)
	case hasPassed(s.Deadline):
		s.BlockedBy = BlockedByDeadline
		cause = "the deadline has passed; the message expires unless the destination has executed it"
	case source.NoPath != "":
		s.BlockedBy = BlockedByNoPath
		cause = "the source has no path for another attempt: " + source.NoPath
	case source.Deferred && !s.BlockedBy.isPathFault():
		s.BlockedBy, s.Reason = BlockedByApplication, ""
		cause = "the destination's application has deferred it, and the source retries; `hopgate health` shows why"
	case hasPassed(convertTime(source.OverdueAt)) || hasPassed(convertTime(source.SettleBy)):
		// A cause on the path is more useful than the retry that follows from it.
		if !s.BlockedBy.isPathFault() && s.BlockedBy != BlockedByChallengeWindow {
			s.BlockedBy = BlockedByRetry
		}
		if source.Withheld {
			return
		}
		cause = "the outcome is overdue and the source retries"
	default:
		return
	}
	if s.Reason != "" {
		cause += "; " + s.Reason
	}
	s.Late, s.Reason = true, cause
}

// explainOtherAttempts appends to Reason that the attempt in Hops need not be the one that decides the message.
func (s *Status) explainOtherAttempts(isWithheld bool) {
	switch {
	case s.Cancelling && isWithheld:
		s.Reason += "; a cancellation is requested"
	case s.Cancelling && len(s.Attempts) > 0 && s.Attempts[0].Kind != ir.KindDeliver.String(): // The first attempt was withheld.
		s.Reason += "; a cancellation is requested, so the message executes only if a delivery was sent before it and arrives first"
	case s.Cancelling:
		s.Reason += "; a cancellation is requested, but a delivery that arrives before it still executes the message"
	case len(s.Attempts) > 1 && !s.FollowsFirstAttempt && s.BlockedBy == BlockedByChallengeWindow:
		s.Reason += "; an earlier attempt may arrive sooner"
	}
}

// walkPath follows attempt to the first hop that it has not passed, and reports whether it passed all.
func (c *Client) walkPath(
	ctx context.Context, status *Status, attempt *hopgatev1.Attempt, arrivals *arrivalReader,
) (hasArrived bool) {
	for _, link := range attempt.Path {
		arrivals.prefetchLink(ctx, ir.LinkID(link.Id))
	}
	height, sentAt := attempt.Height, convertTime(attempt.Time)
	for index, link := range attempt.Path {
		status.At = link.From
		profile, err := resolve(ctx, c, func(current *registry.Registry) (*registry.Profile, error) {
			if profile := current.GetProfile(ir.LinkID(link.Id)); profile != nil {
				return profile, nil
			}
			return nil, ir.Errorf(ir.CodeUnknownLink, "link %d is not in the registry", link.Id)
		})
		var arrival *linkArrival
		if err == nil && !slices.Contains(status.Unreachable, link.To) {
			if arrival, err = arrivals.findArrival(ctx, profile, height); err != nil {
				status.Unreachable = append(status.Unreachable, link.To)
			}
		}
		if arrival == nil {
			c.explainUntraced(ctx, status, index, sentAt, err, arrivals)
			return false
		}
		if !arrival.Accepted {
			status.explainWait(&status.Hops[index], profile, arrival, sentAt)
			return false
		}
		if arrival.Height == 0 {
			status.BlockedBy = BlockedByRetry
			status.Reason = fmt.Sprintf("%s has accepted later batches and has no record of this one: %s dropped the attempt, or it passed too long ago to trace", link.To, link.From)
			return false
		}
		height, sentAt = arrival.Height, convertTime(arrival.Time)
		status.Hops[index].Time = sentAt
		if refusal := arrivals.findRefusal(arrival, status.ID, index); refusal != nil {
			status.Hops[index].Refusal, status.BlockedBy, status.Late = ir.Code(refusal.Code), BlockedByRetry, true
			status.Reason = fmt.Sprintf("%s refused the attempt with %s: %s", link.To, refusal.Code, refusal.Detail)
			return false
		}
		status.At, status.Hops[index].Passed = link.To, true
	}
	status.BlockedBy = BlockedByRetry
	status.Reason = fmt.Sprintf("the attempt's batch reached %s without an outcome: the attempt was dropped or refused (see `hopgate refusals`)", status.At)
	return true
}

// explainUntraced describes a message whose trace ends at the receiver of the hop at index, which was sent at sentAt
// and whose read failed with readErr, if that is not nil.
func (c *Client) explainUntraced(
	ctx context.Context, status *Status, index int, sentAt time.Time, readErr error, arrivals *arrivalReader,
) {
	status.Hops[index].Unknown, status.BlockedBy = true, BlockedByUnreachable
	status.Reason = fmt.Sprintf("ledger %s, the next on the path, does not answer", status.Hops[index].To)
	if ir.GetCode(readErr) == ir.CodeRolledBack {
		status.Reason = ir.AsError(readErr, ir.CodeInternal).Detail
	} else if index+1 < len(status.Hops) {
		status.Reason += ", so it is unknown whether the message has passed it"
	}
	for index++; index < len(status.Hops); index++ {
		hop := &status.Hops[index]
		blocked, acceptedAt := arrivals.readLinkState(ctx, hop.LinkID)
		if blocked != "" {
			status.Reason += fmt.Sprintf("; the later link %s->%s accepts nothing: %s", hop.From, hop.To, blocked)
		}
		if blocked != "" && acceptedAt.Before(sentAt) {
			hop.Blocked, status.BlockedBy = true, BlockedByLink
			return
		}
		hop.Unknown = true
	}
}

// explainWait describes hop, which was sent at sentAt and which its receiver has not accepted.
func (s *Status) explainWait(hop *Hop, profile *registry.Profile, arrival *linkArrival, sentAt time.Time) {
	var extension time.Duration
	if hop.Blocked = arrival.Blocked != ""; !hop.Blocked && profile.Link.ChallengeWindow > 0 {
		// Links are FIFO queues, so no batch is accepted before the window of the next one ends.
		extension = max(convertTime(arrival.WindowEnd).Sub(estimateWindowEnd(profile, sentAt)), 0)
		sentAt, s.ExpectedBy = sentAt.Add(extension), s.ExpectedBy.Add(extension)
		hop.WindowEnd = estimateWindowEnd(profile, sentAt)
	}
	s.BlockedBy, s.Reason = explainHop(profile, arrival.Blocked, sentAt, arrival.readAt)
	if s.BlockedBy == BlockedByChallengeWindow && extension > relayTolerance {
		s.Reason += fmt.Sprintf(" or later: an outage of %s or of the watchers, or a late claim, has extended it", hop.To)
	}
}

func estimateWindowEnd(profile *registry.Profile, sentAt time.Time) time.Time {
	return sentAt.Add((profile.From.FinalityDelay + profile.Link.ChallengeWindow).Std())
}

// explainHop says why the receiver has not accepted, as of now, what the sender's block at sentAt put on a link.
func explainHop(profile *registry.Profile, blocked string, sentAt, now time.Time) (Blocker, string) {
	link := profile.From.Name + "->" + profile.To.Name
	if blocked != "" {
		return BlockedByLink, fmt.Sprintf("link %s accepts nothing: %s", link, blocked)
	}
	windowEnd := estimateWindowEnd(profile, sentAt)
	finalAt := windowEnd.Add(profile.To.FinalityDelay.Std())
	switch {
	case profile.Link.ChallengeWindow > 0 && now.Before(windowEnd):
		return BlockedByChallengeWindow, fmt.Sprintf("waits for the challenge window of link %s, which ends at about %s", link, windowEnd.UTC().Format(time.RFC3339))
	case now.Before(finalAt.Add(relayTolerance)):
		return BlockedByFinality, fmt.Sprintf("waits for the relay over %s and the finality of %s (%v)", link, profile.To.Name, profile.To.FinalityDelay.Std())
	}
	return BlockedByRelay, fmt.Sprintf("the relay over %s is late since %s; `hopgate health` shows why", link,
		finalAt.UTC().Format(time.RFC3339))
}
