package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// delayedTransactionTimeout is how long a delayed transaction keeps its position without being repeated.
	delayedTransactionTimeout = 2 * ir.Second
	// maxDelayedTransactions bounds the positions of one client at one link. Further transactions are behind them all.
	maxDelayedTransactions = 1024
	// maxPredictedGroups bounds the route searches of one admission. Only the block charges the sends of further groups.
	maxPredictedGroups = 64
)

// linkShareAdmission is the leader's view of the sends over one rate-limited link that it can delay.
type linkShareAdmission struct {
	// rate is charged at admission, so unlike the replicated one it has the sends that are not applied yet.
	rate sharedRate
	// delayed has each client's refused transactions, oldest first.
	delayed map[string]*[]delayedTransaction
}

type delayedTransaction struct {
	producer  ir.ProducerID
	sendCount int64
	refusedAt ir.Time
}

// checkLinkAdmission delays a new transaction while its sender has used its share of a link that it would send over.
// The ledger stores nothing, and the SDKs repeat the transaction.
func (g *Gateway) checkLinkAdmission(
	transaction *ir.ClientTransaction, sendCounts map[ir.LinkID]int64, now ir.Time,
) *ir.Error {
	for _, link := range slices.Sorted(maps.Keys(sendCounts)) {
		if g.countUnreservedTokens(link, transaction, now) > 0 {
			continue
		}
		// It queues at all its links, so that no two transactions wait for each other.
		for used, sendCount := range sendCounts {
			delayed := delayedTransaction{producer: transaction.Producer, sendCount: sendCount, refusedAt: now}
			if queue, index := g.findDelayedTransaction(used, transaction, now); index < len(*queue) {
				(*queue)[index] = delayed
			} else if index < maxDelayedTransactions {
				*queue = append(*queue, delayed)
			}
		}
		return g.newLinkShareError(link, transaction.Sender)
	}
	return nil
}

// findDelayedTransaction returns the sender's queue at link, and the index of transaction in it, or else its length.
func (g *Gateway) findDelayedTransaction(
	link ir.LinkID, transaction *ir.ClientTransaction, now ir.Time,
) (queue *[]delayedTransaction, index int) {
	queue = openEntry(&openEntry(&g.admission.linkShares, link).delayed, transaction.Sender)
	*queue = slices.DeleteFunc(*queue, func(delayed delayedTransaction) bool {
		return now.Sub(delayed.refusedAt) > delayedTransactionTimeout
	})
	for index < len(*queue) && (*queue)[index].producer != transaction.Producer {
		index++
	}
	return queue, index
}

// countUnreservedTokens returns the sender's tokens of link that its older delayed transactions leave to transaction.
func (g *Gateway) countUnreservedTokens(link ir.LinkID, transaction *ir.ClientTransaction, now ir.Time) int64 {
	queue, index := g.findDelayedTransaction(link, transaction, now)
	owner, limit := transaction.Sender, g.getLinkRate(link)
	tokens := g.admission.linkShares[link].rate.getTokens(owner, now, limit)
	if applied := g.state.Shares.Links[link]; applied != nil {
		tokens = min(tokens, applied.getTokens(owner, now, limit))
	}
	for _, older := range (*queue)[:index] {
		tokens -= older.sendCount
	}
	return tokens
}

func (g *Gateway) chargeLinkAdmission(transaction *ir.ClientTransaction, sendCounts map[ir.LinkID]int64, now ir.Time) {
	for link, sendCount := range sendCounts {
		admitted, limit := openEntry(&g.admission.linkShares, link), g.getLinkRate(link)
		for range min(sendCount, max(limit.burst, ir.MinLinkBurst)) { // the block refuses the others
			admitted.rate.takeTokens(transaction.Sender, 1, now, limit)
		}
		if queue, index := g.findDelayedTransaction(link, transaction, now); index < len(*queue) {
			*queue = slices.Delete(*queue, index, index+1)
		}
	}
}

// predictLinkSends returns how many messages transaction would send over each link for which isBottleneck holds,
// or nil if its block enforces the links' shares.
func (g *Gateway) predictLinkSends(transaction *ir.ClientTransaction) map[ir.LinkID]int64 {
	if !g.hasRulesV3() || !g.getBottleneckCache().hasLinkShares || !isDelayedAtAdmission(transaction) {
		return nil
	}
	sendCounts := map[ir.LinkID]int64{}
	for _, group := range g.predictGroups(transaction) {
		stream := cmp.Or(g.outStreams[group.stream], &outStream{Stream: group.stream})
		route := g.predictRoute(stream, &group.key)
		for _, link := range route.Path.Links() {
			if g.registry.GetProfile(link) != nil && g.isBottleneck(stream, route, link) {
				sendCounts[link] += group.sendCount
			}
		}
	}
	return sendCounts
}

// predictedGroup is the sends of a transaction that would have one route group.
type predictedGroup struct {
	stream    ir.Stream
	key       groupKey
	sendCount int64
}

func (g *Gateway) predictGroups(transaction *ir.ClientTransaction) (groups []predictedGroup) {
	for _, operation := range transaction.Operations {
		send, isSend := operation.(*ir.Send)
		if !isSend || g.registry.GetApplication(send.Application) == nil ||
			g.registry.GetLedger(send.Destination) == nil {
			continue
		}
		stream := ir.Stream{Source: g.config.Ledger, Destination: send.Destination, Application: send.Application}
		key := groupKey{
			Owner: transaction.Sender, Sender: transaction.Sender, Policy: send.Policy, Via: send.Via,
			TimeoutClass: getTimeoutClass(cmp.Or(send.Timeout, ir.DefaultTimeout)),
		}
		isMatch := func(group predictedGroup) bool { return group.stream == stream && group.key.matchesKey(&key) }
		if index := slices.IndexFunc(groups, isMatch); index >= 0 {
			groups[index].sendCount++
		} else if len(groups) < maxPredictedGroups {
			groups = append(groups, predictedGroup{stream: stream, key: key, sendCount: 1})
		}
	}
	return groups
}

// predictRoute returns the route of the next message with key, or one without links. It changes no state.
func (g *Gateway) predictRoute(stream *outStream, key *groupKey) routing.Route {
	for _, group := range stream.Groups {
		if group.matchesKey(key) && !group.IsRouteStale {
			return group.Route
		}
	}
	request := g.newRouteRequest(stream, &routeGroup{groupKey: *key})
	request.CountSteps = func(int) {}
	route, _ := routing.FindPreferred(g.registry, request) // the block reports the error
	return route
}
