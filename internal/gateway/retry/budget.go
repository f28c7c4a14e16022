package retry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// A resend costs one token, plus one per bytesPerToken.
	bytesPerToken = 2048
	// A resend that settles its message earns resendGain times its cost (journal/decisions/overload.md).
	resendGain, maxBalance = 3, 32000
	// All sources of a dead hub resend at the same time, so they divide these rates, in tokens per second. networkBaseRate
	// applies whatever the load, so that no queue and no report of one stops the resends.
	networkBaseRate, networkInitialRate = 3000, 12000
	maxBaseRate, baseBurstSeconds       = 250, 4
	minPacedRate, maxPacedRate          = 32, 1 << 20
	// sendRateInterval is the time over which a source measures its sends.
	sendRateInterval = 8 * ir.Second
	// paceLifetime is how long a pace without resends keeps its rate.
	paceLifetime = 5 * ir.Second
)

// resendBudget is the tokens for resends.
type resendBudget struct {
	// Base divides the result of getBaseRate.
	Base quota.SharedRate `json:",omitzero"`
	// Paces has the links that resends have needed within paceLifetime. PacedAt is when one last paid for a resend.
	Paces   map[ir.LinkID]*linkPace `json:",omitempty"`
	PacedAt ir.Time                 `json:",omitempty"`
	Sends   sendMeter               `json:",omitzero"`
	// Credits has the tokens that new ordered messages have brought, which need no pace.
	Credits balances `json:",omitempty"`
	// Earnings bounds the paced resends over a path that has lost their messages, and may lose them again.
	Earnings balances `json:",omitempty"`
}

// sendMeter measures the cost of a source's new messages.
type sendMeter struct {
	// Cost is that of the messages since StartedAt, and PerSecond that of the interval before.
	StartedAt       ir.Time
	Cost, PerSecond int64
}

func (m *sendMeter) addCost(cost int64, now ir.Time) {
	if elapsed := now.Sub(m.StartedAt); elapsed >= sendRateInterval {
		*m = sendMeter{StartedAt: now, PerSecond: m.Cost * int64(ir.Second) / int64(elapsed)}
	}
	m.Cost += cost
}

// balances has tokens by owner, while that owner's messages wait for a resend.
type balances map[string]int64

func (b *balances) addTokens(owner string, count int64) {
	if *b == nil {
		*b = balances{}
	}
	(*b)[owner] = min(max((*b)[owner]+count, 0), maxBalance)
}

// linkPace is the rate of a ledger's resends over one link, beyond the base rate.
type linkPace struct {
	Rate pacing.Rate
	// Tokens divides Limit, which was computed in the block at Height.
	Tokens quota.SharedRate `json:",omitzero"`
	Limit  quota.RateLimit
	Height uint64
	// DuplicateCost is that of the resends over the link which earlier attempts have made needless since DuplicatesSince.
	// ExcessAt is when that last reached a quarter of the rate, which counts as a queue.
	DuplicateCost             int64   `json:",omitempty"`
	DuplicatesSince, ExcessAt ir.Time `json:",omitempty"`
}

func getResendCost(m *backlog.Message) int64 { return 1 + int64(len(m.Payload)/bytesPerToken) }

func (s *Scheduler) getLedgerCount() int64 { return int64(len(s.block.Registry.Records().Ledgers)) }

func (s *Scheduler) getBaseRate() quota.RateLimit {
	rate := min(max(networkBaseRate/s.getLedgerCount(), minPacedRate), maxBaseRate)
	return quota.RateLimit{PerSecond: rate, Burst: baseBurstSeconds * rate}
}

// getInitialRate returns the rate with which a pace starts at load. A source with more traffic has more of the backlog.
func (s *Scheduler) getInitialRate(load ir.Load) int64 {
	rate := max(networkInitialRate/s.getLedgerCount(), s.state.Budget.Sends.PerSecond/2)
	if load != ir.LoadLow {
		return rate / 2
	}
	return rate
}

// estimateResendTime returns how long count resends like that of message take at maxBaseRate.
func estimateResendTime(message *backlog.Message, count uint64) ir.Duration {
	return ir.Second * ir.Duration(int64(count)*getResendCost(message)/maxBaseRate)
}

// ApplyLoadReport replaces what the source knows of the network's load.
func (s *Scheduler) ApplyLoadReport(report *ir.LoadReport) {
	for _, id := range s.state.Load.LateLedgers {
		if s.state.LateAt == nil {
			s.state.LateAt = map[ir.LedgerID]ir.Time{}
		}
		s.state.LateAt[id] = s.block.Time
	}
	s.state.Load = *report
}

// GetLoadReport returns the last applied report, which the caller must not modify.
func (s *Scheduler) GetLoadReport() *ir.LoadReport { return &s.state.Load }

func (s *Scheduler) getLinkLoad(id ir.LinkID) ir.Load {
	if s.state.Load.HasCommonDelay(int(s.getLedgerCount())) {
		return ir.LoadQueued
	}
	profile := s.block.Registry.GetProfile(id)
	return s.state.Load.GetLinkLoad(id, profile.From.ID, profile.To.ID)
}

