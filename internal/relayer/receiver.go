package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

// moveInterval is the time between two submissions of the moves of the sequencer to one leader.
const moveInterval = 5 * time.Second

// pollOffset is the time from the listing of the outboxes to the poll that finds out whether their batches are late.
const pollOffset = agent.LateThreshold + 40*time.Millisecond

// receiver polls one ledger's progress on all links into it, with one request at a time.
type receiver struct {
	host      *agent.Host
	ledger    *agent.Ledger
	links     []*link
	isPolling bool
	tickCount int
	// hasPolledEarly is set from pollEarly until the next tick.
	hasPolledEarly bool
	// submittedRevision is the last revision that was sent to the current leader, at the monotonic time submittedAt.
	submittedRevision uint64
	submittedAt       time.Duration
	// moveDueAt is the monotonic time of the next submission of the moves of the sequencer.
	moveDueAt     time.Duration
	pollDurations agent.RecentDurations
}

// poll is what a link had done when its progress was requested. The leader handles requests in
// order, so its answer accounts for every batch below sentEnd.
type poll struct {
	link                        *link
	round, sentEnd, highestSent uint64
	// sentAt is a monotonic time.
	sentAt time.Duration
}

func (r *relayer) getReceiver(id ir.LedgerID) *receiver {
	found := r.receivers[id]
	if found == nil {
		found = &receiver{host: r.host, ledger: r.host.Connect(id)}
		r.receivers[id] = found
		found.ledger.WatchLeader(found.handleNewLeader)
		found.ledger.WatchLeader(func() {
			for _, served := range r.senders {
				served.witnessFeed.resubmit(found.ledger)
			}
		})
		r.host.Repeat(tickInterval, func() { r.host.Env.After(pollOffset, found.handleTick) })
	}
	return found
}

// submitRevisions precedes a batch with the revisions that the ledger may lack. The leader ends a block after a
// revision, so the batch is decided under a registry that is as new as the relayer's.
func (r *receiver) submitRevisions() {
	revisions, now := r.host.Registry().Revisions(), r.host.Env.Elapsed()
	first := r.ledger.Revision
	if now < r.submittedAt+tickInterval {
		first = max(first, r.submittedRevision)
	}
	for ; first < uint64(len(revisions)); first++ {
		r.ledger.Submit(&ir.RevisionTransaction{Revision: revisions[first]}, nil)
		r.submittedRevision, r.submittedAt = first+1, now
	}
}

// submitMoves stops the ledger if it has a revision that a move of the sequencer has omitted. Its revision number does
// not show that.
func (r *receiver) submitMoves() {
	now := r.host.Env.Elapsed()
	if now < r.moveDueAt {
		return
	}
	for _, move := range r.host.Registry().ListMoves(r.ledger.Revision + 1) {
		r.ledger.Submit(&ir.RevisionTransaction{Revision: move}, nil)
		r.moveDueAt = now + moveInterval
	}
}

func (r *receiver) handleNewLeader() {
	r.submittedRevision, r.moveDueAt = 0, 0
	for _, served := range r.links {
		served.isLatenessExpected = true // No relayer could deliver without a leader.
		served.isPollDue = served.isPollDue || served.final+1 < served.next
	}
	r.pollLinks()
}

func (r *receiver) handleTick() {
	r.tickCount++
	r.submitMoves()
	for _, served := range r.links {
		served.isReadDelayed = false
	}
	if r.hasPolledEarly {
		r.hasPolledEarly = false
		for _, served := range r.links {
			served.isPollDue = served.isPollDue || served.isWatched() && served.base < served.next
		}
		r.pollLinks()
	} else {
		r.pollUnconfirmed()
	}
}

// pollEarly makes the poll of the next tick now. After a submission, the poll shares its socket write and the
// leader's wake-up. A watched link needs its poll at the tick.
func (r *receiver) pollEarly() {
	if !r.hasPolledEarly && !slices.ContainsFunc(r.links, func(l *link) bool { return l.isWatched() && l.needsPolling() }) {
		r.hasPolledEarly = true
		r.pollUnconfirmed()
	}
}

func (r *receiver) pollUnconfirmed() {
	for _, served := range r.links {
		served.isPollDue = served.isPollDue || served.needsPolling()
	}
	r.pollLinks()
}

// pollLinks requests the progress of the links for which a poll is due.
func (r *receiver) pollLinks() {
	if r.isPolling {
		return
	}
	sentAt := r.host.Env.Elapsed()
	var polls []poll
	var ids []ir.LinkID
	for _, served := range r.links {
		if served.isPollDue && served.isServed() && len(ids) < linkquery.MaxItemCount {
			served.isPollDue = false
			polls = append(polls, poll{
				link: served, round: served.round, sentEnd: served.base + uint64(served.sentCount), highestSent: served.highestSent, sentAt: sentAt,
			})
			ids = append(ids, served.id)
		}
	}
	if len(ids) == 0 {
		return
	}
	r.isPolling = true
	r.ledger.GetInbound(ids, func(inbound []linkquery.Inbound, err *ir.Error) {
		r.pollDurations.AddSample(r.host.Env.Elapsed() - sentAt)
		for index, progress := range inbound {
			polls[index].link.handleProgress(progress, polls[index])
		}
		r.isPolling = false
		if err == nil {
			r.pollLinks()
		}
	})
}
