package client

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Each keyed write that is not batched has a stream of its own. These limits keep their sum below a client's share of a replica's memory
// and streams, beyond which the replica refuses uploads faster than it finishes them.
const (
	maxKeyedBytes     = 8 << 20
	minKeyedWriteSize = maxKeyedBytes / 768
	// Beyond those limits each application has a reserve of 16 calls or 1 MiB, because the calls of another one can wait for a link.
	callReserveBytes    = 1 << 20
	minReservedCallSize = callReserveBytes / 16
)

// keyedLimit bounds a client's keyed writes in flight to one ledger.
type keyedLimit struct {
	bytes *semaphore.Weighted
	// callReserves maps the name of an application to a *semaphore.Weighted of callReserveBytes.
	callReserves sync.Map
	// writeCount is the number of admitted writes without a result, batched ones included.
	writeCount atomic.Int64
	mutex      sync.Mutex
	// outage ends, with its cause, when a write in flight has given up on the ledger. It is then replaced.
	outage       context.Context
	reportOutage context.CancelCauseFunc
}

func (c *Client) getKeyedLimit(ledger ir.LedgerID) *keyedLimit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keyedLimits[ledger] == nil {
		limit := &keyedLimit{bytes: semaphore.NewWeighted(maxKeyedBytes)}
		limit.outage, limit.reportOutage = context.WithCancelCause(context.Background())
		c.keyedLimits[ledger] = limit
	}
	return c.keyedLimits[ledger]
}

// getCallReserve returns nil unless value is a call of a known application.
func (l *keyedLimit) getCallReserve(current *registry.Registry, value ir.Operation) *semaphore.Weighted {
	call, isCall := value.(*ir.Call)
	if !isCall || !isKnownApplication(current, call.Application) {
		return nil
	}
	stored, _ := l.callReserves.LoadOrStore(call.Application, semaphore.NewWeighted(callReserveBytes))
	return stored.(*semaphore.Weighted)
}

// acquire waits until a write of size bytes may start, within l or within reserve, which may be nil. The caller
// passes release the write's error, unless that is the ledger's result. The waiting writes fail with one that has
// stalled, as those in a producer's queue do, so that RequestTimeout bounds them too.
func (l *keyedLimit) acquire(ctx context.Context, size int, reserve *semaphore.Weighted) (release func(error), err error) {
	l.mutex.Lock()
	outage := l.outage
	l.mutex.Unlock()
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(outage, cancel)()
	pool, weight, err := l.acquireBytes(waitCtx, size, reserve)
	if outage.Err() != nil {
		if err == nil {
			pool.Release(weight)
		}
		return nil, context.Cause(outage)
	}
	if err != nil {
		return nil, err
	}
	return l.newReleaseFunction(pool, weight), nil
}

// acquireBytes waits for l.bytes or for reserve, and returns the weight that it holds of the one that was free first.
func (l *keyedLimit) acquireBytes(ctx context.Context, size int, reserve *semaphore.Weighted) (*semaphore.Weighted, int64, error) {
	weight := int64(max(size, minKeyedWriteSize))
	if reserve == nil || ctx.Err() != nil {
		return l.bytes, weight, l.bytes.Acquire(ctx, weight)
	} else if l.bytes.TryAcquire(weight) {
		return l.bytes, weight, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	reserveWeight, reserveErr := int64(min(max(size, minReservedCallSize), callReserveBytes)), make(chan error, 1)
	go func() {
		defer cancel()
		reserveErr <- reserve.Acquire(ctx, reserveWeight)
	}()
	err := l.bytes.Acquire(ctx, weight)
	if cancel(); <-reserveErr != nil {
		return l.bytes, weight, err
	} else if err == nil {
		l.bytes.Release(weight)
	}
	return reserve, reserveWeight, nil
}

// acquireCapacityOrSlot waits for size bytes of l or for one of slots, whichever is free first. An outage does not end
// the wait.
func (l *keyedLimit) acquireCapacityOrSlot(size int, slots chan struct{}) (release func(error)) {
	weight := int64(max(size, minKeyedWriteSize))
	if l.bytes.TryAcquire(weight) {
		return l.newReleaseFunction(l.bytes, weight)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	isAcquired := make(chan bool, 1)
	go func() { isAcquired <- l.bytes.Acquire(ctx, weight) == nil }()
	select {
	case <-isAcquired:
		return l.newReleaseFunction(l.bytes, weight)
	case slots <- struct{}{}:
		if cancel(); <-isAcquired {
			l.bytes.Release(weight)
		}
		return func(error) { <-slots }
	}
}

func (l *keyedLimit) newReleaseFunction(pool *semaphore.Weighted, weight int64) func(error) {
	return func(writeErr error) {
		defer pool.Release(weight)
		if cause := ir.AsError(writeErr, ir.CodeInternal); cause != nil && (&replicaError{cause: cause}).isRetryable() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.reportOutage(cause)
			l.outage, l.reportOutage = context.WithCancelCause(context.Background())
		}
	}
}
