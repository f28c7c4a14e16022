package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// releaseQuantum is the number of messages that a group releases in its turn.
	releaseQuantum = 8
	// maxReleases bounds sendQueue.Releases.
	maxReleases = 32
)

// sendQueue is the saved messages of a group that wait for the limiter before their first attempt.
// The zero value is empty.
type sendQueue struct {
	// The group's unsettled sequences from First on are queued, unless First is 0.
	First uint64 `json:",omitempty"`
	// ReleaseAt is the earliest time for the next release. Wait is how long the last released message waited.
	ReleaseAt ir.Time     `json:",omitempty"`
	Wait      ir.Duration `json:",omitempty"`
	// Turn is the result of takeTurn at the last release, or at the start of the queue.
	Turn uint64 `json:",omitempty"`
	// Releases has the first attempts of the unsettled messages that were queued, in increasing order.
	Releases []release `json:",omitempty"`
}

// release is the first attempt of the sequences from First to Last. If several blocks made it, the height
// and the time are those of the last, so a timeout never starts early.
type release struct {
	First, Last uint64
	Attempt     inspect.AttemptStatus
}

func (q *sendQueue) isQueued(sequence uint64) bool { return q.First > 0 && sequence >= q.First }

// getFirstAttempt returns the first attempt of message. Its Number is 0 while the message is queued.
func (q *sendQueue) getFirstAttempt(message *savedMessage) inspect.AttemptStatus {
	attempt := message.first
	if q.isQueued(message.sequence) {
		attempt.Number = 0
	}
	for index := range q.Releases {
		if r := &q.Releases[index]; r.First <= message.sequence && message.sequence <= r.Last {
			return r.Attempt
		}
	}
	return attempt
}

// recordRelease notes the first attempt of sequence, and forgets those of the sequences below oldest.
func (q *sendQueue) recordRelease(sequence uint64, attempt inspect.AttemptStatus, oldest uint64) {
	if last := len(q.Releases) - 1; last >= 0 && q.Releases[last].Attempt == attempt {
		q.Releases[last].Last = sequence
		return
	}
	q.Releases = slices.DeleteFunc(q.Releases, func(r release) bool { return r.Last < oldest })
	if len(q.Releases) == maxReleases { // merge the two that span the least time; the oldest keeps its own
		getSpan := func(index int) ir.Time {
			return q.Releases[index+1].Attempt.Time - q.Releases[index-1].Attempt.Time
		}
		merged := 1
		for index := 2; index < maxReleases-1; index++ {
			if getSpan(index) < getSpan(merged) {
				merged = index
			}
		}
		q.Releases[merged+1].First = q.Releases[merged].First
		q.Releases = slices.Delete(q.Releases, merged, merged+1)
	}
	q.Releases = append(q.Releases, release{First: sequence, Last: sequence, Attempt: attempt})
}

// getReleaseTime returns when the group can next release a message, or ir.Never.
func (group *routeGroup) getReleaseTime() ir.Time {
	if group.Queue.First == 0 || group.NoPath != nil {
		return ir.Never
	}
	return group.Queue.ReleaseAt
}

// getReleaseWake is getReleaseTime for GetNextWake. A queue that waits for the limiter counts as leftover
// work, because a timer would cause only one block per finality delay.
func (group *routeGroup) getReleaseWake(now ir.Time) ir.Time {
	if releaseAt := group.getReleaseTime(); releaseAt > now+1 {
		return releaseAt
	}
	return now
}

// getLastReleased returns a sequence that divides the attempted messages of a group that is not empty
// from the queued ones.
func (group *routeGroup) getLastReleased() uint64 {
	if group.Queue.First > 0 {
		return group.Queue.First - 1
	}
	return group.Unsettled.Maximum()
}

func (group *routeGroup) countQueued() uint64 {
	if group.Queue.First == 0 {
		return 0
	}
	return group.Unsettled.GetCardinality() - group.Unsettled.Rank(group.Queue.First-1)
}

// selectPath returns the path of a first attempt. An alternate path that is too slow for remaining cannot help.
func (group *routeGroup) selectPath(remaining ir.Duration) ir.Path {
	if remaining < group.Route.Floor {
		return group.Preferred.Path
	}
	return group.Route.Path
}

