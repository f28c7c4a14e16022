package retry

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// A resend costs one token, plus one per bytesPerToken. One that settles its message earns resendGain times its
	// cost, and one that proves to be a duplicate costs as much more. The rate thus rises only while the new path keeps
	// up, and falls below baseRate if the messages were only delayed (journal/overload.md).
	bytesPerToken, resendGain = 2048, 3
	maxCredits                = 32000
	// networkRerouteRate is the tokens per second that all ledgers together may spend on messages in stateHeld, beyond
	// baseRate. A path with a challenge window earns credits only after two windows.
	networkRerouteRate = 12000
)

// baseRate is the tokens that a ledger may spend on any resends without having earned them.
// It is low because resending messages that are only delayed adds to the overload that delays them.
var baseRate = quota.RateLimit{PerSecond: 250, Burst: 1000}

// resendBudget is the tokens for resends.
type resendBudget struct {
	// Base divides baseRate, and Reroutes the result of getRerouteRate.
	Base, Reroutes quota.SharedRate `json:",omitzero"`
	// Credits has the earned tokens of each owner whose messages wait for a resend.
	Credits map[string]int64 `json:",omitempty"`
}

func getResendCost(m *backlog.Message) int64 { return 1 + int64(len(m.Payload)/bytesPerToken) }

// estimateResendTime returns how long count resends like that of message take if no acknowledgement earns credits.
func estimateResendTime(message *backlog.Message, count uint64) ir.Duration {
	return ir.Second * ir.Duration(int64(count)*getResendCost(message)/baseRate.PerSecond)
}

func (b *resendBudget) addCredits(owner string, count int64) {
	if b.Credits == nil {
		b.Credits = map[string]int64{}
	}
	b.Credits[owner] = min(max(b.Credits[owner]+count, 0), maxCredits)
}

// getRerouteRate returns this ledger's part of networkRerouteRate. All sources of a dead hub resend at the same time.
func (s *Scheduler) getRerouteRate() quota.RateLimit {
	rate := max(networkRerouteRate/int64(len(s.block.Registry.Records().Ledgers)), 1)
	return quota.RateLimit{PerSecond: rate, Burst: rate}
}

// hasTokens reports whether owner may resend a message of f.
func (s *Scheduler) hasTokens(owner string, f *flight) bool {
	budget, now := &s.state.Budget, s.block.Time
	return budget.Credits[owner] > 0 || budget.Base.HasTokens(owner, now, baseRate) ||
		f.HasRerouteRate && budget.Reroutes.HasTokens(owner, now, s.getRerouteRate())
}

// takeTokens charges owner for the resend of message, which is in f.
func (s *Scheduler) takeTokens(owner string, f *flight, message *backlog.Message) {
	switch budget, now, cost := &s.state.Budget, s.block.Time, getResendCost(message); {
	case f.HasRerouteRate && budget.Reroutes.HasTokens(owner, now, s.getRerouteRate()):
		budget.Reroutes.TakeTokens(owner, cost, now, s.getRerouteRate())
	case budget.Base.HasTokens(owner, now, baseRate):
		budget.Base.TakeTokens(owner, cost, now, baseRate)
	default:
		budget.addCredits(owner, -cost)
	}
}

// chargeDuplicate charges owner for a resend of message that an earlier attempt has made needless. Each rate's debt
// is at most maxDuplicateDebt of its tokens.
func (s *Scheduler) chargeDuplicate(owner string, message *backlog.Message) {
	budget, now, cost := &s.state.Budget, s.block.Time, resendGain*getResendCost(message)
	budget.addCredits(owner, -cost)
	charge := func(rate *quota.SharedRate, limit quota.RateLimit) {
		if rate.HasTokensAbove(-limit.PerSecond*int64(maxDuplicateDebt/ir.Second), owner, now, limit) {
			rate.TakeTokens(owner, cost, now, limit)
		}
	}
	charge(&budget.Base, baseRate)
	charge(&budget.Reroutes, s.getRerouteRate())
}

// maxDuplicateDebt is the longest time for which duplicates stop the resends.
const maxDuplicateDebt = 2 * ir.Second
