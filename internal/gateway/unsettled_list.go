package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

func compareCursors(a, b inspect.UnsettledCursor) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), a.ID.Compare(b.ID.Stream), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
}

// unsettledReader reads a stream's unsettled messages in cursor order, which is the order of their
// sequences. It does not load a message per group, since a client decides how many there are.
type unsettledReader struct {
	stream *outStream
	// remaining holds the candidates after head.
	remaining sequenceSet
	head      inspect.SourceStatus
}

// openUnsettledReader returns a reader of the stream's messages after the cursor, without a head.
func (g *Gateway) openUnsettledReader(
	stream *outStream, after inspect.UnsettledCursor, filter inspect.UnsettledFilter,
) *unsettledReader {
	reader := &unsettledReader{stream: stream}
	for _, group := range stream.Groups {
		if group.NeedsResolution || !filter.NeedsResolutionOnly {
			reader.remaining.Or(&group.Unsettled.Bitmap)
		}
	}
	getSequence := func(rank uint64) uint64 {
		sequence, err := reader.remaining.Select(rank)
		checkStored(err)
		return sequence
	}
	if rank := searchQueue(0, reader.remaining.GetCardinality(), func(rank uint64) bool {
		if after.Height == 0 {
			return true
		}
		id := ir.MessageID{Stream: stream.Stream, Sequence: getSequence(rank)}
		cursor := inspect.UnsettledCursor{Height: g.loadMessage(stream, id.Sequence).first.Height, ID: id}
		return compareCursors(cursor, after) > 0
	}); rank > 0 {
		reader.remaining.RemoveRange(0, getSequence(rank-1)+1)
	}
	return reader
}

// ListUnsettled implements inspect.Gateway. It merges the streams.
func (g *Gateway) ListUnsettled(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (statuses []inspect.SourceStatus) {
	var readers []*unsettledReader // sorted by head
	advanceReader := func(reader *unsettledReader) {
		for !reader.remaining.IsEmpty() {
			sequence := reader.remaining.Minimum()
			reader.remaining.Remove(sequence)
			group := reader.stream.findGroup(sequence)
			reader.head = g.describeUnsettled(reader.stream, group, sequence)
			if !filter.OverdueOnly || group.IsSettlement || reader.head.OverdueAt < now {
				index, _ := slices.BinarySearchFunc(readers, reader, func(a, b *unsettledReader) int {
					return compareCursors(a.head.Cursor, b.head.Cursor)
				})
				readers = slices.Insert(readers, index, reader)
				return
			}
			reader.remaining.AndNot(&group.Unsettled.Bitmap) // the group's later messages are not overdue either
		}
	}
	for _, stream := range g.state.OutStreams {
		if (filter.Application == "" || stream.Stream.Application == filter.Application) &&
			(filter.Destination == "" || g.registry.GetLedgerName(stream.Stream.Destination) == filter.Destination) {
			advanceReader(g.openUnsettledReader(stream, after, filter))
		}
	}
	for len(readers) > 0 && len(statuses) < limit {
		oldest := readers[0]
		statuses, readers = append(statuses, oldest.head), readers[1:]
		advanceReader(oldest)
	}
	return statuses
}
