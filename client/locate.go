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
	if status.State != StatePending {
		return status
	}
	if len(source.Attempts) == 0 {
		status.explainOverdue(source, time.Now())
		return status
	}
	attempt := source.Attempts[len(source.Attempts)-1]
	c.walkPath(ctx, status, attempt, arrivals)
	// A cause on the path is more useful than the retry that follows from it.
	location, blocker := status.Reason, status.BlockedBy
	if status.explainOverdue(source, time.Now()) {
		if status.BlockedBy == BlockedByRetry && (blocker == BlockedByLink || blocker == BlockedByUnreachable) {
			status.BlockedBy = blocker
		}
		status.Reason += "; " + location
	}
	return status
}

// explainOverdue sets BlockedBy and Reason if the source itself knows why the message is late.
func (s *Status) explainOverdue(source *hopgatev1.SourceStatus, now time.Time) bool {
	switch {
	case !s.Deadline.IsZero() && now.After(s.Deadline):
		s.BlockedBy = BlockedByDeadline
		s.Reason = "the deadline has passed; the message expires unless the destination has executed it"
	case source.NoPath != "":
		s.BlockedBy = BlockedByNoPath
		s.Reason = "the source has no path for another attempt: " + source.NoPath
	case source.SettleBy != nil && now.After(source.SettleBy.AsTime()):
		s.BlockedBy = BlockedByRetry
		s.Reason = "the latest attempt is overdue and the source will retry"
	default:
		return false
	}
	return true
}

func (c *Client) walkPath(ctx context.Context, status *Status, attempt *hopgatev1.Attempt, arrivals *arrivalReader) {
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
			status.BlockedBy, status.Reason = BlockedByUnreachable, fmt.Sprintf("ledger %s, the next on the path, does not answer", link.To)
			return
		}
		if !arrival.Accepted {
			status.BlockedBy, status.Reason = explainHop(profile, arrival.Blocked, sentAt, arrival.readAt)
			return
		}
		if arrival.Height == 0 {
			status.BlockedBy = BlockedByRetry
			status.Reason = fmt.Sprintf("%s has accepted later batches and has no record of this one: %s dropped the attempt, or it passed too long ago to trace", link.To, link.From)
			return
		}
		height, sentAt = arrival.Height, convertTime(arrival.Time)
		status.At = link.To
		status.Hops[index].Passed = true
		status.Hops[index].Time = sentAt
	}
	status.BlockedBy = BlockedByRetry
	status.Reason = fmt.Sprintf("the attempt's batch reached %s without an outcome: the attempt was dropped or refused (see `hopgate refusals`), and the source will retry", status.At)
}

// explainHop says why the receiver has not accepted, as of now, what the sender's block at sentAt put on a link.
func explainHop(profile *registry.Profile, blocked string, sentAt, now time.Time) (Blocker, string) {
	link := profile.From.Name + "->" + profile.To.Name
	if blocked != "" {
		return BlockedByLink, fmt.Sprintf("link %s accepts nothing: %s", link, blocked)
	}
	windowEnd := sentAt.Add((profile.From.FinalityDelay + profile.Link.ChallengeWindow).Std())
	finalAt := windowEnd.Add(profile.To.FinalityDelay.Std())
	switch {
	case profile.Link.ChallengeWindow > 0 && now.Before(windowEnd):
		return BlockedByChallengeWindow, fmt.Sprintf("waits for the challenge window of link %s, which ends at about %s", link, windowEnd.UTC().Format(time.RFC3339))
	case now.Before(finalAt.Add(relayTolerance)):
		return BlockedByFinality, fmt.Sprintf("waits for the relay over %s and the finality of %s (%v)", link, profile.To.Name, profile.To.FinalityDelay.Std())
	}
	return BlockedByRelay, fmt.Sprintf("the relay over %s is late since %s; `hopgate health` shows the link", link, finalAt.UTC().Format(time.RFC3339))
}
