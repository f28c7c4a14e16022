package links

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A reader that traces a message knows the sender's height but not the sublink. A height therefore counts as
// accepted only once every sublink has passed it.

// arrival is the record of an accepted batch.
type arrival struct {
	inspect.AcceptedBatch
	overlap ir.Overlap
}

func (a arrival) encode() []byte {
	record := wire.AppendUint(wire.AppendUint(wire.AppendUint(make([]byte, 0, 24), a.SenderHeight), a.Height), a.Time)
	if a.overlap.OpenHeight == 0 {
		return record
	}
	return wire.AppendUint(wire.AppendUint(record, a.overlap.OpenHeight), uint64(a.overlap.Siblings))
}

func (c *cursor) loadArrival(index uint64) (a arrival) {
	reader := wire.NewReader(c.arrivals.Read(index))
	a.SenderHeight, a.Height, a.Time = reader.Uint(), reader.Uint(), ir.Time(reader.Uint())
	if reader.Remaining() > 0 {
		a.overlap = ir.Overlap{OpenHeight: reader.Uint(), Siblings: ir.SublinkSet(reader.Uint())}
	}
	checkStored(reader.Finish())
	return a
}

// loadNewest returns the last arrival, or zero.
func (c *cursor) loadNewest() arrival {
	if c.arrivals.First() == c.arrivals.Next() {
		return arrival{}
	}
	return c.loadArrival(c.arrivals.Next() - 1)
}

// getPassedHeight returns the sender's height that every sublink is known to have reached.
func (l *Inbound) getPassedHeight() (height uint64) {
	for _, c := range l.cursors {
		newest := c.loadNewest()
		height = max(height, newest.overlap.GetPassedHeight(newest.SenderHeight))
	}
	return height
}

// FindArrival says whether the batches of senderHeight are accepted, and in which block the last sublink's was.
func (l *Inbound) FindArrival(senderHeight uint64) inspect.Arrival {
	var found, expected ir.SublinkSet
	var latest arrival
	for _, c := range l.cursors {
		index := statemachine.SearchQueueFromEnd(c.arrivals.First(), c.arrivals.Next(), func(index uint64) bool {
			return c.loadArrival(index).SenderHeight >= senderHeight
		})
		if index == c.arrivals.Next() {
			continue
		}
		if a := c.loadArrival(index); a.SenderHeight == senderHeight {
			found, expected = found|1<<c.Sublink, expected|a.overlap.Siblings
			if a.Height > latest.Height {
				latest = a
			}
		}
	}
	if found != 0 && expected&^found == 0 {
		return inspect.Arrival{Accepted: true, Height: latest.Height, Time: latest.Time}
	}
	passedHeight := l.getPassedHeight()
	return inspect.Arrival{Accepted: passedHeight > 0 && senderHeight <= passedHeight}
}

// ListArrivals returns the newest limit batches among the heights that every sublink has reached.
func (l *Inbound) ListArrivals(limit int) (batches []inspect.AcceptedBatch, isTruncated bool) {
	passedHeight := l.getPassedHeight()
	for _, c := range l.cursors {
		first := c.arrivals.First()
		end := statemachine.SearchQueueFromEnd(first, c.arrivals.Next(), func(index uint64) bool {
			return c.loadArrival(index).SenderHeight > passedHeight
		})
		start := end - min(end-first, uint64(limit))
		isTruncated = isTruncated || start > first
		for index := start; index < end; index++ {
			batches = append(batches, c.loadArrival(index).AcceptedBatch)
		}
	}
	if len(l.Others) > 0 {
		slices.SortStableFunc(batches, func(a, b inspect.AcceptedBatch) int {
			return cmp.Or(cmp.Compare(a.SenderHeight, b.SenderHeight), cmp.Compare(b.Height, a.Height))
		})
	}
	return batches[max(len(batches)-limit, 0):], isTruncated || len(batches) > limit
}

// PruneArrivals keeps the newest retainedCount arrivals of each sublink.
func (l *Inbound) PruneArrivals(retainedCount uint64) {
	for _, c := range l.cursors {
		c.arrivals.Release(c.arrivals.Next() - min(c.arrivals.Next(), retainedCount))
	}
}