func (s *Scheduler) hasQueue(path ir.Path) bool {
	return slices.ContainsFunc(path.Links(), func(id ir.LinkID) bool { return s.getLinkLoad(id) == ir.LoadQueued })
}

// openPace returns the current pace of the link of path at index.
func (s *Scheduler) openPace(path ir.Path, index int) *linkPace {
	id, now := path[index], s.block.Time
	pace := collections.OpenEntry(&s.state.Budget.Paces, id)
	if pace.Height == s.block.Height && pace.Limit.PerSecond > 0 {
		return pace
	}
	load := s.getLinkLoad(id)
	if pace.ExcessAt >= pace.Rate.AdjustedAt && pace.ExcessAt != 0 {
		load = ir.LoadQueued
	}
	profile := s.block.Registry.GetProfile(id)
	maxRate, finalityDelay := cmp.Or(int64(profile.Link.RateLimit), maxPacedRate), profile.To.FinalityDelay
	minRate := min(minPacedRate, maxRate)
	rate := pace.Rate.Adjust(load, now, pacing.Limits{
		Initial: max(min(s.getInitialRate(load), maxRate/2), minRate),
		Min:     minRate, Max: maxRate,
		// A load behind a challenge window shows too late for any feedback.
		FeedbackDelay: pacing.GetFeedbackDelay(routing.SumFinalityDelays(s.block.Registry, ir.NewPath(path[:index+1]...))-finalityDelay,
			finalityDelay),
	})
	burstTime := pacing.AdjustmentInterval + s.block.Ledger.BlockInterval
	pace.Limit, pace.Height = quota.RateLimit{PerSecond: rate, Burst: 1 + rate*int64(burstTime)/int64(ir.Second)}, s.block.Height
	return pace
}

// dropIdlePaces makes the next backlog start at the initial rate.
func (s *Scheduler) dropIdlePaces() {
	// A ledger without transactions reads its timers a finality delay late.
	lifetime := paceLifetime + s.block.Ledger.FinalityDelay + s.block.Ledger.BlockInterval
	maps.DeleteFunc(s.state.Budget.Paces, func(_ ir.LinkID, pace *linkPace) bool {
		return s.block.Time.Sub(pace.Rate.AdjustedAt) > lifetime
	})
}

// needsEarnings reports whether path has lost the messages of f.
func needsEarnings(f *flight, path ir.Path) bool {
	return f.State == stateQueued && f.Attempt.Path == path
}

func (s *Scheduler) hasPacedTokens(owner string, f *flight, path ir.Path) bool {
	hasTokens := !needsEarnings(f, path) || s.state.Budget.Earnings[owner] > 0
	for index := range path.Len() { // Every link's rate follows its load, whichever is the limit.
		pace := s.openPace(path, index)
		hasTokens = hasTokens && pace.Tokens.HasTokens(owner, s.block.Time, pace.Limit)
	}
	return hasTokens
}

// hasTokens reports whether owner may resend a message of f over path.
func (s *Scheduler) hasTokens(owner string, f *flight, path ir.Path) bool {
	budget := &s.state.Budget
	return s.hasPacedTokens(owner, f, path) || budget.Credits[owner] > 0 || budget.Base.HasTokens(owner, s.block.Time, s.getBaseRate())
}

// takeTokens charges owner for the resend of message, which is in f, over path.
func (s *Scheduler) takeTokens(owner string, f *flight, path ir.Path, message *backlog.Message) {
	switch budget, now, cost := &s.state.Budget, s.block.Time, getResendCost(message); {
	case s.hasPacedTokens(owner, f, path):
		for _, id := range path.Links() {
			pace := budget.Paces[id]
			pace.Tokens.TakeTokens(owner, cost, now, pace.Limit)
			pace.Rate.UsedCount += cost
		}
		if budget.PacedAt = now; needsEarnings(f, path) {
			budget.Earnings.addTokens(owner, -cost)
		}
	case budget.Base.HasTokens(owner, now, s.getBaseRate()):
		budget.Base.TakeTokens(owner, cost, now, s.getBaseRate())
	default:
		budget.Credits.addTokens(owner, -cost)
	}
}

// recordDuplicate follows a resend of message over path that an earlier attempt has made needless. Every outage ends with
// a few, which say nothing about the rest of its backlog.
func (s *Scheduler) recordDuplicate(path ir.Path, message *backlog.Message) {
	const interval = streamrules.AcknowledgementInterval
	pace, now := s.state.Budget.Paces[path[0]], s.block.Time
	if pace == nil {
		return
	}
	if now.Sub(pace.DuplicatesSince) >= interval {
		pace.DuplicateCost, pace.DuplicatesSince = 0, now
	}
	if pace.DuplicateCost += getResendCost(message); 4*pace.DuplicateCost >= pace.Limit.PerSecond*int64(interval/ir.Second) {
		pace.ExcessAt = now
	}
}
