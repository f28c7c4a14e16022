package admission

import (
	"fmt"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// callRateDivisor limits the calls of a client that is in debt to a part of its rate.
const callRateDivisor = 4

// Paths is the part of source.Source that admission reads.
type Paths interface {
	PredictPath(client string, send *ir.Send) ir.Path
	PredictAlternate(client string, send *ir.Send, maxFloor ir.Duration, isUsable func(ir.Path) bool) ir.Path
	FindPath(id ir.MessageID) ir.Path
	SharesRateLimits() bool
}

// queueView is the leader's side of congestion control.
type queueView struct {
	limits congestion.Table
	load   ir.LoadReport
	faults pendingFaults
	// meters has one for each outbound link, and the ledger's under link 0.
	meters map[ir.LinkID]*congestion.Meter
	// charged has what the pending transactions were charged under a limit, or for their calls.
	charged map[transactionKey]pathLoads
	// saved has the first message of each operation that the current transaction has run, while any is charged. The repeat
	// of a key has a message in its result, and saves none.
	saved []ir.MessageID
	// resends has those of the current block.
	resends pathLoads
	// lastCalls has the sends of the last applied call of each client and application. They predict those of the next.
	lastCalls map[callKey]pathLoads
	// calledAt has the time of the last admitted call of each client and registered application.
	calledAt map[callKey]ir.Time
}

type transactionKey struct {
	sender   string
	producer ir.ProducerID
	sequence uint64
}

type callKey struct{ sender, application string }

// pathLoad is the messages over one path.
type pathLoad struct {
	path        ir.Path
	count, cost float64
}

// pathLoads has one element per path, in the order of their first use.
type pathLoads struct {
	loads   []pathLoad
	indices map[ir.Path]int
}

func (p *pathLoads) addLoad(added pathLoad) {
	index, isKnown := p.indices[added.path]
	if !isKnown {
		if p.indices == nil {
			p.indices = map[ir.Path]int{}
		}
		index, p.indices[added.path], p.loads = len(p.loads), len(p.loads), append(p.loads, pathLoad{path: added.path})
	}
	p.loads[index].count += added.count
	p.loads[index].cost += added.cost
}

func (p *pathLoads) addLoads(added pathLoads, factor float64) {
	for _, load := range added.loads {
		p.addLoad(pathLoad{path: load.path, count: factor * load.count, cost: factor * load.cost})
	}
}

func (c *Controller) predictSend(client string, send *ir.Send) pathLoad {
	return pathLoad{path: c.predictPath(client, send), count: 1, cost: congestion.GetCost(len(send.Payload))}
}

// predictLoads returns the sends of transaction, with those of its calls if includesCalls.
func (c *Controller) predictLoads(transaction *ir.ClientTransaction, includesCalls bool) (paths pathLoads, hasCall bool) {
	for _, operation := range transaction.Operations {
		switch operation := operation.(type) {
		case *ir.Send:
			paths.addLoad(c.predictSend(transaction.Sender, operation))
		case *ir.Call:
			if hasCall = true; includesCalls {
				paths.addLoads(c.view.queues.lastCalls[callKey{transaction.Sender, operation.Application}], 1)
			}
		}
	}
	return paths, hasCall
}

// admitLoads refuses a new transaction whose client is over its rate at a queue ahead, and otherwise counts it. The
// transaction's sequence then stays unused, so no later one of its producer is admitted and no channel gets a gap.
// One that isInLog is not refused, and counts only if the source shares rate limits.
func (c *Controller) admitLoads(transaction *ir.ClientTransaction, now ir.Time, isInLog bool) *ir.Error {
	if !c.parts.Block.HasRulesV4() || isInLog && !c.parts.Paths.SharesRateLimits() {
		return nil
	}
	view, client := &c.view.queues, transaction.Sender
	paths, hasCall := c.predictLoads(transaction, true)
	loads := c.listLoads(paths)
	var refusal *congestion.Refusal
	if !isInLog {
		refusal = view.limits.Check(client, c.listRefusableLoads(loads, transaction), now)
	}
	if refusal != nil && hasCall && c.isPredictionStale(transaction, refusal, now) {
		sends, _ := c.predictLoads(transaction, false)
		refusal = view.limits.Check(client, c.listRefusableLoads(c.listLoads(sends), transaction), now)
	}
	if refusal != nil {
		err := c.describeRefusal(refusal, transaction)
		if !hasCall {
			err.RetryScope = c.findRetryScope(refusal.Queue, paths)
		}
		return err
	}
	if view.limits.Charge(client, loads, now) || hasCall {
		view.charged[transactionKey{client, transaction.Producer, transaction.Sequence}] = paths
	}
	for _, load := range paths.loads {
		c.meterCost(c.parts.Block.LedgerID, load.path[0], load.cost, now)
	}
	for _, operation := range transaction.Operations {
		if call, isCall := operation.(*ir.Call); isCall && c.parts.Block.Registry.GetApplication(call.Application) != nil {
			if view.calledAt == nil {
				view.calledAt = map[callKey]ir.Time{}
			}
			view.calledAt[callKey{client, call.Application}] = now
		}
	}
	return nil
}

// isPredictionStale reports whether the client has had the time to repay the last call of each application that transaction
// calls. The debt behind refusal then has another cause, and only running the calls shows whether they add to it.
func (c *Controller) isPredictionStale(transaction *ir.ClientTransaction, refusal *congestion.Refusal, now ir.Time) bool {
	return !slices.ContainsFunc(transaction.Operations, func(operation ir.Operation) bool {
		call, isCall := operation.(*ir.Call)
		return isCall && now.Sub(c.view.queues.calledAt[callKey{transaction.Sender, call.Application}]).Std().Seconds() <
			callRateDivisor*refusal.Cost/refusal.Rate
	})
}

// listRefusableLoads omits the rate limits for a transaction without a scope, below rules version 5. An earlier SDK may have
// signed it, and would fail the write at its request timeout instead of waiting for the link.
func (c *Controller) listRefusableLoads(loads []congestion.Load, transaction *ir.ClientTransaction) []congestion.Load {
	if transaction.IsScoped || c.parts.Block.HasRulesV5() {
		return loads
	}
	return slices.DeleteFunc(slices.Clone(loads), func(load congestion.Load) bool { return load.Kind == congestion.KindRateLimit })
}

// correctLoads replaces the charge of an applied transaction with what it has sent. response is nil after a refusal.
func (c *Controller) correctLoads(transaction *ir.ClientTransaction, response []byte) {
	view, client := &c.view.queues, transaction.Sender
	key := transactionKey{client, transaction.Producer, transaction.Sequence}
	charged, isCharged := view.charged[key]
	saved := view.saved
	if view.saved = saved[:0]; !isCharged {
		return
	}
	delete(view.charged, key)
	decoded, _ := ir.DecodeResponse(response)
	var difference pathLoads
	difference.addLoads(charged, -1)
	for index, result := range decoded.Results {
		isSaved := len(saved) > 0 && len(result.Sent) > 0 && saved[0] == result.Sent[0]
		if isSaved {
			saved = saved[1:]
		}
		switch operation := transaction.Operations[index].(type) {
		case *ir.Send:
			if isSaved {
				difference.addLoad(c.predictSend(client, operation))
			}
		case *ir.Call:
			var sent pathLoads
			for _, id := range result.Sent {
				cost := congestion.GetCost(len(operation.Input) / len(result.Sent))
				sent.addLoad(pathLoad{path: c.parts.Paths.FindPath(id), count: 1, cost: cost})
			}
			if difference.addLoads(sent, 1); result.Err == nil { // Only registered applications get an entry.
				view.lastCalls[callKey{client, operation.Application}] = sent
			}
		}
	}
	view.limits.Charge(client, c.listLoads(difference), max(c.view.now, c.parts.Block.Time))
}

// AddResend counts a resend until RecordResends.
func (c *Controller) AddResend(path ir.Path, payloadSize int) {
	c.view.queues.resends.addLoad(pathLoad{path: path, count: 1, cost: congestion.GetCost(payloadSize)})
}

// RecordResends tells the limits of the block's resends, which have their finality delay behind them.
func (c *Controller) RecordResends() {
	view, finalityDelay := &c.view.queues, c.parts.Block.Ledger.FinalityDelay
	if len(view.resends.loads) == 0 {
		return
	}
	loads := c.listLoads(view.resends)
	for index := range loads {
		loads[index].Reach = max(loads[index].Reach-finalityDelay, 0)
	}
	view.limits.RecordResends(loads, max(c.view.now, c.parts.Block.Time.Add(finalityDelay)))
	view.resends = pathLoads{}
}

// listLoads returns one Load for each queue on paths, with the mean reach.
func (c *Controller) listLoads(paths pathLoads) (loads []congestion.Load) {
	sharesRateLimits := c.parts.Paths.SharesRateLimits()
	indices := map[congestion.Queue]int{}
	addLoad := func(added congestion.Load) {
		index, isKnown := indices[added.Queue]
		if !isKnown {
			indices[added.Queue], loads = len(loads), append(loads, added)
			return
		}
		sum := &loads[index]
		if sum.Cost > 0 && added.Cost > 0 {
			sum.Reach += ir.Duration(float64(added.Reach-sum.Reach) * added.Cost / (sum.Cost + added.Cost))
		}
		sum.Cost += added.Cost
	}
	for _, load := range paths.loads {
		var reach ir.Duration
		addStage := func(kind congestion.Kind, ledger ir.LedgerID, link ir.LinkID, duration ir.Duration) {
			if reach <= congestion.MaxReach {
				addLoad(congestion.Load{Queue: congestion.Queue{Kind: kind, Ledger: ledger, Link: link}, Cost: load.cost, Reach: reach})
			}
			reach += duration
		}
		addLedger := func(ledger *registry.Ledger) {
			addStage(congestion.KindCommit, ledger.ID, 0, ledger.FinalityDelay)
			addStage(congestion.KindApply, ledger.ID, 0, 0)
		}
		addLedger(c.parts.Block.Ledger)
		addStage(congestion.KindCPU, c.parts.Block.LedgerID, 0, 0)
		for _, link := range load.path.Links() {
			profile := c.parts.Block.Registry.GetProfile(link)
			if profile == nil {
				break
			}
			if sharesRateLimits && profile.Link.RateLimit > 0 {
				addLoad(newRateLimitLoad(profile, load.count))
			}
			addStage(congestion.KindClaim, profile.From.ID, link, profile.Link.ChallengeWindow)
			if reach <= congestion.MaxReach {
				queue := congestion.Queue{Kind: congestion.KindLink, Ledger: profile.From.ID, Link: link}
				capacity := float64(profile.Link.RateLimit) * max(math.Abs(load.cost)/max(math.Abs(load.count), 1), 1)
				addLoad(congestion.Load{
					Queue: queue, Cost: load.cost, Reach: reach, Receiver: profile.To.ID, RateLimit: profile.Link.RateLimit, Capacity: capacity,
				})
			}
			addLedger(profile.To)
		}
	}
	return loads
}

func (c *Controller) describeRefusal(refusal *congestion.Refusal, transaction *ir.ClientTransaction) *ir.Error {
	current := c.parts.Block.Registry
	code, cause := ir.CodeOverloaded, fmt.Sprintf("%s is congested and %d ms late", refusal.Format(current), refusal.Delay)
	if refusal.Kind == congestion.KindRateLimit {
		code, cause = ir.CodeRateLimited, fmt.Sprintf("%s accepts %d packets per second", current.FormatLink(refusal.Link),
			current.GetProfile(refusal.Link).Link.RateLimit)
	}
	err := ir.Errorf(code, "%s, and %q has used its share; retry after %d ms", cause, transaction.Sender, refusal.RetryAfter)
	err.RetryAfter = refusal.RetryAfter
	err.RetryRate = uint32(min(math.Ceil(refusal.Rate/refusal.Cost*float64(len(transaction.Operations))), math.MaxUint32))
	return err
}

// findRetryScope returns the destinations of the paths that cross queue, or nil if every path from this ledger does.
func (c *Controller) findRetryScope(queue congestion.Queue, paths pathLoads) *ir.RetryScope {
	if queue.Ledger == c.parts.Block.LedgerID && queue.Link == 0 {
		return nil
	}
	current := c.parts.Block.Registry
	scope := &ir.RetryScope{Queue: queue.Format(current)}
	isQueue := func(load congestion.Load) bool { return load.Queue == queue }
	for _, load := range paths.loads {
		if slices.ContainsFunc(c.listLoads(pathLoads{loads: []pathLoad{load}}), isQueue) {
			if last := current.GetProfile(load.path[load.path.Len()-1]); last != nil && !slices.Contains(scope.Destinations, last.To.Name) {
				scope.Destinations = append(scope.Destinations, last.To.Name)
			}
		}
	}
	return scope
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
