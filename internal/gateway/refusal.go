package gateway

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// maxRefusals is the size of the refusal log's ring. The counters by code are never reset.
const maxRefusals = 8192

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
		if bundle, decodeErr := ir.DecodeRawBundle(delivery.Body); decodeErr == nil && len(bundle.Packets) > 0 {
			first := &bundle.Packets[0]
			refusal.ID = readClaimedID(first.Header)
			if err.Hop == 0 {
				refusal.Err.Hop = min(len(first.HopIndices)+1, ir.MaxHops)
			}
		}
	}
	return refusal
}

func (g *Gateway) refusePacket(packet *ir.Packet, id ir.MessageID, err *ir.Error) {
	hops := packet.Hops()
	g.logRefusal(ir.Refusal{Err: *err, Link: hops[len(hops)-1].Link, ID: id, Count: 1})
}

func (g *Gateway) logRefusal(refusal ir.Refusal) {
	g.state.Refusals[refusal.Err.Code] += refusal.Count
	if index := g.refusals.Append(refusal.Append(encodeFields(g.state.Height, uint64(g.state.Time)))); index > maxRefusals {
		g.refusals.Release(index - maxRefusals + 1)
	}
	g.emit(&event.Event{Kind: event.Refused, Refusal: &refusal})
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
		checkStored(reader.Finish())
	}
	return refusals
}
