package admission

import (
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ChargeRateLimits counts the messages that an applied operation of client has sent against the rate limits on their
// paths. Every replica does, so a new leader starts with each client's debt.
func (c *Controller) ChargeRateLimits(client string, sent []ir.MessageID) {
	if view := &c.view.queues; len(view.charged) > 0 && len(sent) > 0 {
		view.saved = append(view.saved, sent[0])
	}
	if !c.parts.Paths.SharesRateLimits() {
		return
	}
	for _, id := range sent {
		path := c.parts.Paths.FindPath(id)
		for _, link := range path.Links() {
			if profile := c.parts.Block.Registry.GetProfile(link); profile != nil && profile.Link.RateLimit > 0 {
				c.appliedLimits.Charge(client, []congestion.Load{newRateLimitLoad(profile, 1)}, c.parts.Block.Time)
			}
		}
	}
}

// RepayAppliedDebts follows a revision. The time before it repays at the former rate limits, and the removal of a limit
// ends the debts at it.
func (c *Controller) RepayAppliedDebts() {
	c.appliedLimits.Advance(c.parts.Block.Time)
	isUnlimited := func(link ir.LinkID) bool {
		profile := c.parts.Block.Registry.GetProfile(link)
		return profile == nil || profile.Link.RateLimit == 0
	}
	c.appliedLimits.ClearDebts(isUnlimited)
	c.view.queues.limits.ClearDebts(isUnlimited)
}

func newRateLimitLoad(profile *registry.Profile, count float64) congestion.Load {
	queue := congestion.Queue{Kind: congestion.KindRateLimit, Ledger: profile.From.ID, Link: profile.ID}
	return congestion.Load{Queue: queue, Cost: count, RateLimit: profile.Link.RateLimit}
}
