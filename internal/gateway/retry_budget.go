package gateway

import "github.com/fallowmere/hopgate/internal/share"

const (
	// A resent message costs one token, plus one per retryBytesPerToken. One that a later attempt settles
	// earns its owner retryGain times its cost, so the rate rises above retryRate only while resends are
	// not duplicates (journal/overload.md). A single owner can save up maxRetryTokens.
	retryGain, maxRetryTokens = 3, 32000
	retryBytesPerToken        = 2048
)

// retryRate is the tokens that a ledger may spend on resends without having earned them.
// It is low because resending messages that are only delayed adds to the overload that delays them.
var retryRate = share.RateLimit{PerSecond: 250, Burst: 1000}

// retryBudget bounds the rate of each owner's later attempts and the work of its timers.
type retryBudget struct {
	*blockContext
	state *retryBudgetState
}

type retryBudgetState struct {
	// RetryRate and TimerRate divide retryRate and timerRate.
	RetryRate, TimerRate share.Rate `json:",omitzero"`
	// RetryCredits has the retry tokens that each owner has earned by resends that settled.
	RetryCredits share.Quota `json:",omitzero"`
	// RetryBudget applies under rules version 1.
	RetryBudget share.TokenBucket
}

func (m *savedMessage) getRetryCost() int64 { return 1 + int64(len(m.payload)/retryBytesPerToken) }

// canRetry reports whether the block's budget and the tokens of owner allow another attempt.
func (b *retryBudget) canRetry(owner string) bool {
	return !b.work.isSpent() && b.hasRetryTokens(owner)
}

func (b *retryBudget) hasRetryTokens(owner string) bool {
	if budget := &b.state.RetryBudget; b.hasRulesV1() {
		burst := min(max(budget.GetTokens(), retryRate.Burst), maxRetryTokens)
		return budget.Refill(b.head.Time, retryRate.PerSecond, burst) > 0
	}
	return b.state.RetryCredits.Used[owner] > 0 || b.state.RetryRate.HasTokens(owner, b.head.Time, retryRate)
}

// takeRetryTokens charges owner for an attempt of message. Probes and tests do not wait for tokens.
// They are free without any, since their debt would grow without bound and stop all resends.
func (b *retryBudget) takeRetryTokens(owner string, message *savedMessage) {
	switch {
	case !b.hasRetryTokens(owner):
	case b.hasRulesV1():
		b.state.RetryBudget.Add(-message.getRetryCost())
	case b.state.RetryRate.HasTokens(owner, b.head.Time, retryRate):
		b.state.RetryRate.TakeTokens(owner, message.getRetryCost(), b.head.Time, retryRate)
	default:
		b.state.RetryCredits.Release(owner, uint64(message.getRetryCost()))
	}
}

// addRetryCredit rewards owner for a message that a later attempt has settled.
func (b *retryBudget) addRetryCredit(owner string, message *savedMessage) {
	gain, credits := retryGain*message.getRetryCost(), &b.state.RetryCredits
	if b.hasRulesV1() {
		b.state.RetryBudget.Add(gain)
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

// runAtTimerRate calls run and charges its work to owner, unless owner has used its share of timerRate.
func (b *retryBudget) runAtTimerRate(owner string, run func()) {
	rate, start := &b.state.TimerRate, b.work.getUsed()
	if b.hasRulesV1() {
		run()
	} else if rate.HasTokens(owner, b.head.Time, timerRate) {
		run()
		rate.TakeTokens(owner, int64(b.work.getUsed()-start), b.head.Time, timerRate)
	}
}
