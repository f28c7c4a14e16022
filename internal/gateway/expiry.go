package gateway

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
func (r *retrier) sweepExpired(stream *outStream, group *routeGroup) {
	now, expiry := r.head.Time, &group.Expiry
	sequences := group.Unsettled.list(expiry.Next, maxSweepLength)
	isComplete := len(sequences) < maxSweepLength
	for _, sequence := range sequences {
		if r.work.isSpent() {
			return
		}
		message := r.streams.loadMessage(stream, sequence)
		if bound := message.first.Time.Add(expiry.MinTimeout); bound >= now {
			expiry.Earliest = min(expiry.Earliest, bound)
			isComplete = true
			break
		}
		deadline := message.decodeHeader().Deadline
		switch {
		case deadline >= now:
			expiry.Earliest = min(expiry.Earliest, deadline)
		case !r.retryBudget.hasRetryTokens(group.Owner):
			return
		default:
			settlement := r.groups.openSettlementGroup(stream, group)
			r.retryFromBudget(stream, group, message, r.startAttempt(stream, settlement.Route.Path))
			r.addToGroup(stream, settlement, message, deadline)
			group.remove(sequence)
			if group.Unsettled.IsEmpty() {
				return
			}
		}
		expiry.Next = sequence + 1
	}
	if isComplete {
		expiry.At = r.scheduleAt(min(expiry.Earliest, now.Add(expiry.MinTimeout)) + 1)
		expiry.Next = 0
		expiry.Earliest = ir.Never
	}
}
