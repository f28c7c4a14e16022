package destination

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// closeEarlierIncarnations lets the watermark pass the sequences that the source skipped, once the source has
// settled all that it kept of its earlier incarnations. No message of a lost block executes after that.
func (d *Destination) closeEarlierIncarnations(stream *inStream, settled uint64) {
	if settled <= stream.Decided.Watermark {
		return
	}
	if offset := d.block.GetSequenceOffset(stream.Stream.Source, settled); offset > stream.Decided.Watermark {
		d.markUnknown(stream, offset+1)
	}
}

// closeSupersededIncarnations gives an unknown outcome to the undecided messages from before the incarnation of the
// highest received one, once the source has left that incarnation too. It may have lost such a message, which its sender
// then sent again, and a later restore from a newer backup brings that message back. sequence is that of a new attempt.
func (d *Destination) closeSupersededIncarnations(stream *inStream, sequence uint64) {
	highest := max(stream.HighestDecided, stream.span.high, stream.ReceivedOffset)
	if max(highest, sequence) < ir.IncarnationSpan || !d.block.HasRulesV5() {
		return
	}
	offset := d.block.GetSequenceOffset(stream.Stream.Source, highest)
	if offset > stream.Decided.Watermark && offset < d.block.Registry.GetLedger(stream.Stream.Source).Incarnation.GetOffset() {
		d.markUnknown(stream, offset+1)
	}
	stream.ReceivedOffset = max(stream.ReceivedOffset, d.block.GetSequenceOffset(stream.Stream.Source, sequence))
}

// ApplyStreamEnds gives an unknown outcome to every message of the source that a lost block may have executed.
func (d *Destination) ApplyStreamEnds(ends *ir.StreamEnds) *ir.Error {
	if err := d.restore.AcceptStreamEnds(ends); err != nil {
		return err
	}
	for _, end := range ends.Ends {
		id := ir.Stream{Source: ends.Source, Destination: d.block.LedgerID, Application: end.Application}
		stream := d.openInStream(id)
		if first := stream.Decided.Watermark + 1; first < end.Next {
			lost := inspect.SequenceRange{Stream: stream.Stream, First: first, Last: end.Next - 1}
			d.restore.AddUnknownRange(lost)
			d.markUnknown(stream, end.Next)
		}
	}
	if d.block.HasRulesV3() {
		d.closeStalledChannelsV1(ends.Source)
	}
	return nil
}
