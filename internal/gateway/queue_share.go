package gateway

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/ir"
)

// getQueueQuota returns the bytes of the application's queue that the senders divide, or 0.
func (g *Gateway) getQueueQuota(a *application) uint64 {
	if limiter, ok := a.handlers.(app.QueueLimiter); ok && g.block.HasRulesV3() {
		return limiter.GetQueueQuota()
	}
	return 0
}

// checkQueueShare defers the message of packet if its sender has used its share of the application's queue.
func (g *Gateway) checkQueueShare(a *application, packet *ir.Packet, header *ir.Header) error {
	quota, size, reserve := g.getQueueQuota(a), a.queue.Size(), &a.state.QueueReserve
	if quota == 0 {
		return nil
	}
	reserve.Resize(size, quota)
	owner := g.block.GetInboundOwner(header)
	if size == 0 || reserve.Allows(owner, links.GetPacketSize(packet.Header, packet.Payload), size, quota) {
		return nil
	}
	return app.Deferf("the %s is full for %q (%d of %d bytes); its consumer must commit a cursor",
		a.name, owner, size, quota)
}

// chargeQueueShare charges the sender in header for the growth of the application's queue from previousSize.
func (g *Gateway) chargeQueueShare(a *application, header *ir.Header, previousSize uint64) {
	if quota, size := g.getQueueQuota(a), a.queue.Size(); quota > 0 && size > previousSize {
		a.state.QueueReserve.Add(g.block.GetInboundOwner(header), size-previousSize, previousSize, quota)
	}
}
