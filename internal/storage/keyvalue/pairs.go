package keyvalue

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

// batchRecordOverhead bounds the kind, the key prefix and the two lengths of a record in a pebble.Batch.
const batchRecordOverhead = 12

// Pairs is the ordered map of a statemachine.Store. Writes stay in memory until a commit. Except for
// NewCommitBatch and WriteFrozen, its methods belong to the Store's goroutine.
type Pairs struct {
	db                      *Database
	dirtyPairs, frozenPairs *overlay
	dirtyBytes              int
	pairCache               pairCache
	// gaps, like pairCache, is right only for the keys that the commit in progress does not write.
	gaps gapList
	// pairJobs holds the prefetches that started after the last commit finished.
	pairJobs   []*diskfile.Job[[]storedPair]
	key        []byte
	background sync.WaitGroup
}

// NewPairs returns the pairs in db, of which it caches up to cacheBytes.
func NewPairs(db *Database, cacheBytes int) *Pairs {
	return &Pairs{
		db:          db,
		dirtyPairs:  newOverlay(),
		frozenPairs: newOverlay(),
		pairCache:   pairCache{capacity: cacheBytes},
	}
}

// WaitForJobs returns once no prefetch uses the database.
func (p *Pairs) WaitForJobs() { p.background.Wait() }

// GetDirtyBytes returns the memory held by the writes since the last BeginCommit.
func (p *Pairs) GetDirtyBytes() int { return p.dirtyBytes }

// Get implements statemachine.Store.
func (p *Pairs) Get(key []byte) []byte {
	if value, isFound := p.dirtyPairs.values[string(key)]; isFound {
		return value
	}
	if value, isFound := p.frozenPairs.values[string(key)]; isFound {
		return value
	}
	if p.gaps.containsKey(key) {
		return nil
	}
	p.collectPairs()
	if value := p.pairCache.values[string(key)]; value != nil {
		return value
	}
	p.key = append(append(p.key[:0], PrefixPair), key...)
	value, err := p.db.GetValue(p.key)
	storage.RaiseFault(err)
	if value != nil {
		p.pairCache.addPair(string(key), value)
	} else {
		storage.RaiseFault(p.gaps.addGap(p.db, key))
	}
	return value
}

// Set implements statemachine.Store.
func (p *Pairs) Set(key, value []byte) {
	storage.RequireNonEmpty("value", value)
	p.dirtyBytes += p.dirtyPairs.setValue(string(key), slices.Clip(bytes.Clone(value)))
}

// Delete implements statemachine.Store.
func (p *Pairs) Delete(key []byte) {
	if p.gaps.containsKey(key) && p.frozenPairs.values[string(key)] == nil {
		p.dirtyBytes += p.dirtyPairs.removeKey(string(key))
	} else {
		p.dirtyBytes += p.dirtyPairs.setValue(string(key), nil)
	}
}

func getPairBounds(start, end []byte) *pebble.IterOptions {
	bounds := pebble.IterOptions{LowerBound: append([]byte{PrefixPair}, start...), UpperBound: []byte{PrefixPair + 1}}
	if end != nil {
		bounds.UpperBound = append([]byte{PrefixPair}, end...)
	}
	return &bounds
}

// Scan implements statemachine.Store.
func (p *Pairs) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if !storage.IsBefore(string(start), end) {
		return
	}
	stored, err := p.db.NewIter(getPairBounds(start, end))
	storage.RaiseFault(p.db.WrapError(err))
	defer stored.Close()
	merged := mergedIterator{stored: stored, overlays: [...]*overlay{p.dirtyPairs, p.frozenPairs}}
	for merged.seek(start); merged.advance() && storage.IsBefore(string(merged.key), end); {
		if merged.value != nil && !visit(merged.key, merged.value) {
			return
		}
	}
	storage.RaiseFault(p.db.WrapError(stored.Error()))
}

// Prefetch implements statemachine.Store.
func (p *Pairs) Prefetch(start, end []byte, count int) {
	if !storage.IsBefore(string(start), end) || len(p.pairJobs) >= maxPairJobCount {
		return
	}
	bounds := getPairBounds(start, end)
	p.pairJobs = append(p.pairJobs, diskfile.StartJob(&p.background, func() (pairs []storedPair) {
		stored, err := p.db.NewIter(bounds)
		if err != nil {
			return nil
		}
		defer stored.Close()
		for stored.First(); stored.Valid() && len(pairs) < count; stored.Next() {
			value, err := stored.ValueAndErr()
			if err != nil {
				break
			}
			pairs = append(pairs, storedPair{key: string(stored.Key()[1:]), value: bytes.Clone(value)})
		}
		return pairs
	}))
}

// collectPairs adds the results of the finished jobs to the cache.
func (p *Pairs) collectPairs() {
	for len(p.pairJobs) > 0 && p.pairJobs[0].IsDone.Load() {
		for _, pair := range p.pairJobs[0].Result {
			p.pairCache.addPair(pair.key, pair.value)
		}
		p.pairJobs[0], p.pairJobs = nil, p.pairJobs[1:]
	}
}

// BeginCommit freezes the writes so far.
func (p *Pairs) BeginCommit() {
	p.dirtyPairs.sortKeys()
	p.frozenPairs, p.dirtyPairs, p.dirtyBytes = p.dirtyPairs, newOverlay(), 0
}

// NewCommitBatch returns a batch with capacity for the frozen writes and the queues' index entries. A batch that
// grows by doubling allocates up to four times its content. It may run on any goroutine.
func (p *Pairs) NewCommitBatch() *pebble.Batch {
	size := 0
	for key, value := range p.frozenPairs.values {
		size += batchRecordOverhead + len(key) + len(value)
	}
	return p.db.NewBatchWithSize(size + size/8)
}

// WriteFrozen adds the frozen writes to batch. It may run on any goroutine.
func (p *Pairs) WriteFrozen(batch *pebble.Batch) (err error) {
	var storedKey []byte
	p.frozenPairs.keys.Scan(func(key string) bool {
		storedKey = append(append(storedKey[:0], PrefixPair), key...)
		if value := p.frozenPairs.values[key]; value == nil {
			err = batch.Delete(storedKey, nil)
		} else {
			err = batch.Set(storedKey, value, nil)
		}
		return err == nil
	})
	return err
}

// FinishCommit drops the frozen writes, which the database must have by now.
func (p *Pairs) FinishCommit() {
	// A job that is still running may return values from before this commit.
	p.collectPairs()
	p.pairJobs, p.gaps = nil, nil
	p.pairCache.applyWrites(p.frozenPairs)
	p.frozenPairs = newOverlay()
}
