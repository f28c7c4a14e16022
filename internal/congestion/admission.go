package congestion

import (
	"maps"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// MaxWait is the wait in its own queue from which a client is refused. It may retry when half of that is
	// left, so its queue does not run empty.
	MaxWait ir.Duration = 400

	// A ledger that lies about its load cannot be told from one that is overloaded, so after each
	// avoidanceInterval of refusals the source looks for another path. The extra floor that it accepts grows
	// as for a dead path if the rate is starvationRate or less. Otherwise it grows by the inverse of the rate up to
	// smallExtraFloor, and then by its inverse square, so an overloaded hub does not push traffic onto slow paths.
	avoidanceInterval, smallExtraFloor ir.Duration = 5 * ir.Second, 750
	starvationRate                                 = 25.0
)

// Admission predicts the queues that the admitted sends will have once their blocks are applied. The
// applied state cannot serve for that, because it is a finality delay old.
type Admission struct {
	limiter  Limiter
	refusals map[Bottleneck]*refusalSeries
	// releaseEnd is when the last admitted message is expected to leave its queue.
	releaseEnd ir.Time
}

// refusalSeries is a bottleneck's refusals without a gap of avoidanceInterval after the time to retry.
type refusalSeries struct {
	retryAt, avoidAt ir.Time
	// linearFloor and squareFloor are the two sums of which the extra floor is made.
	linearFloor, squareFloor float64
}

// PathLoad is the sends of a transaction that will take one path.
type PathLoad struct {
	Path ir.Path
	Load
}

// IsLimiting reports whether any send can be refused.
func (a *Admission) IsLimiting(current *registry.Registry) bool { return a.limiter.IsLimiting(current) }

func (a *Admission) advanceQueues(current *registry.Registry, now ir.Time) {
	a.limiter.isPrediction = true
	a.limiter.Advance(current, now)
}

// CorrectQueues cuts each queue of client that has got no load since appliedAt to the result of getMaxBacklog, which
// reads the applied state. The prediction misses sends that are refused, expire or take another path.
func (a *Admission) CorrectQueues(
	current *registry.Registry, client string, appliedAt, now ir.Time, getMaxBacklog func(string, Bottleneck) int64,
) {
	a.advanceQueues(current, now)
	for _, q := range a.limiter.Queues {
		if backlog := q.Backlogs[client]; backlog > 0 && q.addedAt[client] < appliedAt {
			q.Backlogs[client] = min(backlog, getMaxBacklog(client, q.Bottleneck))
		}
	}
}

// CheckSends refuses a transaction of client if its earlier sends will wait more than MaxWait on one of the paths.
func (a *Admission) CheckSends(current *registry.Registry, client string, loads []PathLoad, now ir.Time) *ir.Error {
	wait, bottleneck := a.getWait(current, client, loads, now)
	if wait <= MaxWait {
		return nil
	}
	if a.refusals == nil {
		a.refusals = map[Bottleneck]*refusalSeries{}
	}
	if a.refusals[bottleneck] == nil {
		a.refusals[bottleneck] = &refusalSeries{avoidAt: now.Add(avoidanceInterval)}
	}
	retryAfter := min(wait-MaxWait/2, ir.QueuedRetryAfter)
	a.refusals[bottleneck].retryAt = now.Add(retryAfter)
	return NewRefusal(current, client, bottleneck, wait, retryAfter)
}

// NewRefusal returns the error for a client whose messages wait at their source.
func NewRefusal(current *registry.Registry, client string, at Bottleneck, wait, retryAfter ir.Duration) *ir.Error {
	err := ir.Errorf(ir.CodeOverloaded, "%s, and the messages of client %q wait %d ms for it; retry in %d ms",
		at.Describe(current), client, wait, retryAfter)
	err.RetryAfter = retryAfter
	return err
}

func (a *Admission) getWait(
	current *registry.Registry, client string, loads []PathLoad, now ir.Time,
) (longest ir.Duration, at Bottleneck) {
	a.advanceQueues(current, now)
	for _, load := range loads {
		if wait, bottleneck := a.limiter.GetWait(current, client, load.Path); wait > longest {
			longest, at = wait, bottleneck
		}
	}
	return longest, at
}

// AddSends counts an admitted transaction that passed CheckSends at now.
func (a *Admission) AddSends(current *registry.Registry, client string, loads []PathLoad, now ir.Time) {
	for _, load := range loads {
		a.limiter.AddLoad(current, client, load.Path, load.Load, now)
	}
	if wait, _ := a.getWait(current, client, loads, now); wait > ReleaseBurst {
		a.releaseEnd = max(a.releaseEnd, now.Add(min(wait, maxReach)))
	}
}

// GetReleaseEnd returns the time until which the leader must make blocks, so that queued messages are
// released before the block that saved them is applied.
func (a *Admission) GetReleaseEnd() ir.Time { return a.releaseEnd }

// setHints replaces the hints, and sets the ExtraFloor of those that have caused refusals for long.
func (a *Admission) setHints(hints Hints, now ir.Time) {
	maps.DeleteFunc(a.refusals, func(_ Bottleneck,
		s *refusalSeries) bool {
		return now.Sub(s.retryAt) > avoidanceInterval
	})
	for index := range hints {
		hint := &hints[index]
		series := a.refusals[Bottleneck{Ledger: hint.Ledger, Link: hint.Link}]
		if series == nil || now < series.avoidAt || hint.Rate == 0 {
			continue
		}
		severity := min(starvationRate/float64(hint.Rate), 1)
		series.linearFloor = min(series.linearFloor+severity*float64(avoidanceInterval), float64(smallExtraFloor))
		series.squareFloor += severity * severity * float64(avoidanceInterval)
		series.avoidAt = now.Add(avoidanceInterval)
		hint.ExtraFloor = min(ir.Duration(max(series.linearFloor, series.squareFloor, 1)), ir.MaxHintDelay)
	}
	a.limiter.SetHints(hints, now)
}
