package congestion

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// HintLifetime is how long hints apply unless they are repeated. A ledger that is down thus limits nobody.
	HintLifetime = 3 * ir.Second
	// maxReach bounds the floor up to a ledger whose hints apply to a send. Behind a challenge window,
	// today's load says nothing about the load at the message's arrival.
	maxReach = 30 * ir.Second
	// ReleaseBurst is the wait up to which a source puts a message on its link at once.
	ReleaseBurst ir.Duration = 150
)

// Bottleneck is a ledger or a link that limits a source's rate.
type Bottleneck struct {
	// Link is a link into Ledger, or 0 for Ledger as a whole.
	Ledger ir.LedgerID
	Link   ir.LinkID `json:",omitempty"`
	// IsConfigured is set for the link's rate limit in the registry, which counts packets of any size alike.
	IsConfigured bool `json:",omitempty"`
}

// Describe returns a clause that names the bottleneck.
func (b Bottleneck) Describe(current *registry.Registry) string {
	switch {
	case b.Link == 0:
		return "ledger " + current.GetLedgerName(b.Ledger) + " is congested"
	case b.IsConfigured:
		return "link " + current.FormatLink(b.Link) + " is at its rate limit"
	}
	return "link " + current.FormatLink(b.Link) + " is congested"
}

// IsOnPath reports whether the sends over path pass the bottleneck.
func (b Bottleneck) IsOnPath(current *registry.Registry, path ir.Path) bool {
	return slices.ContainsFunc(path.Links(), func(link ir.LinkID) bool {
		profile := current.GetProfile(link)
		return link == b.Link || b.Link == 0 && (profile.From.ID == b.Ledger || profile.To.ID == b.Ledger)
	})
}

func getConfiguredRate(link *registry.Link) int64 { return min(int64(link.RateLimit), ir.MaxHintRate) }

// Hints is a list that is sorted by ledger and link.
type Hints []ir.CongestionHint

func compareHints(a, b ir.CongestionHint) int {
	return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Link, b.Link))
}

// find returns the hint of ledger about link, or the zero value.
func (h Hints) find(ledger ir.LedgerID, link ir.LinkID) ir.CongestionHint {
	key := ir.CongestionHint{Ledger: ledger, Link: link}
	if index, isFound := slices.BinarySearchFunc(h, key, compareHints); isFound {
		return h[index]
	}
	return ir.CongestionHint{}
}

// getRate returns the rate to which the hint of ledger about link limits a source, or 0.
func (h Hints) getRate(ledger ir.LedgerID, link ir.LinkID) int64 {
	if rate := h.find(ledger, link).Rate; rate > 0 {
		return int64(max(rate, MinRate))
	}
	return 0
}

// ListOwn returns a copy of the hints that ledger gave.
func (h Hints) ListOwn(ledger ir.LedgerID) []ir.CongestionHint {
	return slices.DeleteFunc(slices.Clone(h), func(hint ir.CongestionHint) bool { return hint.Ledger != ledger })
}

// GetDelay returns the sum of the delays on path and on the way back, and the longest of them on one link.
func (h Hints) GetDelay(current *registry.Registry, path ir.Path) (total, longest ir.Duration) {
	for _, link := range path.Links() {
		profile := current.GetProfile(link)
		forward, backward := h.find(profile.To.ID, link).Delay, h.find(profile.From.ID, link.Reverse()).Delay
		total += forward + backward + h.find(profile.To.ID, 0).Delay + h.find(profile.From.ID, 0).Delay
		longest = max(longest, forward, backward)
	}
	return total, longest
}

// visitLimits calls visit for each limit that applies to a send over path.
func (h Hints) visitLimits(current *registry.Registry, path ir.Path, visit func(Bottleneck, int64)) {
	visitHint := func(ledger ir.LedgerID, link ir.LinkID) {
		if rate := h.getRate(ledger, link); rate > 0 {
			visit(Bottleneck{Ledger: ledger, Link: link}, rate)
		}
	}
	var reach ir.Duration
	for index, link := range path.Links() {
		profile := current.GetProfile(link)
		if rate := getConfiguredRate(profile.Link); rate > 0 {
			visit(Bottleneck{Ledger: profile.To.ID, Link: link, IsConfigured: true}, rate)
		}
		if reach += profile.From.FinalityDelay + profile.Link.ChallengeWindow; len(h) == 0 {
			continue
		}
		if index == 0 {
			visitHint(profile.From.ID, 0)
		}
		if reach <= maxReach {
			visitHint(profile.To.ID, link)
			visitHint(profile.To.ID, 0)
		}
	}
}

