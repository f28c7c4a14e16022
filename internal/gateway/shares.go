package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/ir"
)

// shares is each owner's part of the ledger's limits.
//
// The owner of a message is the client that sent it, or whose call made an application send it. A
// message from an outcome callback has the owner of the settled message, and one from any other handler
// belongs to its application. What was stored under rules version 1 has the owner "".
type shares struct {
	routegroup.RetryShares
	producers.ClientShares
	Backlog quota.Backlog `json:",omitzero"`
	// Sends divides the ledger's RateLimit.
	Sends quota.SharedRate `json:",omitzero"`
	// Links divides the getLinkRate of each link that is or was a bottleneck.
	Links map[ir.LinkID]*quota.SharedRate `json:",omitempty"`
	// Refusals divides refusalLogRate.
	Refusals quota.SharedRate `json:",omitzero"`
}

func (g *Gateway) getSendRate() quota.RateLimit {
	return quota.RateLimit{PerSecond: int64(g.block.Ledger.RateLimit), Burst: int64(g.block.Ledger.RateLimit)}
}

// checkSendRate says whether the ledger's RateLimit allows owner a send or a retry. A fan-out passes
// as a whole, and later sends pay for it.
func (g *Gateway) checkSendRate(owner string) *ir.Error {
	switch limit, now := g.getSendRate(), g.block.Time; {
	case limit.PerSecond == 0,
		g.block.HasRulesV1() && g.state.SendBudget.Refill(now, limit.PerSecond, limit.Burst) > 0,
		!g.block.HasRulesV1() && g.state.Shares.Sends.HasTokens(owner, now, limit):
		return nil
	default:
		return ir.Errorf(ir.CodeRateLimited, "%s saves %d messages per second; retry later",
			g.block.Ledger.Name, limit.PerSecond)
	}
}

// chargeSendRate counts one send or retry of owner.
func (g *Gateway) chargeSendRate(owner string) {
	switch {
	case g.block.Ledger.RateLimit == 0:
	case g.block.HasRulesV1():
		g.state.SendBudget.Add(-1)
	default:
		g.state.Shares.Sends.TakeTokens(owner, 1, g.block.Time, g.getSendRate())
	}
}

// chargePlan counts the sends of plan in one step. One by one, only the first would count against the owner's guarantee.
func (g *Gateway) chargePlan(plan *sendPlan) {
	if g.block.HasRulesV3() && g.block.Ledger.RateLimit > 0 && len(plan.sends) > 0 {
		g.state.Shares.Sends.TakeTokens(plan.owner, int64(len(plan.sends)), g.block.Time, g.getSendRate())
	}
}
