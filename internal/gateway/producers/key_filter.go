package producers

import (
	"bytes"
	"hash/maphash"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
)

const (
	// minFilterWords is the size of a keyFilter on a ledger with few producers: 2 MiB.
	minFilterWords = 1 << 18
	// maxKeysPerWord is the load at which a keyFilter is built again. About 3% of its answers are false positives then.
	maxKeysPerWord = 8
	// scannedKeysPerSend is how many stored producers each keyed send adds to an incomplete keyFilter.
	scannedKeysPerSend = 32
)

// keyFilter is a Bloom filter of the producers' keys, which saves the lookup of a new idempotency key in the store. It
// is not replicated, and no result depends on it. The zero value excludes no key.
//
// Invariant: it has every stored key below scanEnd, or every stored key if isComplete is set.
type keyFilter struct {
	seed       maphash.Seed
	words      []uint64
	keyCount   int
	scanEnd    []byte
	isComplete bool
}

func (f *keyFilter) locateKey(key []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, key)
	return &f.words[(hash>>24)%uint64(len(f.words))], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// addKey must be called for each new producer.
func (f *keyFilter) addKey(key []byte) {
	if f.words != nil {
		word, mask := f.locateKey(key)
		*word |= mask
		f.keyCount++
	}
}

// excludesKey reports whether the store is certain to lack the producer with key.
func (f *keyFilter) excludesKey(key []byte) bool {
	if !f.isComplete && bytes.Compare(key, f.scanEnd) >= 0 {
		return false
	}
	word, mask := f.locateKey(key)
	return *word&mask != mask
}

// extendFilter builds the filter in proportion to sendCount, so that a ledger without keyed sends never has one.
func (t *Table) extendFilter(sendCount int) {
	f := &t.filter
	if f.keyCount >= maxKeysPerWord*len(f.words) {
		*f = keyFilter{seed: maphash.MakeSeed(), words: make([]uint64, max(t.state.ProducerCount/2, minFilterWords))}
	}
	if f.isComplete {
		return
	}
	remainingCount := sendCount * scannedKeysPerSend
	t.block.Store.Scan(persist.AddPrefix(persist.PrefixProducer, f.scanEnd), []byte{persist.PrefixProducer + 1}, func(key, _ []byte) bool {
		if remainingCount--; remainingCount < 0 {
			f.scanEnd = bytes.Clone(key[1:])
			return false
		}
		f.addKey(key[1:])
		return true
	})
	f.isComplete = remainingCount >= 0
}