// HasLimit reports whether a hint limits a link of path or its receiver.
func (h Hints) HasLimit(current *registry.Registry, path ir.Path) bool {
	return slices.ContainsFunc(path.Links(), func(link ir.LinkID) bool {
		receiver := current.GetProfile(link).To.ID
		return h.find(receiver, link).Rate+h.find(receiver, 0).Rate > 0
	})
}

// GetExtraFloor returns the highest ExtraFloor of the links and intermediate ledgers of path.
func (h Hints) GetExtraFloor(current *registry.Registry, path ir.Path) (highest ir.Duration) {
	for index, link := range path.Links() {
		profile := current.GetProfile(link)
		if highest = max(highest, h.find(profile.To.ID, link).ExtraFloor); index > 0 {
			highest = max(highest, h.find(profile.From.ID, 0).ExtraFloor)
		}
	}
	return highest
}

// Limiter divides the rate of each bottleneck equally among the owners that need it. It simulates generalized
// processor sharing: each owner has a virtual queue, and the queues that are not empty drain at equal rates.
// An owner below its share therefore never waits for another. The zero value has no hints.
type Limiter struct {
	Hints     Hints           `json:",omitempty"`
	ExpiresAt ir.Time         `json:",omitempty"`
	Queues    []*virtualQueue `json:",omitempty"`

	// isPrediction is set in an Admission.
	isPrediction bool
	// hasLinkLimits caches whether a link of checkedRegistry has a rate limit.
	checkedRegistry *registry.Registry
	hasLinkLimits   bool
}

// IsLimiting reports whether any path has a limit. If not, the other methods have nothing to do.
func (l *Limiter) IsLimiting(current *registry.Registry) bool {
	if l.checkedRegistry != current {
		hasLimit := func(link registry.Link) bool { return link.RateLimit > 0 }
		l.checkedRegistry, l.hasLinkLimits = current, slices.ContainsFunc(current.Records().Links, hasLimit)
	}
	return l.hasLinkLimits || len(l.Hints) > 0
}

// adjustRate returns the rate at which a bottleneck's queues drain. Releases are faster than admissions, so
// an error of the prediction does not accumulate. A configured limit leaves room for acknowledgements.
func (l *Limiter) adjustRate(bottleneck Bottleneck, rate int64) int64 {
	switch {
	case bottleneck.IsConfigured && l.isPrediction:
		return rate - rate/16
	case bottleneck.IsConfigured:
		return rate - rate/64
	case l.isPrediction:
		return rate
	}
	return rate + rate/8
}

// virtualQueue is the owners' queues at one bottleneck. It exists while one of them is not empty.
type virtualQueue struct {
	Bottleneck
	Rate      int64
	DrainedAt ir.Time
	// Backlogs is in thousandths of a cost, so Rate of them drain per millisecond.
	Backlogs map[string]int64
	// BusyCount is the number of owners that the last drain left with a backlog.
	BusyCount int64

	// addedAt has the time of each owner's last load. It is nil unless the queue is a prediction.
	addedAt map[string]ir.Time
}

func (q *virtualQueue) drain(now ir.Time) {
	if now <= q.DrainedAt {
		return
	}
	budget, level := q.Rate*int64(min(now.Sub(q.DrainedAt), ir.Hour)), int64(0)
	backlogs := slices.Sorted(maps.Values(q.Backlogs))
	for index, backlog := range backlogs {
		count := int64(len(backlogs) - index)
		if level = (budget + count - 1) / count; level <= backlog {
			break
		}
		budget -= backlog
	}
	for owner := range q.Backlogs {
		if q.Backlogs[owner] -= level; q.Backlogs[owner] <= 0 {
			delete(q.Backlogs, owner)
			delete(q.addedAt, owner)
		}
	}
	q.DrainedAt, q.BusyCount = now, int64(len(q.Backlogs))
}

// SetHints replaces the hints with a copy of hints.
func (l *Limiter) SetHints(hints []ir.CongestionHint, now ir.Time) {
	l.Hints, l.ExpiresAt = slices.SortedStableFunc(slices.Values(hints), compareHints), now.Add(HintLifetime)
}

