package gateway

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// retainedDigests is how many sequences below the settled watermark keep their digests.
	retainedDigests = 1 << 14
	// maxDigestRuns bounds the queues of one digestLog.
	maxDigestRuns = 8
	// digestReleaseSize is the least number of records for which a release is worth its index lookup,
	// and the most keys that one release deletes.
	digestReleaseSize = 256
)

// digestLog maps a stream's recent sequences to message digests, without a key per message.
//
// A path is FIFO, so the sequences arrive as a few interleaved increasing runs. Each run is a sorted
// queue. A sequence that extends none of them gets a key.
type digestLog struct {
	// RunEnds holds the last sequence of each run, in decreasing order.
	RunEnds []uint64
	// Keyed holds the sequences whose record is under a key.
	Keyed sequenceSet
	// ReleasedThrough is the sequence up to which the last release allowed records to be dropped.
	ReleasedThrough uint64

	stream ir.Stream
	store  statemachine.Store
	runs   []statemachine.Queue
	buffer []byte
}

// digestRecord is an entry of a digestLog. The zero value is no entry.
type digestRecord struct {
	sequence uint64
	digest   ir.Hash
	// hasResult is set by a destination if the message's outcome has a result.
	hasResult bool
}

func decodeDigestRecord(encoded []byte) digestRecord {
	reader := wire.NewReader(encoded)
	record := digestRecord{sequence: reader.Uint(), hasResult: reader.Bool(), digest: reader.Hash()}
	persist.CheckStored(reader.Finish())
	return record
}

func (d *digestLog) attach(store statemachine.Store, stream ir.Stream) {
	d.store, d.stream = store, stream
	for range d.RunEnds {
		d.openRun()
	}
}

func (d *digestLog) openRun() {
	name := fmt.Sprintf("digests/%d/%d/%d/%s", len(d.runs), d.stream.Source, d.stream.Destination, d.stream.Application)
	d.runs = append(d.runs, d.store.Queue(name))
}

// add stores the record of a sequence that has none.
func (d *digestLog) add(record digestRecord) {
	d.buffer = wire.AppendBool(wire.AppendUint(d.buffer[:0], record.sequence), record.hasResult)
	d.buffer = append(d.buffer, record.digest[:]...)
	for index := range maxDigestRuns {
		if index == len(d.runs) {
			d.RunEnds = append(d.RunEnds, 0)
			d.openRun()
		}
		if d.RunEnds[index] < record.sequence {
			d.RunEnds[index] = record.sequence
			d.runs[index].Append(d.buffer)
			return
		}
	}
	d.releaseKeys(2) // more than this call adds, so that the release keeps up at any rate
	d.Keyed.Add(record.sequence)
	d.store.Set(persist.GetMessageKey(persist.PrefixDigest, d.stream, record.sequence), d.buffer)
}

// get returns the digest of sequence if it is retained.
func (d *digestLog) get(sequence uint64) (ir.Hash, bool) {
	record := d.findRecord(sequence)
	return record.digest, record.sequence != 0
}

func (d *digestLog) findRecord(sequence uint64) digestRecord {
	for runIndex, run := range d.runs {
		start := d.getLowestIndex(runIndex, sequence)
		if start == run.Next() {
			continue
		}
		record := decodeDigestRecord(run.Read(start))
		if record.sequence < sequence {
			record = decodeDigestRecord(run.Read(persist.SearchQueueFromStart(start+1, run.Next(), func(index uint64) bool {
				return decodeDigestRecord(run.Read(index)).sequence >= sequence
			})))
		}
		if record.sequence == sequence {
			return record
		}
	}
	if d.Keyed.Contains(sequence) {
		return decodeDigestRecord(d.store.Get(persist.GetMessageKey(persist.PrefixDigest, d.stream, sequence)))
	}
	return digestRecord{}
}

// getLowestIndex returns an index below which a run has only lower sequences than sequence. It reads
// no record, and is exact for a run without gaps.
func (d *digestLog) getLowestIndex(runIndex int, sequence uint64) uint64 {
	run, end := d.runs[runIndex], d.RunEnds[runIndex]
	if sequence > end {
		return run.Next()
	}
	return run.Next() - min(end-sequence+1, run.Next()-run.First())
}

// prefetch starts to load count records of the first run, from sequence on.
func (d *digestLog) prefetch(sequence, count uint64) {
	if len(d.runs) > 0 {
		d.runs[0].Prefetch(d.getLowestIndex(0, sequence), count)
	}
}

// release drops records that are more than retainedDigests below the watermark settled.
func (d *digestLog) release(settled uint64) {
	d.ReleasedThrough = settled - min(settled, retainedDigests)
	for runIndex, run := range d.runs {
		if before := d.getLowestIndex(runIndex, d.ReleasedThrough+1); before-run.First() >= digestReleaseSize {
			run.Release(before)
		}
	}
	d.releaseKeys(digestReleaseSize)
}

func (d *digestLog) releaseKeys(limit int) {
	for ; limit > 0 && !d.Keyed.IsEmpty() && d.Keyed.Minimum() <= d.ReleasedThrough; limit-- {
		sequence := d.Keyed.Minimum()
		d.Keyed.Remove(sequence)
		d.store.Delete(persist.GetMessageKey(persist.PrefixDigest, d.stream, sequence))
	}
}
