package routegroup

import "github.com/fallowmere/hopgate/ir"

// maxSweepLength bounds the messages of one group that one block examines for expiry.
const maxSweepLength = 1024

// expiryState finds a group's messages that are past their deadline without an index by deadline.
// A group's timeouts differ by less than a factor of two, so a sweep from the oldest message ends early.
type expiryState struct {
	// At is no later than the first deadline's timer, or ir.Never.
	At ir.Time
	// MinTimeout is the shortest timeout since the group was last empty.
	MinTimeout ir.Duration
	// A sweep that spans blocks resumes at sequence Next. Earliest is the first deadline that it passed over.
	Next     uint64
	Earliest ir.Time
}

func newExpiryState() expiryState {
	return expiryState{At: ir.Never, MinTimeout: ir.MaxTimeout, Earliest: ir.Never}
}

// sweepExpired moves expired messages to the settlement group, with an expire attempt each. The
// destination answers with the outcome that it has, or decides that they expired.
func (s *Scheduler) sweepExpired(stream *GroupedStream, group *Group) {
	now, expiry := s.block.Time, &group.Expiry
	sequences := group.Unsettled.List(expiry.Next, maxSweepLength)
	isComplete := len(sequences) < maxSweepLength
	for _, sequence := range sequences {
		if s.block.Work.IsSpent() {
			return
		}
		message := stream.LoadMessage(sequence)
		if bound := message.First.Time.Add(expiry.MinTimeout); bound >= now {
			expiry.Earliest = min(expiry.Earliest, bound)
			isComplete = true
			break
		}
		deadline := message.DecodeHeader().Deadline
		switch {
		case deadline >= now:
			expiry.Earliest = min(expiry.Earliest, deadline)
		case !s.hasStreamRetryTokens(stream, group.Owner):
			return
		default:
			settlement := s.openSettlementGroup(stream, group)
			s.retryFromBudget(stream, group, message, stream.StartAttempt(settlement.Route.Path))
			s.AddToGroup(stream, settlement, message, deadline)
			if s.block.HasRulesV3() {
				group.Failover.ExpiryDueAt = now.Add(s.GetRoundTrip(stream, settlement.Route.Path) + maxCongestionDelay)
			}
			group.Remove(sequence)
			if group.Unsettled.IsEmpty() {
				return
			}
		}
		expiry.Next = sequence + 1
	}
	if isComplete {
		expiry.At = s.block.ScheduleAt(min(expiry.Earliest, now.Add(expiry.MinTimeout)) + 1)
		expiry.Next = 0
		expiry.Earliest = ir.Never
	}
}
