package apphost

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/ir"
)

// getQueueQuota returns the bytes of the application's queue that the senders divide, or 0.
func (h *Host) getQueueQuota(a *Application) uint64 {
	if limiter, ok := a.handlers.(app.QueueLimiter); ok && h.block.HasRulesV3() {
		return limiter.GetQueueQuota()
	}
	return 0
}

// checkQueueShare defers the message of packet if its sender has used its share of the application's queue.
func (h *Host) checkQueueShare(a *Application, packet *ir.Packet, header *ir.Header) error {
	quota, size, reserve := h.getQueueQuota(a), a.queue.Size(), &a.state.QueueReserve
	if quota == 0 {
		return nil
	}
	reserve.Resize(size, quota)
	owner := h.block.GetInboundOwner(header)
	if size == 0 || reserve.Allows(owner, links.GetPacketSize(packet.Header, packet.Payload), size, quota) {
		return nil
	}
	return app.Deferf("the %s is full for %q (%d of %d bytes); its consumer must commit a cursor",
		a.name, owner, size, quota)
}

// chargeQueueShare charges the sender in header for the growth of the application's queue from previousSize.
func (h *Host) chargeQueueShare(a *Application, header *ir.Header, previousSize uint64) {
	if quota, size := h.getQueueQuota(a), a.queue.Size(); quota > 0 && size > previousSize {
		a.state.QueueReserve.Add(h.block.GetInboundOwner(header), size-previousSize, previousSize, quota)
	}
}
