package admission

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/gateway/retry"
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

// RepayAppliedDebts follows a revision. The time before it repays at the former rate limits.
func (c *Controller) RepayAppliedDebts() { c.appliedLimits.Advance(c.parts.Block.Time) }

// RaiseDebts counts the messages that wait for the pace of a rate limit as their owners' debts, which the leader has
// repaid at the whole limit. The counts are one finality delay old, and one more second of the limit is free, so the
// resends of a light client cause no refusal.
func (c *Controller) RaiseDebts(counts map[retry.LimitedBacklog]uint64) {
	freeSeconds := (c.parts.Block.Ledger.FinalityDelay + ir.Second).Std().Seconds()
	for backlog, count := range counts {
		profile := c.parts.Block.Registry.GetProfile(backlog.Link)
		load := newRateLimitLoad(profile, float64(count)-freeSeconds*float64(profile.Link.RateLimit))
		c.view.queues.limits.RaiseDebt(backlog.Owner, load, max(c.view.now, c.parts.Block.Time))
	}
}

// exceedsBurst reports whether the source is expected to withhold messages of transaction for a rate limit.
func (c *Controller) exceedsBurst(transaction *ir.ClientTransaction) bool {
	if !c.parts.Block.HasRulesV5() || !c.parts.Paths.SharesRateLimits() {
		return false
	}
	paths, _ := c.predictLoads(transaction, true)
	return slices.ContainsFunc(c.listLoads(paths), func(load congestion.Load) bool {
		return load.Kind == congestion.KindRateLimit && load.Cost > max(float64(load.RateLimit/retry.BurstDivisor), 1)
	})
}

func newRateLimitLoad(profile *registry.Profile, count float64) congestion.Load {
	queue := congestion.Queue{Kind: congestion.KindRateLimit, Ledger: profile.From.ID, Link: profile.ID}
	return congestion.Load{Queue: queue, Cost: count, RateLimit: profile.Link.RateLimit}
}
