package block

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

// RefusePacket logs the refusal of a packet, whose header has only its ID unless its chain is verified.
func (c *Context) RefusePacket(packet *ir.Packet, header *ir.Header, err *ir.Error) {
	hops := packet.Hops()
	refusal := ir.Refusal{Err: *err, Link: hops[len(hops)-1].Link, ID: header.ID, Count: 1}
	switch {
	case err.Code != ir.CodeBacklogFull && err.Code != ir.CodeDuplicateMessage:
		c.LogRefusal(refusal)
	case packet.GetNextLink() == 0:
		c.LogClientRefusal(refusal, c.GetInboundOwner(header))
	default:
		c.LogClientRefusal(refusal, c.Registry.FormatLink(refusal.Link))
	}
}

// LogClientRefusal is LogRefusal within the share of owner, so that it cannot push others out of the ring.
func (c *Context) LogClientRefusal(refusal ir.Refusal, owner string) {
	rate, key := c.refusalRate, owner+" "+string(refusal.Err.Code)
	if !rate.HasTokens(key, c.Time, refusalLogRate) {
		c.countRefusal(&refusal)
		return
	}
	if !c.HasRulesV1() {
		rate.TakeTokens(key, refusalLogCost, c.Time, refusalLogRate)
	}
	c.LogRefusal(refusal)
}

func (c *Context) countRefusal(refusal *ir.Refusal) {
	c.Refusals[refusal.Err.Code] += refusal.Count
	c.Emit(&event.Event{Kind: event.Refused, Refusal: refusal})
}

// LogRefusal adds refusal to the ring, the counters and the events.
func (c *Context) LogRefusal(refusal ir.Refusal) {
	if index := c.refusals.Append(refusal.Append(persist.EncodeFields(c.Height, uint64(c.Time)))); index > maxRefusals {
		c.refusals.Release(index - maxRefusals + 1)
	}
	c.countRefusal(&refusal)
}

// GetRefusalBounds implements the method of inspect.Gateway.
func (c *Context) GetRefusalBounds() (first, next uint64) {
	return c.refusals.First(), c.refusals.Next()
}

// ListRefusals implements the method of inspect.Gateway.
func (c *Context) ListRefusals(after uint64, limit int) (refusals []inspect.Refusal) {
	for index := max(min(after, c.refusals.Next())+1, c.refusals.First()); index < c.refusals.Next() && len(refusals) < limit; index++ {
		reader := wire.NewReader(c.refusals.Read(index))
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
