package gateway

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/share"
)

// chargeQueue counts the size bytes that a message of getOwner() is about to append to the application's
// queue, or defers the message if they exceed that owner's share.
func (a *application) chargeQueue(size uint64, getOwner func() string) error {
	limiter, hasLimit := a.handlers.(app.QueueLimiter)
	if !hasLimit {
		return nil
	}
	reserve, used, limit := &a.state.QueueShares, a.queue.Size(), limiter.GetQueueLimit()
	reserve.Resize(used, limit)
	if size == 0 || used+size <= share.Get(limit, 0) {
		return nil
	}
	owner := getOwner()
	if !reserve.Allows(owner, size, used, limit) {
		return app.Deferf(
			"the %s is full for %q, whose share of its %d bytes is used; its consumer must commit a cursor",
			a.name, owner, limit)
	}
	reserve.Add(owner, size, used, limit)
	return nil
}
