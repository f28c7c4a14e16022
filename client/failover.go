package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

const (
	failoverDelayStep = 10 * time.Millisecond
	maxFailoverDelay  = 100 * time.Millisecond
	timeoutMemory     = 5 * time.Second
)

var errSilent = errors.New("replica is silent")

// failover chooses the replicas and the timeouts for the successive connections of one stream.
type failover struct {
	client *Client
	// failureCount is counted since the last stream that lasted for maxFailoverDelay after its first message.
	failureCount int
	// timeoutCount is counted since the last timeoutMemory without a timeout.
	timeoutCount int
	timedOutAt   time.Time
}

// connection is one stream to one replica. Its context ends when the replica is silent for too long.
type connection struct {
	failover *failover
	replica  *endpoint
	// peers includes replica.
	peers  []*endpoint
	prober prober
	// servesOnFollower is set for a stream that needs no leader.
	servesOnFollower bool
	ctx              context.Context
	cancel           context.CancelCauseFunc
	watchdog         *time.Timer
	// firstMessageAt is zero until the stream has delivered a message.
	firstMessageAt time.Time
	// socket carries the stream, or is nil until it has one.
	socket atomic.Pointer[socket]
}

// getTimeout doubles with every second timeout, so that a slow network still makes progress.
func (f *failover) getTimeout() time.Duration {
	return f.client.config.FailoverTimeout << min(f.timeoutCount/2, 3)
}

// connect returns a connection whose watchdog is running.
func (f *failover) connect(ctx context.Context, replicas replicaSet, index int) *connection {
	ctx, cancel := context.WithCancelCause(ctx)
	opened := &connection{
		failover: f,
		replica:  replicas.endpoints[index],
		peers:    replicas.endpoints,
		cancel:   cancel,
		watchdog: time.AfterFunc(f.getTimeout(), func() { cancel(errSilent) }),
	}
	opened.ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		opened.socket.Store(info.Conn.(secureSocket).NetConn().(*socket))
	}})
	return opened
}

// handle runs process for a received message. The watchdog does not count that time.
func (c *connection) handle(process func() error) error {
	c.watchdog.Stop()
	c.prober.stopProbes()
	defer c.scheduleProbes()
	if c.firstMessageAt.IsZero() {
		c.firstMessageAt = time.Now()
	}
	if c.failover.timeoutCount > 0 && time.Since(c.failover.timedOutAt) > timeoutMemory {
		c.failover.timeoutCount = 0
	}
	defer c.watchdog.Reset(c.failover.getTimeout())
	return process()
}

// recordDuration ends the backoff unless the stream was short. A replica that answers and then ends the stream at once
// would otherwise be retried without a delay.
func (c *connection) recordDuration() {
	if !c.firstMessageAt.IsZero() && time.Since(c.firstMessageAt) >= maxFailoverDelay {
		c.failover.failureCount = 0
	}
}

// detachFromFailover lets another goroutine use the connection, while its failover goes on to the next replica.
func (c *connection) detachFromFailover() {
	c.recordDuration()
	c.failover = new(*c.failover)
}

// close ends the connection and classifies err, the reason for it.
func (c *connection) close(err error) *replicaError {
	c.watchdog.Stop()
	c.prober.stopProbes()
	defer c.cancel(nil)
	c.recordDuration()
	if failure, ok := errors.AsType[*replicaError](context.Cause(c.ctx)); ok {
		return failure
	}
	if errors.Is(context.Cause(c.ctx), errSilent) {
		// net/http would open the next stream on the same socket, whose path may have lost its state.
		if used := c.socket.Load(); used != nil {
			used.closeIfSilent(c.failover.getTimeout() / 2)
		}
		return &replicaError{
			cause:  ir.Errorf(ir.CodeUnavailable, "replica %s was silent for %v", c.replica.name, c.failover.getTimeout()),
			silent: true,
		}
	}
	return convertError(c.replica, err)
}

// selectNext waits for a short backoff after the replica at index failed, and returns the index to try next.
func (f *failover) selectNext(ctx context.Context, replicas replicaSet, index int, failure *replicaError) int {
	if retryAfter := failure.cause.RetryAfter; retryAfter > 0 { // Only a leader names one.
		timeutil.Sleep(ctx, retryAfter.Std())
		return index
	}
	if failure.silent {
		f.timeoutCount, f.timedOutAt = f.timeoutCount+1, time.Now()
		replicas.endpoints[index].markSuspect(f.client.config.FailoverTimeout)
	}
	if f.failureCount++; failure.silent || f.failureCount >= len(replicas.endpoints) && !failure.answered {
		f.client.startDiscovery()
	}
	if f.failureCount > 2 || failure.answered && failure.leader == "" {
		timeutil.Sleep(ctx, min(time.Duration(f.failureCount)*failoverDelayStep, maxFailoverDelay))
	}
	if leader := replicas.findIndex(failure.leader); leader >= 0 && !replicas.endpoints[leader].isSuspect() {
		return leader
	}
	return replicas.selectFrom(index + 1)
}
