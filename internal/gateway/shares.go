package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// ledgerOwnerPrefix precedes the name of a ledger that is an owner. No client's name has a slash.
const ledgerOwnerPrefix = "ledger/"

// shares is each owner's part of the ledger's limits.
//
// The owner of a message is the client that sent it, or whose call made an application send it. A
// message from an outcome callback has the owner of the settled message, and one from any other handler
// belongs to its application. What was stored under rules version 1 has the owner "".
type shares struct {
	Backlog backlogShares `json:",omitzero"`
	// Groups counts the routeGroup.PoolCost of each owner's groups.
	Groups share.Quota `json:",omitzero"`
	// Producers counts producers, and Responses the bytes of their stored responses.
	Producers, Responses share.Quota `json:",omitzero"`
	// Sends divides the ledger's RateLimit. The others divide retryRate, timerRate and extraWorkRate.
	Sends, Retries, Timers, ExtraWork sharedRate `json:",omitzero"`
	// Links divides the getLinkRate of each link that is or was a bottleneck.
	Links map[ir.LinkID]*sharedRate `json:",omitempty"`
	// RetryCredits has the retry tokens that each owner has earned by resends that settled.
	RetryCredits share.Quota `json:",omitzero"`
	// Refusals divides refusalLogRate.
	Refusals sharedRate `json:",omitzero"`
}

// backlogShares counts the bytes of unsettled messages.
type backlogShares struct {
	Owners share.Quota
	// Destinations has each owner's bytes for one destination.
	Destinations map[ir.LedgerID]*share.Quota
}

func (b *backlogShares) addBytes(owner string, destination ir.LedgerID, size uint64) {
	if owner == "" { // only the replicas that replay a block of rules version 1 would count it
		return
	}
	b.Owners.Add(owner, size)
	collections.OpenEntry(&b.Destinations, destination).Add(owner, size)
}

func (b *backlogShares) releaseBytes(owner string, destination ir.LedgerID, size uint64) {
	if quota := b.Destinations[destination]; quota != nil {
		b.Owners.Release(owner, size)
		quota.Release(owner, size)
	}
}

// getBound returns the most bytes that a backlog of total bytes can hold for destination.
func (b *backlogShares) getBound(destination ir.LedgerID, total uint64) uint64 {
	unowned := total - b.Owners.Total
	if quota := b.Destinations[destination]; quota != nil {
		return unowned + quota.Total
	}
	return unowned
}

// checkBytes says whether owner may add size bytes to a backlog of total bytes. An owner's share is
// divided among destinations as limit is among owners, so a dead destination leaves room for the others.
func (b *backlogShares) checkBytes(owner string, destination ir.LedgerID, size, total, limit uint64) *ir.Error {
	used, usedForDestination := b.Owners.Used[owner], uint64(0)
	if quota := b.Destinations[destination]; quota != nil {
		usedForDestination = quota.Used[owner]
	}
	switch ownerLimit := share.Get(limit, total-used); {
	case !share.Allows(limit, total, used, size):
		return ir.Errorf(ir.CodeBacklogFull,
			"%q has %d bytes of unsettled messages, its share of the backlog is %d; retry when they have settled",
			owner, used, ownerLimit)
	case used > 0 && !share.Allows(ownerLimit, used, usedForDestination, size):
		return ir.Errorf(ir.CodeBacklogFull,
			"%q has %d unsettled bytes for this destination, its share is %d; retry when they have settled",
			owner, usedForDestination, share.Get(ownerLimit, used-usedForDestination))
	}
	return nil
}

// getInboundOwner returns who is charged for a verified message at its destination: its sender if that
// is a known client, and otherwise its source. A source thus cannot invent owners to get more shares.
func (g *Gateway) getInboundOwner(header *ir.Header) string {
	if g.registry.GetClient(header.Sender) != nil {
		return header.Sender
	}
	return ledgerOwnerPrefix + g.registry.GetLedgerName(header.ID.Source)
}

func (g *Gateway) getSendRate() rateLimit {
	return rateLimit{perSecond: int64(g.ledger.RateLimit), burst: int64(g.ledger.RateLimit)}
}

// checkSendRate says whether the ledger's RateLimit allows owner a send or a retry. A fan-out passes
// as a whole, and later sends pay for it.
func (g *Gateway) checkSendRate(owner string) *ir.Error {
	switch limit, now := g.getSendRate(), g.state.Time; {
	case limit.perSecond == 0,
		g.hasRulesV1() && g.state.SendBudget.refill(now, limit.perSecond, limit.burst) > 0,
		!g.hasRulesV1() && g.state.Shares.Sends.hasTokens(owner, now, limit):
		return nil
	default:
		return ir.Errorf(ir.CodeRateLimited, "%s saves %d messages per second; retry later",
			g.ledger.Name, limit.perSecond)
	}
}

// chargeSendRate counts one send or retry of owner.
func (g *Gateway) chargeSendRate(owner string) {
	switch {
	case g.ledger.RateLimit == 0:
	case g.hasRulesV1():
		g.state.SendBudget.add(-1)
	default:
		g.state.Shares.Sends.takeTokens(owner, 1, g.state.Time, g.getSendRate())
	}
}

// chargePlan counts the sends of plan in one step. One by one, only the first would count against the owner's guarantee.
func (g *Gateway) chargePlan(plan *sendPlan) {
	if g.hasRulesV3() && g.ledger.RateLimit > 0 && len(plan.sends) > 0 {
		g.state.Shares.Sends.takeTokens(plan.owner, int64(len(plan.sends)), g.state.Time, g.getSendRate())
	}
}
