package admission

import (
	"fmt"
	"math"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/ir"
)

// queueView is the leader's side of congestion control.
type queueView struct {
	limits congestion.Table
	load   ir.LoadReport
	// meters has one for each outbound link, and the ledger's under link 0.
	meters map[ir.LinkID]*congestion.Meter
}

// pathLoad is the sends of one transaction over one path.
type pathLoad struct {
	path        ir.Path
	count, cost float64
}

// admitLoads refuses a new transaction whose client is over its rate at a queue ahead, and otherwise counts it. The
// transaction's sequence then stays unused, so no later one of its producer is admitted and no channel gets a gap.
func (c *Controller) admitLoads(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	if !c.parts.Block.HasRulesV4() {
		return nil
	}
	paths := c.listPathLoads(transaction)
	if limits := &c.view.queues.limits; !limits.IsEmpty() {
		loads := c.listLoads(paths)
		if refusal := limits.Check(transaction.Sender, loads, now); refusal != nil {
			return c.describeRefusal(refusal, transaction)
		}
		limits.Charge(transaction.Sender, loads, now)
	}
	for _, load := range paths {
		c.meterCost(c.parts.Block.LedgerID, load.path[0], load.cost, now)
	}
	return nil
}

func (c *Controller) listPathLoads(transaction *ir.ClientTransaction) (paths []pathLoad) {
	indices := map[ir.Path]int{}
	for _, operation := range transaction.Operations {
		send, isSend := operation.(*ir.Send)
		if !isSend {
			continue
		}
		path := c.parts.PredictPath(transaction.Sender, send)
		index, isKnown := indices[path]
		if !isKnown {
			index, indices[path], paths = len(paths), len(paths), append(paths, pathLoad{path: path})
		}
		paths[index].count++
		paths[index].cost += congestion.GetCost(len(send.Payload))
	}
	return paths
}

// listLoads returns one Load for each queue on paths, with the mean reach.
func (c *Controller) listLoads(paths []pathLoad) (loads []congestion.Load) {
	indices := map[congestion.Queue]int{}
	for _, load := range paths {
		var reach ir.Duration
		addLoad := func(kind congestion.Kind, ledger ir.LedgerID, link ir.LinkID) {
			queue := congestion.Queue{Kind: kind, Ledger: ledger, Link: link}
			if reach > congestion.MaxReach || !c.view.queues.limits.HasQueue(queue) {
				return
			}
			index, isKnown := indices[queue]
			if !isKnown {
				index, indices[queue], loads = len(loads), len(loads), append(loads, congestion.Load{Queue: queue})
			}
			sum := &loads[index]
			sum.Cost += load.cost
			sum.Reach += ir.Duration(float64(reach-sum.Reach) * load.cost / sum.Cost)
		}
		addLedger := func(ledger ir.LedgerID, finalityDelay ir.Duration) {
			addLoad(congestion.KindCommit, ledger, 0)
			reach += finalityDelay
			addLoad(congestion.KindApply, ledger, 0)
		}
		addLedger(c.parts.Block.LedgerID, c.parts.Block.Ledger.FinalityDelay)
		for _, link := range load.path.Links() {
			profile := c.parts.Block.Registry.GetProfile(link)
			if profile == nil {
				break
			}
			addLoad(congestion.KindClaim, profile.From.ID, link)
			reach += profile.Link.ChallengeWindow
			addLoad(congestion.KindLink, profile.From.ID, link)
			addLedger(profile.To.ID, profile.To.FinalityDelay)
		}
	}
	return loads
}

func (c *Controller) describeRefusal(refusal *congestion.Refusal, transaction *ir.ClientTransaction) *ir.Error {
	current := c.parts.Block.Registry
	cause := fmt.Sprintf("%s is %d ms late", refusal.Format(current), refusal.Delay)
	err := ir.Errorf(ir.CodeOverloaded, "%s, and %q has used its share; retry after %d ms", cause, transaction.Sender,
		refusal.RetryAfter)
	err.RetryAfter = refusal.RetryAfter
	err.RetryRate = uint32(min(math.Ceil(refusal.Rate/refusal.Cost*float64(len(transaction.Operations))), math.MaxUint32))
	return err
}

// meterCost counts an arrival at this ledger that leaves over next, which may be 0.
func (c *Controller) meterCost(source ir.LedgerID, next ir.LinkID, cost float64, now ir.Time) {
	meters := &c.view.queues.meters
	collections.OpenEntry(meters, 0).AddCost(source, cost, now)
	if profile := c.parts.Block.Registry.GetProfile(next); profile != nil && profile.From.ID == c.parts.Block.LedgerID {
		collections.OpenEntry(meters, next).AddCost(source, cost, now)
	}
}

// meterPackets counts the messages of an admitted batch, which is not verified.
func (c *Controller) meterPackets(packets []ir.RawPacket, now ir.Time) {
	for len(packets) > 0 {
		first, cost := &packets[0], 0.0
		for ; len(packets) > 0 && packets[0].Attempt.Path == first.Attempt.Path; packets = packets[1:] {
			if packets[0].Attempt.Kind == ir.KindDeliver {
				cost += congestion.GetCost(len(packets[0].Payload))
			}
		}
		var next ir.LinkID
		if index := len(first.HopIndices) + 1; index < ir.MaxHops {
			next = first.Attempt.Path[index]
		}
		if profile := c.parts.Block.Registry.GetProfile(first.Attempt.Path[0]); profile != nil && cost > 0 {
			c.meterCost(profile.From.ID, next, cost, now)
		}
	}
}

// GetArrivals implements the method of linkstate.Gateway.
func (c *Controller) GetArrivals(link ir.LinkID, now ir.Time) congestion.Arrivals {
	return c.view.queues.meters[link].GetArrivals(now)
}

// GetLimits implements the method of linkstate.Gateway.
func (c *Controller) GetLimits() *congestion.Table { return &c.view.queues.limits }

// SetCurrentLoad implements the method of linkstate.Gateway.
func (c *Controller) SetCurrentLoad(report ir.LoadReport) { c.view.queues.load = report }

// GetCurrentLoad implements the method of linkquery.Server.
func (c *Controller) GetCurrentLoad() *ir.LoadReport { return &c.view.queues.load }
