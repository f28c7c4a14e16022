package explorer

import (
	"context"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// refreshInterval is the shortest time between two reads of one cache. It is just below the
	// front end's polling interval.
	refreshInterval = 900 * time.Millisecond
	// fetchTimeout is how long a ledger may take before it counts as unreachable.
	fetchTimeout = 4 * time.Second
	// responseTimeout is how long a request waits for its reads. Later results go into the next response.
	responseTimeout = 350 * time.Millisecond
	// maxAge is the age above which a result is no longer shown as current.
	maxAge = 15 * time.Second
)

// result is a cache's content. Value is the zero value if IsLoading or Error is set.
type result[T any] struct {
	Value     T      `json:"value"`
	Error     string `json:"error,omitempty"`
	IsLoading bool   `json:"loading,omitempty"`
}

// cache shares one read of a ledger among all viewers. It has no timer: only requests cause reads.
type cache[T any] struct {
	// fetch gets the last successful value, which it must not modify.
	fetch func(ctx context.Context, previous T) (T, error)
	// interval is the shortest time between two fetches, if it exceeds refreshInterval.
	interval time.Duration

	mutex                sync.Mutex
	value                T
	err                  error
	startedAt, updatedAt time.Time
	// pending is closed when the running fetch ends. It is nil if none runs.
	pending chan struct{}
}

// refresh starts a fetch unless one is running or recent. It returns a channel that is closed when
// the running fetch ends, or nil if there is none or the last one failed: a dead ledger delays no page.
func (c *cache[T]) refresh(ctx context.Context) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil && time.Since(c.startedAt) >= max(refreshInterval, c.interval) {
		c.pending, c.startedAt = make(chan struct{}), time.Now()
		go c.update(ctx, c.value)
	}
	if c.err != nil {
		return nil
	}
	return c.pending
}

func (c *cache[T]) update(ctx context.Context, previous T) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	value, err := c.fetch(ctx, previous)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err, c.updatedAt = err, time.Now()
	if err == nil {
		c.value = value
	}
	close(c.pending)
	c.pending = nil
}

func (c *cache[T]) getResult() result[T] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case time.Since(c.updatedAt) > maxAge+c.interval:
		return result[T]{IsLoading: true}
	case c.err != nil:
		return result[T]{Error: ir.AsError(c.err, ir.CodeUnavailable).Detail}
	}
	return result[T]{Value: c.value}
}

type refresher interface {
	refresh(context.Context) <-chan struct{}
}

// refreshAll refreshes caches in parallel, and waits for at most responseTimeout.
func refreshAll(ctx context.Context, caches ...refresher) {
	var fetches []<-chan struct{}
	for _, entry := range caches {
		if done := entry.refresh(ctx); done != nil {
			fetches = append(fetches, done)
		}
	}
	timeout := time.After(responseTimeout)
	for _, done := range fetches {
		select {
		case <-done:
		case <-timeout:
			return
		}
	}
}

// ledgerCaches are the caches of one ledger.
type ledgerCaches struct {
	overview   cache[samples]
	replicas   cache[[]replicaView]
	unsettled  cache[[]*client.Status]
	executions cache[executionLog]
	refusals   cache[refusalLog]
}

// getCaches requires the name of a registered ledger, which bounds the number of caches.
func (s *server) getCaches(ledgerName string) *ledgerCaches {
	entry, isFound := s.caches.Load(ledgerName)
	if !isFound {
		reader := ledgerReader{network: s.network, name: ledgerName}
		created := &ledgerCaches{}
		created.overview.fetch, created.replicas.fetch, created.unsettled.fetch = reader.fetchOverview, reader.fetchReplicas, reader.fetchUnsettled
		created.executions.fetch = reader.fetchExecutions
		created.refusals.fetch = func(ctx context.Context, _ refusalLog) (refusalLog, error) {
			return s.fetchRefusals(ctx, ledgerName)
		}
		entry, _ = s.caches.LoadOrStore(ledgerName, created)
	}
	return entry.(*ledgerCaches)
}

// loadAll refreshes one cache of every ledger and returns the results by ledger name.
func loadAll[T any](s *server, selectCache func(*ledgerCaches) *cache[T]) map[string]result[T] {
	ledgers := s.network.Registry().GetAllRecords().Ledgers
	var caches []refresher
	for _, ledger := range ledgers {
		caches = append(caches, selectCache(s.getCaches(ledger.Name)))
	}
	refreshAll(s.lifetime, caches...)
	results := map[string]result[T]{}
	for _, ledger := range ledgers {
		results[ledger.Name] = selectCache(s.getCaches(ledger.Name)).getResult()
	}
	return results
}
