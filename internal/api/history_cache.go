package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

const (
	historyCacheBytes   = 64 << 20
	historyCacheRecords = 256
	// historyCacheTimeout is the time without a lookup after which the cache returns its memory.
	historyCacheTimeout = 10 * time.Second
	// minCachedSize is the least memory size of a cached record. A smaller one decodes in less time
	// than its request takes.
	minCachedSize = 32 << 10
)

// historyCache keeps the most recently used history records decoded, so that the statuses and proofs
// of one block share one decoding and one Merkle tree. A record never changes and has no certificate;
// each request still locates it in the gateway, which checks the caller and the pruning.
type historyCache struct {
	mutex sync.Mutex
	// gateway is the one that has located the entries. A replica opens another when it replaces its state, and after a
	// forced recovery that state can have another record at the same index.
	gateway inspect.Gateway
	// entries is ordered by last use, oldest first.
	entries []cachedHistory
	size    int
	expiry  *time.Timer
}

type cachedHistory struct {
	index  uint64
	record *inspect.HistoryRecord
}

// getRecord returns the record at index, or nil.
func (c *historyCache) getRecord(gateway inspect.Gateway, index uint64) *inspect.HistoryRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position := slices.IndexFunc(c.entries, func(entry cachedHistory) bool { return entry.index == index })
	if position < 0 || gateway != c.gateway {
		return nil
	}
	found := c.entries[position]
	c.entries = append(slices.Delete(c.entries, position, position+1), found)
	c.expiry.Reset(historyCacheTimeout)
	return found.record
}

// addRecord keeps record even if it alone exceeds historyCacheBytes.
func (c *historyCache) addRecord(gateway inspect.Gateway, index uint64, record *inspect.HistoryRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if gateway != c.gateway {
		c.gateway, c.entries, c.size = gateway, nil, 0
	}
	c.size += record.MemorySize
	for len(c.entries) >= historyCacheRecords || len(c.entries) > 0 && c.size > historyCacheBytes {
		c.size -= c.entries[0].record.MemorySize
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, cachedHistory{index: index, record: record})
	if c.expiry == nil {
		c.expiry = time.AfterFunc(historyCacheTimeout, c.removeAll)
	}
	c.expiry.Reset(historyCacheTimeout)
}

func (c *historyCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gateway, c.entries, c.size = nil, nil, 0
}

// decodeCandidate sets candidate.Record if the candidate has located one.
func (s *server) decodeCandidate(ctx context.Context, candidate *inspect.Candidate) *ir.Error {
	index := candidate.History.First
	if len(candidate.History.Ranges) == 0 {
		return nil
	}
	if candidate.Record = s.history.getRecord(candidate.Gateway, index); candidate.Record != nil {
		return nil
	}
	decoder, err := getCaller(ctx).decoders.acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer decoder.close()
	// Concurrent requests for one record wait for the first of them.
	if candidate.Record = s.history.getRecord(candidate.Gateway, index); candidate.Record != nil {
		return nil
	}
	if err := s.loadPage(ctx, inspect.LogHistory, &candidate.History); err != nil {
		return err
	}
	if err := candidate.DecodeRecord(); err != nil {
		return err
	}
	if candidate.Record != nil && candidate.Record.MemorySize >= minCachedSize {
		// After pruning, loadPage has read a later record than index.
		s.history.addRecord(candidate.Gateway, candidate.History.First, candidate.Record)
	}
	return nil
}
