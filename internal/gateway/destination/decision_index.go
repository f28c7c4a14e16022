package destination

import "github.com/fallowmere/hopgate/internal/gateway/persist"

// maxScannedSpans bounds the spans that one findSpan scans. A delayed message has one for each block
// that decided later messages of its stream.
const maxScannedSpans = 256

// decisionSpan says which of a stream's sequences one history record may hold. A stream's spans
// replace an index with a key per message: highest and watermark never decrease, so the search for
// a sequence starts by bisection and ends once the watermark has passed it.
type decisionSpan struct {
	historyIndex uint64
	// low and high bound the sequences that the block decided.
	low, high uint64
	// highest is the stream's highest decided sequence after the block; watermark is from before it.
	highest, watermark uint64
}

func (s *decisionSpan) add(sequence, watermark uint64) {
	if s.high == 0 {
		s.low, s.watermark = sequence, watermark
	}
	s.low, s.high = min(s.low, sequence), max(s.high, sequence)
}

func (s *inStream) loadSpan(index uint64) (span decisionSpan) {
	persist.DecodeFields(s.index.Read(index), &span.historyIndex, &span.low, &span.high, &span.highest, &span.watermark)
	return span
}

// IndexDecisions records that the history record at historyIndex has the decisions of the current block.
func (d *Destination) IndexDecisions(historyIndex uint64) {
	for _, stream := range d.decidingStreams {
		span := stream.span
		stream.HighestDecided, stream.span = max(stream.HighestDecided, span.high), decisionSpan{}
		d.block.AppendFields(stream.index, historyIndex, span.low, span.high, stream.HighestDecided, span.watermark)
	}
	d.decidingStreams = d.decidingStreams[:0]
}

// findSpan returns the first retained history record, of a span at or after minIndex, that may hold the
// decision of sequence, or 0. The search continues at the span nextIndex, unless that is 0.
func (d *Destination) findSpan(stream *inStream, sequence, minIndex uint64) (historyIndex, nextIndex uint64) {
	start := max(minIndex, persist.SearchQueueFromEnd(stream.index.First(), stream.index.Next(), func(index uint64) bool {
		return stream.loadSpan(index).highest >= sequence
	}))
	for index := start; index < stream.index.Next(); index++ {
		if index == start+maxScannedSpans {
			return 0, index
		}
		span := stream.loadSpan(index)
		if span.watermark >= sequence {
			break
		}
		if span.low <= sequence && sequence <= span.high && span.historyIndex >= d.history.GetFirstRecordIndex() {
			return span.historyIndex, index + 1
		}
	}
	return 0, 0
}

// PruneIndex releases the spans of pruned history records.
func (d *Destination) PruneIndex() {
	for _, stream := range d.state.InStreams {
		if first := stream.index.First(); first < stream.index.Next() && d.history.GetFirstRecordIndex() > 1 {
			persist.ReleaseAndPrefetch(stream.index, persist.SearchQueueFromStart(first, stream.index.Next(), func(index uint64) bool {
				return stream.loadSpan(index).historyIndex >= d.history.GetFirstRecordIndex()
			}))
		}
	}
}
