package gateway

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxWaitingRuns bounds the queues of one waitingRecords.
	maxWaitingRuns = 4
	// A run holds about maxRunAmplification times its live bytes, plus runSlackBytes.
	maxRunAmplification, runSlackBytes = 4, 256 << 10
	// waitingPrefetchCount is the number of records that are loaded ahead of a sequential drain.
	waitingPrefetchCount = 512
)

// waitingRecords maps the sequences of a stream's waiting messages to their records.
//
// Messages start and stop waiting in nearly the order of their sequences, so the records form a few sorted
// queues, and a bitmap's rank gives a record's index. Only a record that extends no queue, or that outlives most
// of its queue, gets a key.
type waitingRecords struct {
	Runs []*waitingRun `json:",omitempty"`

	stream ir.Stream
	store  statemachine.Store
}

// waitingRun is a queue of records in the order of their sequences.
type waitingRun struct {
	// Stored has the sequence of each record of queue. Live is the subset that was not removed.
	Stored, Live sequenceSet
	LiveBytes    uint64

	queue statemachine.Queue
}

func (r *waitingRun) getIndex(sequence uint64) uint64 {
	return r.queue.First() + r.Stored.Rank(sequence) - 1
}

func (w *waitingRecords) attach(store statemachine.Store, stream ir.Stream) {
	w.store, w.stream = store, stream
	for index, run := range w.Runs {
		run.queue = w.openQueue(index)
	}
}

func (w *waitingRecords) openQueue(runIndex int) statemachine.Queue {
	return w.store.Queue(fmt.Sprintf("waiting/%d/%d/%s", runIndex, w.stream.Source, w.stream.Application))
}

func (w *waitingRecords) getKey(sequence uint64) []byte {
	return getMessageKey(prefixWaiting, w.stream, sequence)
}

// findRun returns the run that has the record of sequence, or nil.
func (w *waitingRecords) findRun(sequence uint64) *waitingRun {
	for _, run := range w.Runs {
		if run.Live.Contains(sequence) {
			return run
		}
	}
	return nil
}

// addRecord stores the record of a sequence that has none.
func (w *waitingRecords) addRecord(sequence uint64, record []byte) {
	for index := range maxWaitingRuns {
		if index == len(w.Runs) {
			w.Runs = append(w.Runs, &waitingRun{queue: w.openQueue(index)})
		}
		if run := w.Runs[index]; run.Stored.IsEmpty() || run.Stored.Maximum() < sequence {
			run.Stored.Add(sequence)
			run.Live.Add(sequence)
			run.LiveBytes += uint64(len(record))
			run.queue.Append(record)
			return
		}
	}
	w.store.Set(w.getKey(sequence), record)
}

// getRecord returns the record of sequence, or nil.
func (w *waitingRecords) getRecord(sequence uint64) []byte {
	if run := w.findRun(sequence); run != nil {
		return run.queue.Read(run.getIndex(sequence))
	}
	return w.store.Get(w.getKey(sequence))
}

// removeRecord deletes the record of sequence, which has size bytes. It returns the bytes that it has moved to keys.
// They exceed size by less than one record, so the work is bounded and still frees space faster than removals waste it.
func (w *waitingRecords) removeRecord(sequence, size uint64) (movedBytes uint64) {
	run := w.findRun(sequence)
	if run == nil {
		w.store.Delete(w.getKey(sequence))
		return 0
	}
	run.removeRecord(sequence, size)
	for movedBytes < size && run.queue.Size() > maxRunAmplification*run.LiveBytes+runSlackBytes {
		oldest, record := run.Live.Minimum(), run.queue.Read(run.queue.First())
		w.store.Set(w.getKey(oldest), record)
		run.removeRecord(oldest, uint64(len(record)))
		movedBytes += uint64(len(record))
	}
	return movedBytes
}

// removeRecord keeps the invariant that the first record of the queue is live.
func (r *waitingRun) removeRecord(sequence, size uint64) {
	r.Live.Remove(sequence)
	r.LiveBytes -= size
	switch {
	case r.Live.IsEmpty():
		r.queue.Release(r.queue.Next())
		r.Stored.Clear()
	case sequence == r.Stored.Minimum():
		previous, oldest := r.queue.First(), r.Live.Minimum()
		r.queue.Release(r.getIndex(oldest))
		r.Stored.RemoveRange(sequence, oldest)
		if first := r.queue.First(); previous/waitingPrefetchCount != first/waitingPrefetchCount {
			r.queue.Prefetch(first, 2*waitingPrefetchCount)
		}
	}
}
