package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// discoveryInterval is the shortest time between the end of one discovery and the start of the next.
	discoveryInterval = time.Second
	// discoveryBatchSize is the number of ledgers that a discovery asks concurrently.
	discoveryBatchSize = 5
)

// discovery looks for revisions on any ledger, because those of an unreachable ledger's replicas may
// have changed their addresses.
type discovery struct {
	mutex sync.Mutex
	// done is closed at the end of the latest discovery. It is nil once another may start.
	done chan struct{}
}

// startDiscovery starts a discovery if one is due, and returns the channel of the latest.
func (c *Client) startDiscovery() <-chan struct{} {
	d := &c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.done == nil {
		done := make(chan struct{})
		d.done = done
		go func() {
			c.pollAnyLedger()
			close(done)
			time.AfterFunc(discoveryInterval, func() {
				d.mutex.Lock()
				defer d.mutex.Unlock()
				d.done = nil
			})
		}()
	}
	return d.done
}

// pollAnyLedger polls the ledgers in batches until one confirms the registry. The order is random, so that a
// ledger that lacks a revision cannot hide it from every discovery.
func (c *Client) pollAnyLedger() {
	ledgers := c.Registry().Records().Ledgers
	var hasAnswer atomic.Bool
	for batch := range slices.Chunk(rand.Perm(len(ledgers)), discoveryBatchSize) {
		var group sync.WaitGroup
		for _, index := range batch {
			group.Go(func() {
				if _, isConfirmed := c.pollRevisions(ledgers[index].ID); isConfirmed {
					hasAnswer.Store(true)
				}
			})
		}
		if group.Wait(); hasAnswer.Load() {
			return
		}
	}
}

// hasMoved reports whether the client's registry has another address for any of replicas.
func (c *Client) hasMoved(replicas replicaSet) bool {
	return slices.ContainsFunc(replicas.endpoints, func(replica *endpoint) bool {
		return c.Registry().GetProcess(replica.name).APIAddress != replica.address
	})
}

// discoverMove is hasMoved after a discovery, or the end of ctx.
func (c *Client) discoverMove(ctx context.Context, replicas replicaSet) bool {
	select {
	case <-c.startDiscovery():
	case <-ctx.Done():
	}
	return c.hasMoved(replicas)
}
