package source

import (
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
)

func (s *Source) getSendRate() quota.RateLimit {
	return quota.RateLimit{PerSecond: int64(s.block.Ledger.RateLimit), Burst: int64(s.block.Ledger.RateLimit)}
}

// checkSendRate says whether the ledger's RateLimit allows owner a send or a retry. A fan-out passes
// as a whole, and later sends pay for it.
func (s *Source) checkSendRate(owner string) *ir.Error {
	switch limit, now := s.getSendRate(), s.block.Time; {
	case limit.PerSecond == 0,
		s.block.HasRulesV1() && s.state.SendBudget.Refill(now, limit.PerSecond, limit.Burst) > 0,
		!s.block.HasRulesV1() && s.shares.Sends.HasTokens(owner, now, limit):
		return nil
	default:
		return ir.Errorf(ir.CodeRateLimited, "%s saves %d messages per second; retry later",
			s.block.Ledger.Name, limit.PerSecond)
	}
}

// chargeSendRate counts one send or retry of owner.
func (s *Source) chargeSendRate(owner string) {
	switch {
	case s.block.Ledger.RateLimit == 0:
	case s.block.HasRulesV1():
		s.state.SendBudget.Add(-1)
	default:
		s.shares.Sends.TakeTokens(owner, 1, s.block.Time, s.getSendRate())
	}
}

// chargePlan counts the sends of plan in one step. One by one, only the first would count against the owner's guarantee.
func (s *Source) chargePlan(plan *sendPlan) {
	if s.block.HasRulesV3() && s.block.Ledger.RateLimit > 0 && len(plan.sends) > 0 {
		s.shares.Sends.TakeTokens(plan.owner, int64(len(plan.sends)), s.block.Time, s.getSendRate())
	}
}
