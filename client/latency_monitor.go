package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// A replica that is slow but not silent never causes a failover. So the client times a small linearizable read on each
// replica that carries a stream. That read waits for all that delays the stream: the connection, the replica's log and its
// Apply. Streams and reads move to a peer that answers it in less than half the time, if that recurs.
const (
	// A whole second could always miss the bursts of a stream.
	latencyCheckInterval, lossCheckInterval = 700 * time.Millisecond, 200 * time.Millisecond
	// A loss adds lossWeight to a replica's score, and any other check subtracts 1. So a replica that loses more than a fifth
	// of its checks reaches maxScore.
	lossWeight, maxScore = 4, 12
	// latencyMargin is the difference that is not worth a move.
	latencyMargin = 25 * time.Millisecond
	// If the client's own link is full, the replica with the stream always loses. So each move doubles the time to the next check.
	maxMoveInterval = 5 * time.Minute
)

// latencyMonitor decides when a client's streams leave one replica.
type latencyMonitor struct {
	// replacement gets a new pointer whenever the open streams should move to the replica with that name.
	replacement atomic.Pointer[string]

	mutex       sync.Mutex
	isChecking  bool
	nextCheckAt time.Time
	score       int
	// peerLatency is at most that of the fastest peer in the last race. It spares a distant client a race in each check.
	peerLatency time.Duration
	// moveInterval is the delay of the first check after the last move to this replica, or 0 once it has passed one.
	moveInterval time.Duration
}

func getLossLatency(peerLatency time.Duration) time.Duration { return 2*peerLatency + latencyMargin }

// startLatencyCheck checks the replica at index in the background, if that is due.
func (c *Client) startLatencyCheck(replicas replicaSet, index int) {
	m := &replicas.endpoints[index].monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isChecking || time.Now().Before(m.nextCheckAt) {
		return
	}
	m.isChecking = true
	lastPeerLatency := m.peerLatency * 7 / 8
	go func() {
		winner, peerLatency := c.raceReplicas(replicas, index, lastPeerLatency)
		if interval := m.recordRace(winner != index, peerLatency); interval > 0 {
			replacement := replicas.endpoints[winner]
			replacement.monitor.recordMove(interval)
			replicas.reader.CompareAndSwap(int32(index), int32(winner))
			m.replacement.Store(new(replacement.name))
		}
	}()
}

// recordRace ends a check. It returns the moveInterval of the winner if the streams should move there, and otherwise 0.
func (m *latencyMonitor) recordRace(isLost bool, peerLatency time.Duration) (moveInterval time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !isLost {
		m.score, m.moveInterval = max(m.score-1, 0), 0
	} else if m.score += lossWeight; m.score >= maxScore {
		m.score, moveInterval = 0, min(2*max(m.moveInterval, latencyCheckInterval), maxMoveInterval)
	}
	m.isChecking, m.peerLatency, m.nextCheckAt = false, peerLatency, time.Now().Add(latencyCheckInterval)
	if m.score > 0 {
		m.nextCheckAt = time.Now().Add(lossCheckInterval)
	}
	return moveInterval
}

func (m *latencyMonitor) recordMove(interval time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.score, m.moveInterval, m.nextCheckAt = 0, interval, time.Now().Add(interval)
}

// raceReplicas returns the index of a peer that is far faster than the replica at index, or else index, and the new
// peerLatency. It asks the peers only if the replica would lose at the last one.
func (c *Client) raceReplicas(replicas replicaSet, index int, lastPeerLatency time.Duration) (winner int, peerLatency time.Duration) {
	ctx, cancel := context.WithTimeout(c.lifetime, c.config.FailoverTimeout)
	defer cancel()
	answers, startedAt := make(chan int, len(replicas.endpoints)), time.Now()
	askReplica := func(asked int) {
		request := connect.NewRequest(&hopgatev1.ListRevisionsRequest{After: c.Registry().Revision()})
		if _, err := replicas.endpoints[asked].service.ListRevisions(ctx, request); err == nil {
			answers <- asked
		} else if asked == index {
			cancel() // A refusal, as for the client's load, says nothing about the replica's streams.
		}
	}
	go askReplica(index)
	// awaitAnswer returns -1 at deadline or the end of ctx.
	awaitAnswer := func(deadline <-chan time.Time) int {
		select {
		case answered := <-answers:
			return answered
		case <-deadline:
		case <-ctx.Done():
		}
		return -1
	}
	if awaitAnswer(time.After(getLossLatency(lastPeerLatency))) == index || ctx.Err() != nil {
		return index, min(lastPeerLatency, time.Since(startedAt))
	}
	racedAt := time.Now()
	for peer := range replicas.endpoints {
		if peer != index && (!c.config.PreferFollowers || peer != int(replicas.leader.Load())) {
			go askReplica(peer)
		}
	}
	winner, peerLatency = awaitAnswer(nil), time.Since(racedAt)
	answered := winner
	for deadline := time.After(time.Until(startedAt.Add(getLossLatency(peerLatency)))); answered >= 0 && answered != index; {
		answered = awaitAnswer(deadline)
	}
	if answered == index || ctx.Err() != nil {
		winner = index
	}
	return winner, peerLatency
}