// Advance drains the queues up to now, drops expired hints, and gives each queue the rate in force.
func (l *Limiter) Advance(current *registry.Registry, now ir.Time) {
	if now >= l.ExpiresAt {
		l.Hints, l.ExpiresAt = nil, 0
	}
	l.Queues = slices.DeleteFunc(l.Queues, func(q *virtualQueue) bool {
		q.drain(now)
		rate := l.Hints.getRate(q.Ledger, q.Link)
		if q.IsConfigured {
			rate = getConfiguredRate(current.GetProfile(q.Link).Link)
		}
		// Released messages were within the rate of their time, so a cut does not lengthen the wait for them.
		if rate = l.adjustRate(q.Bottleneck, rate); rate < q.Rate && !l.isPrediction {
			for owner, backlog := range q.Backlogs {
				q.Backlogs[owner] = backlog * rate / q.Rate
			}
		}
		q.Rate = rate
		return len(q.Backlogs) == 0 || rate == 0
	})
}

// GetMaxBacklog returns the most that owner has to pass through bottleneck, if queuedCount messages wait for it.
func (l *Limiter) GetMaxBacklog(owner string, bottleneck Bottleneck, queuedCount uint64) int64 {
	backlog := int64(queuedCount) * GetLoad(ir.MaxPayloadSize).getCharge(bottleneck)
	if q := l.findQueue(bottleneck); q != nil {
		backlog += q.Backlogs[owner]
	}
	return backlog
}

func (l *Limiter) findQueue(bottleneck Bottleneck) *virtualQueue {
	for _, q := range l.Queues {
		if q.Bottleneck == bottleneck {
			return q
		}
	}
	return nil
}

// GetWait returns the time in which the queues of owner on path drain, and the bottleneck of the slowest.
func (l *Limiter) GetWait(current *registry.Registry, owner string, path ir.Path) (wait ir.Duration, at Bottleneck) {
	if len(l.Queues) == 0 {
		return 0, at
	}
	l.Hints.visitLimits(current, path, func(bottleneck Bottleneck, rate int64) {
		if q := l.findQueue(bottleneck); q != nil {
			own := ir.Duration(q.Backlogs[owner] * max(q.BusyCount, 1) / l.adjustRate(bottleneck, rate))
			if own > wait {
				wait, at = own, bottleneck
			}
		}
	})
	return wait, at
}

// FindBottleneck returns what a queued message of owner waits for, or else the part of path with the longest delay.
func (l *Limiter) FindBottleneck(
	current *registry.Registry, owner string, path ir.Path, isQueued bool,
) (found Bottleneck, ok bool) {
	if wait, bottleneck := l.GetWait(current, owner, path); isQueued && wait > 0 {
		return bottleneck, true
	}
	var longest ir.Duration
	for _, link := range path.Links() {
		receiver := current.GetProfile(link).To.ID
		for _, hint := range []ir.CongestionHint{l.Hints.find(receiver, link), l.Hints.find(receiver, 0)} {
			if hint.Delay > longest {
				found, longest = Bottleneck{Ledger: hint.Ledger, Link: hint.Link}, hint.Delay
			}
		}
	}
	return found, longest > 0
}

// Load is a number of messages with the sum of their GetCost, both in thousandths.
type Load struct{ Millipackets, Millicost int64 }

// Add adds other to l.
func (l *Load) Add(other Load) {
	l.Millipackets, l.Millicost = l.Millipackets+other.Millipackets, l.Millicost+other.Millicost
}

// getCharge returns what l adds to a backlog at bottleneck.
func (l Load) getCharge(bottleneck Bottleneck) int64 {
	if bottleneck.IsConfigured {
		return l.Millipackets
	}
	return l.Millicost
}

// GetLoad returns the load of one message.
func GetLoad(payloadSize int) Load {
	return Load{Millipackets: 1000, Millicost: 1000 * GetCost(payloadSize)}
}

// AddLoad adds load to the queues of owner on path. now is the time of the last Advance.
func (l *Limiter) AddLoad(current *registry.Registry, owner string, path ir.Path, load Load, now ir.Time) {
	l.Hints.visitLimits(current, path, func(bottleneck Bottleneck, rate int64) {
		q := l.findQueue(bottleneck)
		if q == nil {
			q = &virtualQueue{Bottleneck: bottleneck, DrainedAt: now, Backlogs: map[string]int64{}}
			if l.Queues = append(l.Queues, q); l.isPrediction {
				q.addedAt = map[string]ir.Time{}
			}
		}
		q.Rate = l.adjustRate(bottleneck, rate)
		if q.Backlogs[owner] += load.getCharge(bottleneck); l.isPrediction {
			q.addedAt[owner] = now
		}
	})
}
