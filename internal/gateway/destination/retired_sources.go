package destination

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// ListOpenUnknownRanges returns what a lost block may have executed of the retired sources, whose stream ends never
// arrive: every sequence from a stream's first undecided one.
func (d *Destination) ListOpenUnknownRanges() (ranges []inspect.SequenceRange) {
	for _, source := range d.restore.ListSourcesWithoutEnds() {
		last := (d.block.Registry.GetLedger(source).Incarnation + 1).GetOffset()
		for _, application := range d.block.Registry.Records().Applications {
			id := ir.Stream{Source: source, Destination: d.block.LedgerID, Application: application.Name}
			lost := inspect.SequenceRange{Stream: id, First: 1, Last: last}
			if stream := d.inStreams.Get(id); stream != nil {
				lost.First = stream.Decided.Watermark + 1
			}
			ranges = append(ranges, lost)
		}
	}
	return ranges
}
