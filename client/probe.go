package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// A busy ledger replaces a hung leader in half of FailoverTimeout. A busy stream that falls silent therefore asks the
// other replicas who leads. A stream that carries only heartbeats never does, so a slow network costs no requests.
const (
	// A stream is busy after minBusyMessageCount messages with no gap above maxBusyGap.
	minBusyMessageCount = 10
	maxBusyGap          = 250 * time.Millisecond
	// probeDelay is the silence before the first probe. It exceeds the replicas' heartbeat interval.
	probeDelay    = 400 * time.Millisecond
	probeInterval = 50 * time.Millisecond
	// probeMargin is how much later than a peer a working replica answers a probe, beyond twice that peer's latency.
	probeMargin = 100 * time.Millisecond
)

// prober times the probes of one connection.
type prober struct {
	busyMessageCount int
	handledAt        time.Time
	// stop ends the timer and the probes. It is nil unless one of them runs.
	stop func()
}

// stopProbes runs when a message has arrived or the connection ends.
func (p *prober) stopProbes() {
	if p.stop != nil {
		p.stop()
		p.stop = nil
	}
	if p.busyMessageCount++; time.Since(p.handledAt) > maxBusyGap {
		p.busyMessageCount = 0
	}
}

// scheduleProbes runs when a message has been handled.
func (c *connection) scheduleProbes() {
	if c.prober.handledAt = time.Now(); c.prober.busyMessageCount < minBusyMessageCount {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	timer := time.AfterFunc(probeDelay, func() { c.probeReplicas(ctx) })
	c.prober.stop = func() {
		timer.Stop()
		cancel()
	}
}

type probeAnswer struct {
	replica *endpoint
	status  *hopgatev1.GetReplicaStatusResponse
	latency time.Duration
}

// probe sends nothing to answers if the request fails.
func (e *endpoint) probe(ctx context.Context, answers chan<- probeAnswer) {
	startedAt := time.Now()
	response, err := e.service.GetReplicaStatus(ctx, connect.NewRequest(&hopgatev1.GetReplicaStatusRequest{}))
	if err != nil {
		return
	}
	select {
	case answers <- probeAnswer{replica: e, status: response.Msg, latency: time.Since(startedAt)}:
	case <-ctx.Done():
	}
}

// probeReplicas ends the connection before its timeout if a peer follows another leader, while the connection's replica
// does not answer or believes that it leads. A stream that needs no leader also leaves a leader that does not answer.
// Silence alone is no such evidence, because the client may be slow.
func (c *connection) probeReplicas(ctx context.Context) {
	startedAt, answers, ticks := time.Now(), make(chan probeAnswer), time.Tick(probeInterval)
	go c.replica.probe(ctx, answers)
	for tickCount, isLeader := 0, false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if tickCount++; c.peers[tickCount%len(c.peers)] != c.replica {
				go c.peers[tickCount%len(c.peers)].probe(ctx, answers)
			}
		case answer := <-answers:
			switch leader := answer.status.Leader; {
			case answer.replica == c.replica:
				if isLeader = answer.status.IsLeader; !isLeader {
					return
				}
			case leader != "" && (leader != c.replica.name || c.servesOnFollower && !isLeader) &&
				(isLeader || time.Since(startedAt) > 2*answer.latency+probeMargin):
				cause := ir.Errorf(ir.CodeUnavailable, "replica %s is silent, and %s leads", c.replica.name, leader)
				c.cancel(&replicaError{cause: cause, leader: leader, silent: true})
			}
		}
	}
}
