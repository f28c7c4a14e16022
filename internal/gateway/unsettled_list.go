package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// maxListedPayloadBytes ends a page of unsettled messages. A status is read together with its payload,
// so the number of messages alone does not bound the time of a page.
const maxListedPayloadBytes = 8 << 20

func compareCursors(a, b inspect.UnsettledCursor) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), a.ID.Compare(b.ID.Stream), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
}

// unsettledScan is a position in one stream's unsettled messages, whose sequences are in cursor order.
type unsettledScan struct {
	stream *outStream
	// sequences has the messages of the groups that can match the filter.
	sequences sequenceSet
	// status and group are of the next message.
	status inspect.SourceStatus
	group  *routeGroup
}

// startScan returns a scan of stream and its first sequence after the cursor, which is 0 if there is none.
func (g *Gateway) startScan(
	stream *outStream, after inspect.UnsettledCursor, filter inspect.UnsettledFilter,
) (*unsettledScan, uint64) {
	if filter.Application != "" && stream.Stream.Application != filter.Application ||
		filter.Destination != "" && g.registry.GetLedgerName(stream.Stream.Destination) != filter.Destination {
		return nil, 0
	}
	scan := &unsettledScan{stream: stream}
	for _, group := range stream.Groups {
		if group.NeedsResolution || !filter.NeedsResolutionOnly {
			scan.sequences.Or(&group.Unsettled.Bitmap)
		}
	}
	getSequence := func(rank uint64) uint64 {
		sequence, err := scan.sequences.Select(rank)
		checkStored(err)
		return sequence
	}
	count := scan.sequences.GetCardinality()
	rank := searchQueue(0, count, func(rank uint64) bool {
		if after.Height == 0 {
			return true
		}
		id := ir.MessageID{Stream: stream.Stream, Sequence: getSequence(rank)}
		height := g.loadMessage(stream, id.Sequence).first.Height
		return compareCursors(inspect.UnsettledCursor{Height: height, ID: id}, after) > 0
	})
	if rank == count {
		return nil, 0
	}
	return scan, getSequence(rank)
}

// ReadUnsettledPage implements inspect.Gateway. It merges one scan per stream.
func (g *Gateway) ReadUnsettledPage(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (page inspect.UnsettledPage) {
	var scans []*unsettledScan
	insertScan := func(scan *unsettledScan, sequence uint64) {
		scan.group = scan.stream.findGroup(sequence)
		scan.status = g.describeUnsettled(scan.stream, scan.group, sequence)
		index, _ := slices.BinarySearchFunc(scans, scan, func(a, b *unsettledScan) int {
			return compareCursors(a.status.Cursor, b.status.Cursor)
		})
		scans = slices.Insert(scans, index, scan)
	}
	for _, stream := range g.state.OutStreams {
		if scan, sequence := g.startScan(stream, after, filter); sequence > 0 {
			insertScan(scan, sequence)
		}
	}
	for payloadBytes := 0; len(scans) > 0; {
		if len(page.Statuses) >= limit || payloadBytes >= maxListedPayloadBytes {
			return page
		}
		oldest := scans[0]
		scans, page.Next = slices.Delete(scans, 0, 1), oldest.status.Cursor
		payloadBytes += oldest.status.PayloadSize
		if filter.OverdueOnly && !oldest.group.IsSettlement && oldest.status.OverdueAt >= now {
			// The group's later messages are not overdue either.
			oldest.sequences.AndNot(&oldest.group.Unsettled.Bitmap)
		} else {
			page.Statuses = append(page.Statuses, oldest.status)
		}
		for _, sequence := range oldest.sequences.list(page.Next.ID.Sequence+1, 1) {
			insertScan(oldest, sequence)
		}
	}
	return inspect.UnsettledPage{Statuses: page.Statuses}
}

// ListUnsettled implements inspect.Gateway.
func (g *Gateway) ListUnsettled(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (statuses []inspect.SourceStatus) {
	for {
		page := g.ReadUnsettledPage(after, limit-len(statuses), filter, now)
		statuses, after = append(statuses, page.Statuses...), page.Next
		if len(statuses) >= limit || after.Height == 0 {
			return statuses
		}
	}
}
