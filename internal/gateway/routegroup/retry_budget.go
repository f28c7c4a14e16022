package routegroup

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
)

const (
	// A resent message costs one token, plus one per retryBytesPerToken. One that a later attempt settles
	// earns its owner retryGain times its cost, so the rate rises above retryRate only while resends are
	// not duplicates (journal/decisions/overload.md). A single owner can save up maxRetryTokens.
	retryGain, maxRetryTokens = 3, 32000
	retryBytesPerToken        = 2048
)

// retryRate is the tokens that a ledger may spend on resends without having earned them.
// It is low because resending messages that are only delayed adds to the overload that delays them.
var retryRate = quota.RateLimit{PerSecond: 250, Burst: 1000}

func getRetryCost(m *backlog.Message) int64 { return 1 + int64(len(m.Payload)/retryBytesPerToken) }

// canRetry reports whether the block's budget and the tokens of owner allow another attempt in stream.
func (s *Scheduler) canRetry(stream *GroupedStream, owner string) bool {
	return !s.block.Work.IsSpent() && s.hasStreamRetryTokens(stream, owner)
}

// hasStreamRetryTokens reports whether owner has tokens that stream may spend. An unreachable destination earns
// none back, so its stream leaves the credits and half of the burst to the owner's other streams.
func (s *Scheduler) hasStreamRetryTokens(stream *GroupedStream, owner string) bool {
	if stream.IsUnreachable {
		return s.shares.Retries.HasTokensAbove(retryRate.Burst/2, owner, s.block.Time, retryRate)
	}
	return s.hasRetryTokens(owner)
}

func (s *Scheduler) hasRetryTokens(owner string) bool {
	if budget := &s.state.RetryBudget; s.block.HasRulesV1() {
		burst := min(max(budget.GetTokens(), retryRate.Burst), maxRetryTokens)
		return budget.Refill(s.block.Time, retryRate.PerSecond, burst) > 0
	}
	shares := s.shares
	return shares.RetryCredits.Used.Get(owner) > 0 || shares.Retries.HasTokens(owner, s.block.Time, retryRate)
}

// takeRetryTokens charges owner for an attempt of message. Probes and tests do not wait for tokens.
// They are free without any, since their debt would grow without bound and stop all resends.
func (s *Scheduler) takeRetryTokens(owner string, message *backlog.Message) {
	switch shares := s.shares; {
	case !s.hasRetryTokens(owner):
	case s.block.HasRulesV1():
		s.state.RetryBudget.Add(-getRetryCost(message))
	case shares.Retries.HasTokens(owner, s.block.Time, retryRate):
		shares.Retries.TakeTokens(owner, getRetryCost(message), s.block.Time, retryRate)
	default:
		shares.RetryCredits.Release(owner, uint64(getRetryCost(message)))
	}
}

// addRetryCredit rewards owner for a message that a later attempt has settled.
func (s *Scheduler) addRetryCredit(owner string, message *backlog.Message) {
	gain, credits := retryGain*getRetryCost(message), &s.shares.RetryCredits
	if s.block.HasRulesV1() {
		s.state.RetryBudget.Add(gain)
		return
	}
	// An owner spends credits only in its next failure, so the largest holder yields to one that needs them now.
	const limit = maxRetryTokens * 4 / 3
	if !credits.Allows(owner, uint64(gain), limit) {
		if largest := credits.FindLargestOwner(); credits.Used.Get(largest) > credits.Used.Get(owner) {
			credits.Release(largest, uint64(2*gain))
		}
	}
	if credits.Allows(owner, uint64(gain), limit) {
		credits.Add(owner, uint64(gain))
	}
}
