package backlog

import (
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// messageQueue addresses a queue, whose indices are dense, by the sequences of a stream that skips some.
type messageQueue struct {
	records statemachine.Queue
	skipped *[]*seqset.UnknownRange
}

// getIndex returns the index of the first record whose sequence is at least sequence.
func (q messageQueue) getIndex(sequence uint64) uint64 {
	index := sequence
	for _, skipped := range *q.skipped {
		index -= min(sequence, skipped.End) - min(sequence, skipped.First)
	}
	return index
}

func (q messageQueue) getSequence(index uint64) uint64 {
	sequence := index
	for _, skipped := range *q.skipped {
		if sequence >= skipped.First {
			sequence += skipped.End - skipped.First
		}
	}
	return sequence
}

// First, Next, Append and Read are those of statemachine.Queue, in sequences. Read takes no skipped one.
func (q messageQueue) First() uint64               { return q.getSequence(q.records.First()) }
func (q messageQueue) Next() uint64                { return q.getSequence(q.records.Next()) }
func (q messageQueue) Append(record []byte)        { q.records.Append(record) }
func (q messageQueue) Read(sequence uint64) []byte { return q.records.Read(q.getIndex(sequence)) }
