package producers

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestFilterExcludesNewKeysAndNeverAStoredOne(t *testing.T) {
	context := &block.Context{Config: block.Config{Store: storage.NewMemoryStore()}, Ledger: &registry.Ledger{}}
	state, shares := &State{}, &ClientShares{}
	table := Open(context, nil, state, shares)
	getKey := func(index int) []byte {
		return EncodeKey(&ir.ClientTransaction{Sender: "alice", Producer: ir.DeriveProducerID("alice", strconv.Itoa(index))})
	}
	keyCount := 0
	saveKeys := func(count int) {
		for end := keyCount + count; keyCount < end; keyCount++ {
			table.saveKeyRecord(&producer{key: getKey(keyCount), sender: "alice"}, 1, ir.Hash{}, ir.OperationResult{})
		}
	}
	saveKeys(1000)
	for _, cause := range []string{"a restart", "a full filter"} {
		if cause == "a restart" {
			table = Open(context, nil, state, shares)
		} else {
			table.filter.keyCount = maxKeysPerWord * minFilterWords
		}
		for isComplete := false; !isComplete; isComplete = table.filter.isComplete {
			table.extendFilter(1)
			saveKeys(3)
			for index := range keyCount {
				if !table.loadProducer(getKey(index), &ir.ClientTransaction{}).isKnown {
					t.Fatalf("after %s, key %d of %d is unknown", cause, index, keyCount)
				}
			}
		}
		excludedCount := 0
		for index := range 1000 {
			if table.filter.excludesKey(getKey(-1 - index)) {
				excludedCount++
			}
		}
		if excludedCount < 900 {
			t.Errorf("after %s, the filter excludes %d of 1000 new keys", cause, excludedCount)
		}
	}
}
