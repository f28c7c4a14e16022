package gateway

import (
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// An attempt is overdue this long after its acknowledgement was expected. The slack covers a
	// leader change or a relayer failover, neither of which should cause a retry.
	overdueSlack, overdueSlackPerHop ir.Duration = 2000, 250
	maxBackoff                                   = 30 * ir.Second
	// maxCongestionDelay is how much longer a path may take while it still settles messages in order.
	// Resending what a congested path has only delayed would add to the congestion.
	maxCongestionDelay = 8 * ir.Second

	// The first probe after a failure has maxProbeSize messages, and a later one has one per probeMessageTime
	// of its round trip. Ordered messages in several route groups would otherwise need a long round trip each.
	maxProbeSize     = 64
	probeMessageTime = 15 * ir.Second

	// maxPartialResends bounds the round trips for which a hub can keep a group by passing a part of each resend.
	maxPartialResends = 3

	// maxRetriesPerBlock bounds one group's share of a block.
	maxRetriesPerBlock = 512
)

// retrier decides when and over which path a saved message makes each attempt. Every unsettled message with
// a path has a timer or a release time in its group, so none is forgotten. It never decides an outcome.
type retrier struct {
	*blockContext
	state       *retrierState
	streams     *streamTable
	groups      *groupTable
	retryBudget *retryBudget
	outboxes    packetSink
}

type retrierState struct {
	// Limiter decides when a saved message makes its first attempt.
	Limiter congestion.Limiter `json:",omitzero"`
	// LastTurn is the highest sendQueue.Turn.
	LastTurn uint64 `json:",omitempty"`
}

// retryState is a group's recovery from overdue messages. The group probes a path with its oldest
// messages, with backoff. Once the probe is acknowledged it resends the rest at a bounded rate.
// A probe can overtake a backlog, so it is routeGroup.Extension that keeps a backlog from being resent.
type retryState struct {
	// Probe is in flight, Resend is in progress, and Resent is the last completed resend.
	Probe, Resend, Resent *retryPass
	// FailureCount counts the timeouts since OverdueSince.
	FailureCount int
	OverdueSince ir.Time
	// PartialResendCount counts those of them after which the group kept its path because a resend had partly arrived.
	PartialResendCount int `json:",omitempty"`
	// Fallback passed a probe, but not the whole resend. The group returns to it if one probe of another path fails.
	Fallback routing.Route `json:",omitzero"`
	// HighestAcknowledged is the highest sequence acknowledged over the group's current path,
	// and AcknowledgedAt the time of the last such acknowledgement.
	HighestAcknowledged uint64
	AcknowledgedAt      ir.Time
}

// retryPass is one attempt of a range of a group's messages.
type retryPass struct {
	Attempt inspect.AttemptStatus
	// Next is the first sequence that has not made the attempt. Through is the last to be resent.
	Next, Through uint64
}

// getRoundTrip returns the block time from an attempt over path until it is overdue.
func (r *retrier) getRoundTrip(stream *outStream, path ir.Path) ir.Duration {
	floor := routing.GetFloor(r.registry, path)
	ends := r.ledger.FinalityDelay + r.registry.GetLedger(stream.Stream.Destination).FinalityDelay
	slack := overdueSlack + overdueSlackPerHop*ir.Duration(path.Len()) + floor/20
	return 2*floor - ends + acknowledgementInterval + slack
}

// getBackoff returns the extra wait for an attempt over path. It grows with that path's own failures,
// so a group searches its untried paths without delay.
func (group *routeGroup) getBackoff(path ir.Path) ir.Duration {
	failureCount := group.Retry.FailureCount
	if !group.IsSettlement && !group.isDeferred() {
		failureCount = min(failureCount, group.Failover.getFailureCount(path))
	}
	if failureCount <= 2 {
		return 0
	}
	return min(ir.Second<<min(failureCount-3, 16), maxBackoff)
}

// getLastAttempt returns the last attempt that the group's schedule made of message. For a completed
// resend, the height and time are those of its end.
func (group *routeGroup) getLastAttempt(message *savedMessage) inspect.AttemptStatus {
	for _, pass := range []*retryPass{group.Retry.Resend, group.Retry.Probe, group.Retry.Resent} {
		if pass != nil && message.sequence < pass.Next {
			return pass.Attempt
		}
	}
	if group.IsSettlement { // the first expire attempt follows the deadline
		return inspect.AttemptStatus{
			Number: message.first.Number + 1, Path: group.Route.Path, Time: message.decodeHeader().Deadline,
		}
	}
	return group.Queue.getFirstAttempt(message)
}

func (r *retrier) getDueTime(stream *outStream, group *routeGroup, attempt inspect.AttemptStatus) ir.Time {
	return attempt.Time.Add(r.getRoundTrip(stream, attempt.Path) + group.getBackoff(attempt.Path))
}

