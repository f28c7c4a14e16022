package gateway

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

const testRecordSize = 1000

func newTestRecord(sequence uint64, version int) []byte {
	return append(encodeFields(sequence, uint64(version)), make([]byte, testRecordSize)...)[:testRecordSize]
}

func countStoredKeys(store statemachine.Store) (count int) {
	store.Scan([]byte{0}, []byte{0xff}, func(_, _ []byte) bool { count++; return true })
	return count
}

func TestWaitingRecordsMatchMap(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 0)), storage.NewMemoryStore()
	records, expected := &waitingRecords{}, map[uint64][]byte{}
	records.attach(store, ir.Stream{})
	for step := range 20_000 {
		sequence := 1<<32 - 500 + uint64(step/8+random.IntN(16))
		if actual := records.getRecord(sequence); !bytes.Equal(actual, expected[sequence]) {
			t.Fatalf("step %d: sequence %d has the record %.8x, expected %.8x", step, sequence, actual, expected[sequence])
		}
		if expected[sequence] == nil {
			expected[sequence] = newTestRecord(sequence, step)
			records.addRecord(sequence, expected[sequence])
		} else {
			records.removeRecord(sequence, testRecordSize)
			delete(expected, sequence)
		}
		if step%100 == 0 {
			encoded, err := json.Marshal(records)
			checkStored(err)
			records = &waitingRecords{}
			checkStored(json.Unmarshal(encoded, records))
			records.attach(store, ir.Stream{})
		}
	}
	for sequence := range expected {
		records.removeRecord(sequence, testRecordSize)
	}
	hasRecords := func(run *waitingRun) bool { return run.queue.Size() > 0 }
	if countStoredKeys(store) > 0 || slices.ContainsFunc(records.Runs, hasRecords) {
		t.Fatal("the store has data after the removal of every record")
	}
}

func TestStuckWaitingRecordsDoNotRetainLaterOnes(t *testing.T) {
	const recordCount, stuckInterval = 10_000, 1000
	store, records := storage.NewMemoryStore(), &waitingRecords{}
	records.attach(store, ir.Stream{})
	for sequence := range uint64(recordCount) {
		if records.addRecord(sequence, newTestRecord(sequence, 0)); sequence%stuckInterval != 0 {
			records.removeRecord(sequence, testRecordSize)
		}
		if size := records.Runs[0].queue.Size(); size > runSlackBytes+maxRunAmplification*testRecordSize {
			t.Fatalf("the queue has %d bytes at sequence %d", size, sequence)
		}
	}
	for sequence := uint64(0); sequence < recordCount; sequence += stuckInterval {
		if !bytes.Equal(records.getRecord(sequence), newTestRecord(sequence, 0)) {
			t.Fatalf("sequence %d has lost its record", sequence)
		}
	}
	if count := countStoredKeys(store); count != recordCount/stuckInterval {
		t.Fatalf("%d records have a key, expected only the stuck ones", count)
	}
}
