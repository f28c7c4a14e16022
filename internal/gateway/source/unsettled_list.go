package source

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/retry"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// maxListedPayloadBytes ends a page of unsettled messages. A status is read together with its payload,
// so the number of messages alone does not bound the time of a page.
const maxListedPayloadBytes = 8 << 20

// maxSkippedCount ends a page in which that many messages do not match the filter.
const maxSkippedCount = 1000

// minCachedPayloadBytes is the size from which a message is in heightCache. The backlog limit thus bounds the cache.
const minCachedPayloadBytes = 4 << 10

func compareCursors(a, b inspect.UnsettledCursor) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), a.ID.Compare(b.ID.Stream), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
}

// unsettledScan is a position in one stream's unsettled messages, whose sequences are in cursor order.
type unsettledScan struct {
	stream *outStream
	// sequences has the messages of the groups that can match the filter.
	sequences seqset.Set
	// cursor is that of the next message.
	cursor inspect.UnsettledCursor
	// status is that of the next message, or nil if it is not loaded.
	status *inspect.SourceStatus
}

// loadCursor returns the cursor of an unsettled message. It adds the size of a payload that it loads for
// heightCache to payloadBytes.
func (s *Source) loadCursor(stream *outStream, sequence uint64, payloadBytes *int) inspect.UnsettledCursor {
	height, isCached := stream.heightCache[sequence]
	if !isCached {
		message := stream.LoadMessage(sequence)
		if height = message.First.Height; len(message.Payload) >= minCachedPayloadBytes {
			if stream.heightCache == nil {
				stream.heightCache = map[uint64]uint64{}
			}
			stream.heightCache[sequence] = height
			*payloadBytes += len(message.Payload)
		}
	}
	return inspect.UnsettledCursor{Height: height, ID: ir.MessageID{Stream: stream.Stream, Sequence: sequence}}
}

// startScan returns a scan of stream and its first sequence after the cursor, which is 0 if there is none.
// The result is invalid if payloadBytes has reached maxListedPayloadBytes.
func (s *Source) startScan(
	stream *outStream, after inspect.UnsettledCursor, filter inspect.UnsettledFilter, payloadBytes *int,
) (*unsettledScan, uint64) {
	if filter.Application != "" && stream.Stream.Application != filter.Application ||
		filter.Destination != "" && s.block.Registry.GetLedgerName(stream.Stream.Destination) != filter.Destination {
		return nil, 0
	}
	scan := &unsettledScan{stream: stream}
	for _, group := range stream.listGroups() {
		if group.NeedsResolution || !filter.NeedsResolutionOnly {
			scan.sequences.Or(&group.Unsettled)
		}
	}
	getSequence := func(rank uint64) uint64 {
		sequence, err := scan.sequences.Select(rank)
		persist.CheckStored(err)
		return sequence
	}
	count := scan.sequences.GetCardinality()
	rank := persist.SearchQueue(0, count, func(rank uint64) bool {
		return after.Height == 0 || *payloadBytes >= maxListedPayloadBytes ||
			compareCursors(s.loadCursor(stream, getSequence(rank), payloadBytes), after) > 0
	})
	if rank == count {
		return nil, 0
	}
	return scan, getSequence(rank)
}

// ReadUnsettledPage implements the method of inspect.Gateway. It merges one scan per stream.
func (s *Source) ReadUnsettledPage(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (page inspect.UnsettledPage) {
	var scans []*unsettledScan
	payloadBytes := 0
	loadStatus := func(scan *unsettledScan, sequence uint64) {
		status := s.describeUnsettled(scan.stream, scan.stream.findGroup(sequence), sequence)
		scan.status, scan.cursor = &status, status.Cursor
		payloadBytes += status.PayloadSize
	}
	insertScan := func(scan *unsettledScan) {
		index, _ := slices.BinarySearchFunc(scans, scan, func(a, b *unsettledScan) int {
			return compareCursors(a.cursor, b.cursor)
		})
		scans = slices.Insert(scans, index, scan)
	}
	for _, stream := range s.state.OutStreams {
		if scan, sequence := s.startScan(stream, after, filter, &payloadBytes); sequence > 0 {
			scan.cursor = s.loadCursor(stream, sequence, &payloadBytes)
			insertScan(scan)
		}
		if after.Height == 0 {
			payloadBytes = 0 // An empty first page would have no cursor, and would end the list.
		} else if payloadBytes >= maxListedPayloadBytes {
			return inspect.UnsettledPage{Next: after} // The next search continues from heightCache.
		}
	}
	for skippedCount := 0; len(scans) > 0; {
		if len(page.Statuses) >= limit || skippedCount >= maxSkippedCount || payloadBytes > maxListedPayloadBytes {
			return page
		}
		oldest := scans[0]
		scans, page.Next = slices.Delete(scans, 0, 1), oldest.cursor
		if oldest.status == nil {
			loadStatus(oldest, page.Next.ID.Sequence)
		}
		group := oldest.stream.findGroup(page.Next.ID.Sequence)
		switch {
		case !filter.OverdueOnly || group.IsSettlement || oldest.status.OverdueAt < now:
			page.Statuses = append(page.Statuses, *oldest.status)
		case now.Sub(oldest.status.SavedAt) <= retry.OverdueSlack:
			// No round trip is shorter, so the group's later messages are not overdue, whatever paths they took.
			oldest.sequences.AndNot(&group.Unsettled)
		default:
			skippedCount++
		}
		for _, sequence := range oldest.sequences.List(page.Next.ID.Sequence+1, 1) {
			loadStatus(oldest, sequence)
			insertScan(oldest)
		}
	}
	return inspect.UnsettledPage{Statuses: page.Statuses}
}

// ListUnsettled implements the method of inspect.Gateway.
func (s *Source) ListUnsettled(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (statuses []inspect.SourceStatus) {
	for {
		page := s.ReadUnsettledPage(after, limit-len(statuses), filter, now)
		statuses, after = append(statuses, page.Statuses...), page.Next
		if len(statuses) >= limit || after.Height == 0 {
			return statuses
		}
	}
}