// checkGroup continues a resend, or probes if the group's oldest message is overdue.
func (r *retrier) checkGroup(stream *outStream, group *routeGroup) {
	retry, now := &group.Retry, r.head.Time
	if retry.Resend != nil {
		r.continueResend(stream, group)
		return
	}
	if group.Queue.isQueued(group.Unsettled.Minimum()) {
		group.Retry, group.CheckAt = retryState{}, ir.Never // releaseNext restarts the timer
		return
	}
	oldest := r.streams.loadMessage(stream, group.Unsettled.Minimum())
	attempt := group.getLastAttempt(oldest)
	if retry.Probe != nil && oldest.sequence > retry.Probe.Through ||
		retry.Probe == nil && attempt.Number == 1 && r.getDueTime(stream, group, attempt) > now {
		// Everything overdue has settled.
		*retry = retryState{HighestAcknowledged: retry.HighestAcknowledged, AcknowledgedAt: retry.AcknowledgedAt}
	}
	if retry.Probe != nil {
		attempt = retry.Probe.Attempt
	}
	due := r.getDueTime(stream, group, attempt)
	if retry.FailureCount == 0 && retry.HighestAcknowledged < oldest.sequence {
		nextDue := retry.AcknowledgedAt.Add(r.getAcknowledgementInterval(attempt.Path) + overdueSlack)
		due = max(due, min(nextDue, due.Add(maxCongestionDelay)))
	}
	if extension := group.Extension.GetDuration(oldest.sequence); due.Add(extension) > now {
		// The extension ends as soon as its messages have settled, and later ones must not wait for it.
		group.CheckAt = r.scheduleAt(min(due.Add(extension), max(due, now.Add(overdueSlack))))
		return
	}
	group.Extension.RecordTimeout(oldest.sequence, now)
	retry.FailureCount++
	if retry.OverdueSince == 0 {
		retry.OverdueSince = now
	}
	if group.NoPath != nil {
		retry.Probe, group.CheckAt = nil, ir.Never // refreshRoute restarts the timer
		return
	}
	// If a later message came through, the path works and the oldest was lost on the way.
	isLoss := retry.FailureCount == 1 && retry.HighestAcknowledged > oldest.sequence
	// So it does if a part of the last resend came through, as at a hub whose outbox is full.
	isResend := retry.Probe == nil && attempt.Number > 1 && !r.hasRulesV1()
	if isResend && retry.AcknowledgedAt > attempt.Time && retry.PartialResendCount < maxPartialResends {
		isLoss = true
		retry.PartialResendCount++
	}
	isAnswered := group.isDeferred() && retry.Probe == nil
	if !isLoss && !isAnswered && !group.IsSettlement {
		previous := group.Route
		r.avoidPath(stream, group, attempt.Path, oldest)
		if retry.Fallback = (routing.Route{}); isResend && previous.Path == attempt.Path && group.Route != previous {
			retry.Fallback = previous
		}
	}
	r.startProbe(stream, group)
}

func (r *retrier) startProbe(stream *outStream, group *routeGroup) {
	probe := &retryPass{Attempt: r.startAttempt(stream, group.Route.Path), Through: group.getLastReleased()}
	size := maxProbeSize
	if group.Retry.FailureCount != 1 {
		size = int(min(max(r.getRoundTrip(stream, group.Route.Path)/probeMessageTime, 1), maxProbeSize))
	}
	for index, sequence := range group.Unsettled.list(0, size) {
		if sequence > probe.Through || index > 0 && !r.retryBudget.canRetry(group.Owner) {
			break
		}
		r.retryFromBudget(stream, group, r.streams.loadMessage(stream, sequence), probe.Attempt)
		probe.Next = sequence + 1
	}
	group.Retry.Probe, group.CheckAt = probe, r.scheduleAt(r.getDueTime(stream, group, probe.Attempt))
}

// confirmPath handles an acknowledgement of attempts up to number that took path.
func (r *retrier) confirmPath(stream *outStream, group *routeGroup, path ir.Path, number uint64) {
	r.confirmPreferredPath(stream, group, path, number)
	if probe := group.Retry.Probe; probe != nil && probe.Attempt.Path == path && number >= probe.Attempt.Number {
		if group.skipsResend() {
			group.Retry.Probe, group.Retry.Resent = nil, probe
		} else {
			r.startResend(stream, group, path, probe.Through)
		}
	}
}

// startResend replaces any probe or resend with a resend over path of the messages up to sequence through.
func (r *retrier) startResend(stream *outStream, group *routeGroup, path ir.Path, through uint64) {
	group.Retry.Probe, group.CheckAt = nil, r.head.Time
	group.Retry.Resend = &retryPass{Attempt: r.startAttempt(stream, path), Through: through}
}

func (r *retrier) continueResend(stream *outStream, group *routeGroup) {
	resend := group.Retry.Resend
	sequences := group.Unsettled.list(resend.Next, maxRetriesPerBlock)
	isComplete := len(sequences) < maxRetriesPerBlock
	for index, sequence := range sequences {
		if sequence > resend.Through || !r.retryBudget.canRetry(group.Owner) {
			isComplete = sequence > resend.Through
			break
		}
		message := r.streams.loadMessage(stream, sequence)
		if !r.acquireResend(group.Owner, resend.Attempt.Path, message) && index > 0 { // no hint stops a resend
			isComplete = false
			break
		}
		r.retryFromBudget(stream, group, message, resend.Attempt)
		resend.Next = sequence + 1
	}
	resend.Attempt.Height, resend.Attempt.Time, group.CheckAt = r.head.Height, r.head.Time, r.head.Time
	if isComplete {
		group.Retry.Resend, group.Retry.Resent = nil, resend
		r.checkGroup(stream, group)
	}
}

// retryFromBudget makes an attempt. One that does not fit in the outbox counts as lost.
func (r *retrier) retryFromBudget(
	stream *outStream, group *routeGroup, message *savedMessage, attempt inspect.AttemptStatus,
) {
	r.retryBudget.takeRetryTokens(group.Owner, message)
	_ = r.repeatMessage(stream, group, message, attempt)
}
