package links

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Outbox is the sender's side of one sublink: the batches that no cursor has released.
type Outbox struct {
	Sublink ir.Sublink `json:",omitzero"`
	// OldestHeight and OldestTime are of the oldest batch, or 0 if there is none.
	OldestHeight uint64
	OldestTime   ir.Time
	// SkippedCount is the number of sequences that no batch has taken.
	SkippedCount uint64

	// batches has encoded deliveries, indexed by their sequence.
	batches statemachine.Queue
	// timestamps has the height and time of the newest batches, so that a release reads no batch. It has
	// those of all batches, unless the state was saved without this queue.
	timestamps statemachine.Queue
	// packets wait for the next checkpoint.
	packets []*ir.Packet
}

func getQueue(store statemachine.Store, prefix string, id ir.SublinkID) statemachine.Queue {
	if id.Index() == 0 {
		return store.Queue(fmt.Sprintf("%s/%d", prefix, id.Link()))
	}
	return store.Queue(fmt.Sprintf("%s/%d/%d", prefix, id.Link(), id.Index()))
}

// checkStored stops the replica if a record that this package wrote cannot be decoded.
func checkStored(err error) {
	if err != nil {
		panic(statemachine.Fault{Err: fmt.Errorf("link state: %w", err)})
	}
}

func (o *Outbox) attach(store statemachine.Store, link ir.LinkID) {
	id := link.Sublink(o.Sublink)
	o.batches = statemachine.OffsetQueue{Queue: getQueue(store, "outbox", id), Offset: &o.SkippedCount}
	o.timestamps = getQueue(store, "timestamps", id)
}

// GetRange returns the sequences [first, next) of the batches.
func (o *Outbox) GetRange() (first, next uint64) { return o.batches.First(), o.batches.Next() }

// ReadBatch returns an encoded ir.Delivery without evidence, or nil outside the range.
func (o *Outbox) ReadBatch(sequence uint64) []byte { return o.batches.Read(sequence) }

// IsBatchCold reports whether ReadBatch may wait for the disk for this batch alone.
func (o *Outbox) IsBatchCold(sequence uint64) bool { return o.batches.NeedsLogRead(sequence) }

// PrefetchBatches starts to load count batches from the sequence first on.
func (o *Outbox) PrefetchBatches(first, count uint64) { o.batches.Prefetch(first, count) }

// appendBatch stores delivery, whose encoding is record.
func (o *Outbox) appendBatch(delivery *ir.Delivery, record []byte, window ir.Duration) {
	height, time := delivery.Checkpoint.Height, delivery.Checkpoint.Time
	o.timestamps.Append(wire.AppendUint(wire.AppendUint(make([]byte, 0, 16), height), time))
	if o.batches.First() == o.batches.Next() {
		o.OldestHeight, o.OldestTime = height, time
	}
	if max(window, time.Sub(o.OldestTime)) < statemachine.MaxDerivedAge {
		o.batches.AppendDerived(record, statemachine.Derivation{Sources: delivery.GetSources()})
	} else {
		o.batches.Append(record)
	}
}

// release drops the batches with a sequence below before.
func (o *Outbox) release(before uint64) {
	o.batches.Release(before)
	batchCount := o.batches.Next() - o.batches.First()
	if batchCount > o.timestamps.Next()-o.timestamps.First() {
		oldest, err := ir.DecodeDelivery(o.batches.Read(o.batches.First()))
		checkStored(err)
		o.OldestHeight, o.OldestTime = oldest.Checkpoint.Height, oldest.Checkpoint.Time
		return
	}
	o.OldestHeight, o.OldestTime = 0, 0
	oldestIndex := o.timestamps.Next() - batchCount
	if batchCount > 0 {
		reader := wire.NewReader(o.timestamps.Read(oldestIndex))
		o.OldestHeight, o.OldestTime = reader.Uint(), ir.Time(reader.Uint())
		checkStored(reader.Finish())
	}
	statemachine.ReleaseAndPrefetch(o.timestamps, oldestIndex)
}

// ReleaseThrough drops the batches up to sequence. If that is beyond the last one, the next batch follows
// sequence, because the receiver would drop a lower one as a repeat. It returns the number of skipped sequences.
func (o *Outbox) ReleaseThrough(sequence uint64) (skippedCount uint64) {
	o.release(sequence + 1)
	skippedCount = sequence - min(sequence, o.batches.Next()-1)
	o.SkippedCount += skippedCount
	return skippedCount
}