// queueMessage reports whether a new message of group must wait. If not, it counts against the limiter.
func (r *retrier) queueMessage(group *routeGroup, message *savedMessage) (isQueued bool) {
	limiter, path := &r.state.Limiter, message.first.Path
	if group.Queue.First > 0 || r.hasRulesV1() || !limiter.IsLimiting(r.registry) {
		return group.Queue.First > 0
	}
	if wait, _ := limiter.GetWait(r.registry, group.Owner, path); wait > congestion.ReleaseBurst {
		group.Queue.First, group.Queue.ReleaseAt, group.Queue.Turn = message.sequence, r.head.Time+1, r.takeTurn()
		return true
	}
	limiter.AddLoad(r.registry, group.Owner, path, congestion.GetLoad(len(message.payload)), r.head.Time)
	return false
}

// takeTurn returns a sendQueue.Turn that follows all others.
func (r *retrier) takeTurn() uint64 {
	r.state.LastTurn++
	return r.state.LastTurn
}

// releaseQueued makes the first attempts that the limiter allows. The groups take turns, starting with the one
// that has waited longest for its turn, so those of one owner share its rate equally.
func (r *retrier) releaseQueued(due []dueGroup) {
	defer r.work.setClass(r.work.setClass(workRelease))
	slices.SortFunc(due, func(a, b dueGroup) int { return cmp.Compare(a.group.Queue.Turn, b.group.Queue.Turn) })
	for len(due) > 0 && !r.work.isSpent() {
		for _, next := range due {
			for count := 0; count < releaseQuantum && next.group.getReleaseTime() <= r.head.Time; count++ {
				if r.work.isSpent() {
					return
				}
				r.releaseNext(next.stream, next.group)
			}
		}
		due = slices.DeleteFunc(due, func(d dueGroup) bool { return d.group.getReleaseTime() > r.head.Time })
	}
}

// releaseNext makes the first attempt of the group's oldest queued message, or else moves its release time.
func (r *retrier) releaseNext(stream *outStream, group *routeGroup) {
	queue, limiter, now := &group.Queue, &r.state.Limiter, r.head.Time
	sequences := group.Unsettled.list(queue.First, 2)
	if len(sequences) == 0 {
		*queue = sendQueue{Releases: queue.Releases}
		return
	}
	if wait, _ := limiter.GetWait(r.registry, group.Owner, group.Route.Path); wait > congestion.ReleaseBurst {
		queue.ReleaseAt = now + 1
		return
	}
	message := r.streams.loadMessage(stream, sequences[0])
	path := group.selectPath(message.decodeHeader().Deadline.Sub(now))
	attempt := inspect.AttemptStatus{Number: 1, Kind: ir.KindDeliver, Path: path, Height: r.head.Height, Time: now}
	if !stream.Requested.Contains(message.sequence) { // a client's cancel or retry has made the first attempt
		// The oldest message counts as lost if the outbox is full, because only its timeout can change the path.
		if r.repeatMessage(stream, group, message, attempt) != nil && message.sequence > group.Unsettled.Minimum() {
			queue.ReleaseAt = r.scheduleAt(now + 1)
			return
		}
	}
	limiter.AddLoad(r.registry, group.Owner, group.Route.Path, congestion.GetLoad(len(message.payload)), now)
	queue.recordRelease(message.sequence, attempt, group.Unsettled.Minimum())
	wait := now.Sub(message.first.Time)
	if wait/ir.Second > queue.Wait/ir.Second && len(sequences) > 1 {
		r.avoidRateLimit(stream, group, wait)
	}
	if queue.First, queue.Wait, queue.Turn = message.sequence+1, wait, r.takeTurn(); len(sequences) == 1 {
		*queue = sendQueue{Releases: queue.Releases}
	}
	if group.CheckAt == ir.Never {
		group.CheckAt = r.scheduleAt(now.Add(r.getRoundTrip(stream, path)))
	}
}

// acquireResend reports whether the limits on path leave room for a resend, and counts it. Resends get only
// what first attempts leave.
func (r *retrier) acquireResend(owner string, path ir.Path, message *savedMessage) bool {
	limiter := &r.state.Limiter
	if r.hasRulesV1() || !limiter.IsLimiting(r.registry) {
		return true
	}
	if wait, _ := limiter.GetWait(r.registry, owner, path); wait > congestion.ReleaseBurst/2 {
		return false
	}
	limiter.AddLoad(r.registry, owner, path, congestion.GetLoad(len(message.payload)), r.head.Time)
	return true
}
