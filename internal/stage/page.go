package stage

import (
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// Path answers GET on a replica's API address with an encoded Page. Its query parameter is "cursor".
	Path = "/debug/stages"
	// MaxPageSize bounds an encoded Page.
	MaxPageSize = 48 * MaxSpanCount

	pageVersion = 1
	minSpanSize = 5
)

// Page is a result of Recorder.ListSpans, with the state of its replica.
type Page struct {
	// LeaderName is empty if the replica knows no leader.
	LeaderName string
	NextCursor uint64
	Spans      []Span
	// Overhead has every execution that the replica has applied since its process started.
	Overhead Histogram
}

// Encode returns the page's encoding, which has durations in whole microseconds.
func (p *Page) Encode() []byte {
	buffer := wire.AppendBytes(append(make([]byte, 0, 256+20*len(p.Spans)), pageVersion), p.LeaderName)
	buffer = wire.AppendUint(wire.AppendUint(buffer, p.NextCursor), len(p.Spans))
	for _, span := range p.Spans {
		buffer = wire.AppendUint(wire.AppendUint(buffer, span.Stage), span.BlockTime)
		buffer = wire.AppendUint(buffer, span.Duration.Microseconds())
		buffer = wire.AppendUint(wire.AppendUint(buffer, span.Origin.Link), span.Origin.EarliestAt)
	}
	for _, count := range p.Overhead.BucketCounts {
		buffer = wire.AppendUint(buffer, count)
	}
	return wire.AppendUint(buffer, math.Float64bits(p.Overhead.SumSeconds))
}

// DecodePage is the inverse of Encode.
func DecodePage(encoded []byte) (Page, error) {
	reader := wire.NewReader(encoded)
	reader.Version(pageVersion)
	page := Page{LeaderName: ir.ReadName(reader), NextCursor: reader.Uint()}
	page.Spans = make([]Span, reader.Count(minSpanSize))
	for index := range page.Spans {
		page.Spans[index] = Span{
			Stage:     Stage(reader.Bounded(uint64(Count - 1))),
			BlockTime: ir.ReadTime(reader),
			Duration:  time.Duration(reader.Bounded(math.MaxInt64/1000)) * time.Microsecond,
			Origin:    Origin{Link: ir.LinkID(reader.Uint32()), EarliestAt: ir.ReadTime(reader)},
		}
	}
	for index := range page.Overhead.BucketCounts {
		page.Overhead.BucketCounts[index] = reader.Uint()
	}
	page.Overhead.SumSeconds = math.Float64frombits(reader.Uint())
	return page, reader.Finish()
}
