package admission

import (
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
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

// RepayAppliedDebts follows a revision of former. At both ends of a link, the time before it repays at the former rate limit,
// and the removal of a limit ends the debts at it.
func (c *Controller) RepayAppliedDebts(former *registry.Registry) {
	now := c.parts.Block.Time
	getCurrentLimit := func(link ir.LinkID) uint32 { return getRateLimit(c.parts.Block.Registry, link) }
	c.appliedLimits.Advance(now)
	c.appliedLimits.SetRateLimits(getCurrentLimit, now)
	c.view.queues.limits.SetRateLimits(getCurrentLimit, now)
	for id, link := range c.view.links {
		if formerLimit := int64(getRateLimit(former, id)); formerLimit > 0 {
			link.packetBudget.Refill(now, formerLimit, formerLimit)
		} else {
			link.packetBudget = quota.TokenBucket{}
		}
	}
}

// getRateLimit returns the rate limit of link in current, or 0 if it has none or is removed.
func getRateLimit(current *registry.Registry, link ir.LinkID) uint32 {
	if profile := current.GetProfile(link); profile != nil {
		return profile.Link.RateLimit
	}
	return 0
}

func newRateLimitLoad(profile *registry.Profile, count float64) congestion.Load {
	queue := congestion.Queue{Kind: congestion.KindRateLimit, Ledger: profile.From.ID, Link: profile.ID}
	return congestion.Load{Queue: queue, Cost: count, RateLimit: profile.Link.RateLimit}
}
