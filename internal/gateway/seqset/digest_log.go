package seqset

import (
	"encoding/binary"
	"fmt"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// RetainedDigests is how many sequences below the settled watermark keep their digests.
	RetainedDigests = 1 << 14
	// maxDigestRuns bounds the queues of one DigestLog.
	maxDigestRuns = 8
	// digestReleaseSize is the least number of records for which a release is worth its index lookup,
	// and the most keys that one release deletes.
	digestReleaseSize = 256
)

// DigestLog maps a stream's recent sequences to message digests, without a key per message.
//
// A path is FIFO, so the sequences arrive as a few interleaved increasing runs. Each run is a sorted
// queue. A sequence that extends none of them gets a key.
type DigestLog struct {
	// RunEnds holds the last sequence of each run, in decreasing order.
	RunEnds []uint64
	// Keyed holds the sequences whose record is under a key.
	Keyed Set
	// ReleasedThrough is the sequence up to which the last release allowed records to be dropped.
	ReleasedThrough uint64

	stream ir.Stream
	store  statemachine.Store
	runs   []statemachine.Queue
	// buffer is the memory of one encoded record.
	buffer [binary.MaxVarintLen64 + 1 + len(ir.Hash{})]byte
}

// DigestRecord is an entry of a DigestLog. The zero value is no entry.
type DigestRecord struct {
	Sequence uint64
	Digest   ir.Hash
	// HasResult is set by a destination if the message's outcome has a result.
	HasResult bool
}

func decodeDigestRecord(encoded []byte) DigestRecord {
	reader := wire.NewReader(encoded)
	record := DigestRecord{Sequence: reader.Uint(), HasResult: reader.Bool(), Digest: reader.Hash()}
	persist.CheckStored(reader.Finish())
	return record
}

// Attach connects a new or decoded log to its queues in store.
func (d *DigestLog) Attach(store statemachine.Store, stream ir.Stream) {
	d.store, d.stream = store, stream
	for range d.RunEnds {
		d.openRun()
	}
}

func (d *DigestLog) openRun() {
	name := fmt.Sprintf("digests/%d/%d/%d/%s", len(d.runs), d.stream.Source, d.stream.Destination, d.stream.Application)
	d.runs = append(d.runs, d.store.Queue(name))
}

// Add stores the record of a sequence that has none.
func (d *DigestLog) Add(record DigestRecord) {
	encoded := append(wire.AppendBool(wire.AppendUint(d.buffer[:0], record.Sequence), record.HasResult), record.Digest[:]...)
	for index := range maxDigestRuns {
		if index == len(d.runs) {
			d.RunEnds = append(d.RunEnds, 0)
			d.openRun()
		}
		if d.RunEnds[index] < record.Sequence {
			d.RunEnds[index] = record.Sequence
			d.runs[index].Append(encoded)
			return
		}
	}
	d.releaseKeys(2) // more than this call adds, so that the release keeps up at any rate
	d.Keyed.Add(record.Sequence)
	d.store.Set(persist.GetMessageKey(persist.PrefixDigest, d.stream, record.Sequence), encoded)
}

// Get returns the digest of sequence if it is retained.
func (d *DigestLog) Get(sequence uint64) (ir.Hash, bool) {
	record := d.FindRecord(sequence)
	return record.Digest, record.Sequence != 0
}

// FindRecord returns the record of sequence, or the zero value.
func (d *DigestLog) FindRecord(sequence uint64) DigestRecord {
	for runIndex, run := range d.runs {
		start := d.getLowestIndex(runIndex, sequence)
		if start == run.Next() {
			continue
		}
		record := decodeDigestRecord(run.Read(start))
		if record.Sequence < sequence {
			record = decodeDigestRecord(run.Read(persist.SearchQueueFromStart(start+1, run.Next(), func(index uint64) bool {
				return decodeDigestRecord(run.Read(index)).Sequence >= sequence
			})))
		}
		if record.Sequence == sequence {
			return record
		}
	}
	if d.Keyed.Contains(sequence) {
		return decodeDigestRecord(d.store.Get(persist.GetMessageKey(persist.PrefixDigest, d.stream, sequence)))
	}
	return DigestRecord{}
}

// getLowestIndex returns an index below which a run has only lower sequences than sequence. It reads
// no record, and is exact for a run without gaps.
func (d *DigestLog) getLowestIndex(runIndex int, sequence uint64) uint64 {
	run, end := d.runs[runIndex], d.RunEnds[runIndex]
	if sequence > end {
		return run.Next()
	}
	return run.Next() - min(end-sequence+1, run.Next()-run.First())
}

// Prefetch starts to load count records of the first run, from sequence on.
func (d *DigestLog) Prefetch(sequence, count uint64) {
	if len(d.runs) > 0 {
		d.runs[0].Prefetch(d.getLowestIndex(0, sequence), count)
	}
}

// Release drops records that are more than RetainedDigests below the watermark settled.
func (d *DigestLog) Release(settled uint64) { d.ReleaseBeyond(settled, RetainedDigests) }

// ReleaseBeyond is Release with retainedCount, which is above 0, for RetainedDigests.
func (d *DigestLog) ReleaseBeyond(settled, retainedCount uint64) {
	d.ReleasedThrough = settled - min(settled, retainedCount)
	for runIndex, run := range d.runs {
		if before := d.getLowestIndex(runIndex, d.ReleasedThrough+1); before-run.First() >= min(digestReleaseSize, retainedCount) {
			run.Release(before)
		}
	}
	d.releaseKeys(digestReleaseSize)
}

func (d *DigestLog) releaseKeys(limit int) {
	for ; limit > 0 && !d.Keyed.IsEmpty() && d.Keyed.Minimum() <= d.ReleasedThrough; limit-- {
		sequence := d.Keyed.Minimum()
		d.Keyed.Remove(sequence)
		d.store.Delete(persist.GetMessageKey(persist.PrefixDigest, d.stream, sequence))
	}
}
