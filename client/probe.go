package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const (
	streamHeartbeatInterval = 300 * time.Millisecond
	// probeInterval is the time between probes, and from a missed heartbeat to the first one.
	probeInterval = 40 * time.Millisecond
	// probeMargin is how much later than a peer a working replica answers a probe, beyond that peer's latency.
	probeMargin = 120 * time.Millisecond
)

// getProbeDelay returns the silence after which probes start.
func (f *failover) getProbeDelay() time.Duration {
	return streamHeartbeatInterval + f.heartbeatLag + probeInterval
}

// recordSilence keeps a distant client, whose heartbeats are always late, from probing before each of them.
func (f *failover) recordSilence(silence time.Duration) {
	f.heartbeatLag = max(silence-streamHeartbeatInterval, f.heartbeatLag*7/8)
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

// probeReplicas ends the silent connection to the replica at index before its timeout, if a peer follows another
// leader while that replica does not answer or believes that it leads. Silence alone is no such evidence, because the
// network or the client may be slow.
func (c *connection) probeReplicas(replicas replicaSet, index int) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	startedAt, messageCount, answers := time.Now(), c.messageCount.Load(), make(chan probeAnswer)
	go c.replica.probe(ctx, answers)
	for ticks, isLeader := time.Tick(probeInterval), false; ; {
		var answer probeAnswer
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case answer = <-answers:
		}
		switch leader := answer.status.GetLeader(); {
		case c.messageCount.Load() != messageCount:
			return
		case answer.replica == nil:
			if index++; replicas.endpoints[index%len(replicas.endpoints)] == c.replica {
				index++
			}
			go replicas.endpoints[index%len(replicas.endpoints)].probe(ctx, answers)
		case answer.replica == c.replica:
			if isLeader = answer.status.IsLeader; !isLeader {
				return
			}
		case leader != "" && leader != c.replica.name &&
			(isLeader || time.Since(startedAt) > 2*answer.latency+probeMargin):
			cause := ir.Errorf(ir.CodeUnavailable, "replica %s is silent, and %s leads", c.replica.name, leader)
			c.cancel(&replicaError{cause: cause, leader: leader, silent: true})
		}
	}
}
