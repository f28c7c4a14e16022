package gateway

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// maxRefusals is the size of the refusal log's ring. The counters by code are never reset.
const maxRefusals = 8192

// The refusals that clients can cause at will enter the ring at refusalLogRate and cost refusalLogCost
// each: a burst of an eighth of the ring, and then one per 10 s. The counters and the events have them all.
const refusalLogCost = 10

var refusalLogRate = quota.RateLimit{PerSecond: 1, Burst: refusalLogCost * maxRefusals / 8}

// isLogged reports whether the refusal of a transaction concerns evidence or authority. Delays,
// a client's mistakes and the harmless repeats of racing agents only go to the submitter.
func isLogged(transaction ir.Transaction, err *ir.Error) bool {
	if err.Code == ir.CodeRolledBack {
		return false
	}
	switch transaction.(type) {
	case *ir.ClientTransaction:
		return err.Code == ir.CodeUnauthorized || err.Code == ir.CodeInvalidSignature
	case *ir.Delivery:
		return err.Code != ir.CodePaused && err.Code != ir.CodeRateLimited
	}
	return err.Code != ir.CodeDuplicateBatch && err.Code != ir.CodePaused
}

// getLink returns the link that a transaction names, or 0.
func getLink(transaction ir.Transaction) ir.LinkID {
	switch transaction := transaction.(type) {
	case *ir.Delivery:
		return transaction.Link
	case *ir.CursorTransaction:
		return transaction.Cursor.Link
	case *ir.SkipTransaction:
		return transaction.Start.Link
	case *ir.ProtocolTransaction:
		return transaction.Link
	}
	return 0
}

// describeRefusal returns the log entry for a refused transaction. A delivery is described by the
// identity that its first packet claims.
func describeRefusal(transaction ir.Transaction, err *ir.Error) ir.Refusal {
	refusal := ir.Refusal{Err: *err, Link: getLink(transaction), Count: 1}
	if delivery, ok := transaction.(*ir.Delivery); ok {
		if bundle, decodeErr := delivery.DecodeRawBody(); decodeErr == nil && len(bundle.Packets) > 0 {
			first := &bundle.Packets[0]
			refusal.ID = readClaimedID(first.Header)
			if err.Hop == 0 {
				refusal.Err.Hop = min(len(first.HopIndices)+1, ir.MaxHops)
			}
		}
	}
	return refusal
}

// refusePacket logs the refusal of a packet, whose header has only its ID unless its chain is verified.
func (g *Gateway) refusePacket(packet *ir.Packet, header *ir.Header, err *ir.Error) {
	hops := packet.Hops()
	refusal := ir.Refusal{Err: *err, Link: hops[len(hops)-1].Link, ID: header.ID, Count: 1}
	switch {
	case err.Code != ir.CodeBacklogFull && err.Code != ir.CodeDuplicateMessage:
		g.logRefusal(refusal)
	case packet.GetNextLink() == 0:
		g.logClientRefusal(refusal, g.getInboundOwner(header))
	default:
		g.logClientRefusal(refusal, g.registry.FormatLink(refusal.Link))
	}
}

// logClientRefusal is logRefusal within the share of owner, so that it cannot push others out of the ring.
func (g *Gateway) logClientRefusal(refusal ir.Refusal, owner string) {
	rate, key := &g.state.Shares.Refusals, owner+" "+string(refusal.Err.Code)
	if !rate.HasTokens(key, g.state.Time, refusalLogRate) {
		g.countRefusal(&refusal)
		return
	}
	if !g.hasRulesV1() {
		rate.TakeTokens(key, refusalLogCost, g.state.Time, refusalLogRate)
	}
	g.logRefusal(refusal)
}

func (g *Gateway) countRefusal(refusal *ir.Refusal) {
	g.state.Refusals[refusal.Err.Code] += refusal.Count
	g.emit(&event.Event{Kind: event.Refused, Refusal: refusal})
}

func (g *Gateway) logRefusal(refusal ir.Refusal) {
	if index := g.refusals.Append(refusal.Append(persist.EncodeFields(g.state.Height, uint64(g.state.Time)))); index > maxRefusals {
		g.refusals.Release(index - maxRefusals + 1)
	}
	g.countRefusal(&refusal)
}

// GetRefusalBounds implements inspect.Gateway.
func (g *Gateway) GetRefusalBounds() (first, next uint64) {
	return g.refusals.First(), g.refusals.Next()
}

// ListRefusals implements inspect.Gateway.
func (g *Gateway) ListRefusals(after uint64, limit int) (refusals []inspect.Refusal) {
	for index := max(min(after, g.refusals.Next())+1, g.refusals.First()); index < g.refusals.Next() && len(refusals) < limit; index++ {
		reader := wire.NewReader(g.refusals.Read(index))
		refusals = append(refusals, inspect.Refusal{
			Index:   index,
			Height:  reader.Uint(),
			Time:    ir.ReadTime(reader),
			Refusal: ir.ReadRefusal(reader),
		})
		persist.CheckStored(reader.Finish())
	}
	return refusals
}
