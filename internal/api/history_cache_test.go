package api

import (
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// loadCountingGateway counts the loads of the history records that it locates.
type loadCountingGateway struct {
	*gateway.Gateway
	loadCount *atomic.Int64
}

func (g loadCountingGateway) LocateDecision(id ir.MessageID, position uint64) inspect.Candidate {
	candidate := g.Gateway.LocateDecision(id, position)
	load := candidate.History.Ranges[0].Load
	candidate.History.Ranges[0].Load = func() ([][]byte, error) {
		g.loadCount.Add(1)
		return load()
	}
	return candidate
}

func TestConcurrentProofsOfOneBlockLoadItOnce(t *testing.T) {
	f := newReadFixture(t)
	f.replica.catchUp()
	destination := f.network.GetLedger("B")
	ids := f.network.GetLedger("A").Send(200, &ir.Send{Destination: destination.ID, Application: inbox.Name})
	f.replica.catchUp()
	records := destination.ReadLog(inspect.LogHistory, 0, 1<<20).Records
	history, err := ir.DecodeHistory(f.network.Registry.Network(), records[len(records)-1])
	if err != nil {
		t.Fatal(err)
	}
	var loadCount atomic.Int64
	f.replica.machine = loadCountingGateway{destination.Gateway, &loadCount}
	c := getCaller(newClientContext(t, "admin"))
	var group sync.WaitGroup
	for _, id := range ids {
		ctx := newClientContext(t, "admin")
		getCaller(ctx).quota = c.quota
		group.Go(func() {
			proof, err := f.buildProof(ctx, &hopgatev1.GetProofRequest{Id: f.network.Registry.FormatMessageID(id)})
			expected, _ := history.BuildJourney(history.Find(id))
			if err != nil || !reflect.DeepEqual(proof.Journey, expected) {
				t.Errorf("message %d has another journey than in its record, with the error %v", id.Sequence, err)
			}
		})
	}
	if group.Wait(); loadCount.Load() != 1 {
		t.Errorf("the record was loaded %d times, expected once", loadCount.Load())
	}
}

func TestHistoryCacheEvictsTheLeastRecentlyUsedRecord(t *testing.T) {
	var cache historyCache
	for index := range uint64(3) {
		cache.addRecord(nil, index, &inspect.HistoryRecord{MemorySize: historyCacheBytes / 2})
		cache.getRecord(nil, 0)
	}
	if cache.getRecord(nil, 0) == nil || cache.getRecord(nil, 1) != nil || cache.getRecord(nil, 2) == nil {
		t.Errorf("the cache has the entries %v, expected 0 and 2", cache.entries)
	}
}

// The two networks stand for the states of one replica before and after a forced recovery that lost the block.
func TestHistoryCacheDoesNotOutliveItsGateway(t *testing.T) {
	f := newReadFixture(t)
	f.replica.catchUp()
	for _, payload := range []string{"lost", "kept"} {
		other := newReadFixture(t)
		other.replica.catchUp()
		destination := other.network.GetLedger("B")
		ids := other.network.GetLedger("A").Send(200, &ir.Send{Destination: destination.ID, Application: inbox.Name, Payload: []byte(payload)})
		other.replica.catchUp()
		f.replica.machine = destination.Gateway
		expected, _ := destination.BuildProof(ids[0])
		proof, err := f.buildProof(newClientContext(t, "admin"), &hopgatev1.GetProofRequest{Id: f.network.Registry.FormatMessageID(ids[0])})
		if err != nil || !reflect.DeepEqual(proof.Journey, expected.Journey) {
			t.Errorf("the proof of the %s message has another journey than its record, with the error %v", payload, err)
		}
	}
}
