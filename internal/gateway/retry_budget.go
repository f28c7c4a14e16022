package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
)

const (
	// A resent message costs one token, plus one per retryBytesPerToken. One that a later attempt settles
	// earns its owner retryGain times its cost, so the rate rises above retryRate only while resends are
	// not duplicates (journal/overload.md). A single owner can save up maxRetryTokens.
	retryGain, maxRetryTokens = 3, 32000
	retryBytesPerToken        = 2048
)

// retryRate is the tokens that a ledger may spend on resends without having earned them.
// It is low because resending messages that are only delayed adds to the overload that delays them.
var retryRate = quota.RateLimit{PerSecond: 250, Burst: 1000}

func getRetryCost(m *backlog.Message) int64 { return 1 + int64(len(m.Payload)/retryBytesPerToken) }

// canRetry reports whether the block's budget and the tokens of owner allow another attempt in stream.
func (g *Gateway) canRetry(stream *outStream, owner string) bool {
	return !g.block.Work.IsSpent() && g.hasStreamRetryTokens(stream, owner)
}

// hasStreamRetryTokens reports whether owner has tokens that stream may spend. An unreachable destination earns
// none back, so its stream leaves the credits and half of the burst to the owner's other streams.
func (g *Gateway) hasStreamRetryTokens(stream *outStream, owner string) bool {
	if stream.IsUnreachable {
		return g.state.Shares.Retries.HasTokensAbove(retryRate.Burst/2, owner, g.block.Time, retryRate)
	}
	return g.hasRetryTokens(owner)
}

func (g *Gateway) hasRetryTokens(owner string) bool {
	if budget := &g.state.RetryBudget; g.block.HasRulesV1() {
		burst := min(max(budget.GetTokens(), retryRate.Burst), maxRetryTokens)
		return budget.Refill(g.block.Time, retryRate.PerSecond, burst) > 0
	}
	shares := &g.state.Shares
	return shares.RetryCredits.Used[owner] > 0 || shares.Retries.HasTokens(owner, g.block.Time, retryRate)
}

// takeRetryTokens charges owner for an attempt of message. Probes and tests do not wait for tokens.
// They are free without any, since their debt would grow without bound and stop all resends.
func (g *Gateway) takeRetryTokens(owner string, message *backlog.Message) {
	switch shares := &g.state.Shares; {
	case !g.hasRetryTokens(owner):
	case g.block.HasRulesV1():
		g.state.RetryBudget.Add(-getRetryCost(message))
	case shares.Retries.HasTokens(owner, g.block.Time, retryRate):
		shares.Retries.TakeTokens(owner, getRetryCost(message), g.block.Time, retryRate)
	default:
		shares.RetryCredits.Release(owner, uint64(getRetryCost(message)))
	}
}

// addRetryCredit rewards owner for a message that a later attempt has settled.
func (g *Gateway) addRetryCredit(owner string, message *backlog.Message) {
	gain, credits := retryGain*getRetryCost(message), &g.state.Shares.RetryCredits
	if g.block.HasRulesV1() {
		g.state.RetryBudget.Add(gain)
		return
	}
	// An owner spends credits only in its next failure, so the largest holder yields to one that needs them now.
	const limit = maxRetryTokens * 4 / 3
	if !credits.Allows(owner, uint64(gain), limit) {
		if largest := credits.FindLargestOwner(); credits.Used[largest] > credits.Used[owner] {
			credits.Release(largest, uint64(2*gain))
		}
	}
	if credits.Allows(owner, uint64(gain), limit) {
		credits.Add(owner, uint64(gain))
	}
}
