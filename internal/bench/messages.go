package bench

import (
	"iter"
	"time"

	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/breakdown"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Fate is what became of a message.
type Fate uint8

// Fates.
const (
	FateUnfinished Fate = iota
	FateExecuted
	// FateFailed includes an application error.
	FateFailed
	FateRefused
)

// Message is the result of one send. Times are from the start of the load.
type Message struct {
	// LoadIndex is the index in Options.Loads.
	LoadIndex int
	// Hops is the preferred or pinned path. TakenHops is that of the decided attempt, or else Hops.
	Hops, TakenHops flowmix.Path
	// ChannelNumber tells apart the ordered channels of one client and pair. It is 0 for an unordered
	// message, and in a trace.
	ChannelNumber int
	Fate          Fate
	// EndedAt is far after the run for FateUnfinished.
	ScheduledAt, FloorEnd, EndedAt time.Duration
}

// MessageLog has the result of every send of one load generator.
type MessageLog struct {
	registry *registry.Registry
	routes   []*route
	// takenHops is indexed by sample.pathNumber.
	takenHops [][]*registry.Profile
	samples   [][]sample
	journeys  *breakdown.Journeys
	spans     map[ir.LedgerID]*breakdown.LedgerSpans
}

func newMessageLog(
	current *registry.Registry, routes []*route, t *tracker, spans map[ir.LedgerID]*breakdown.LedgerSpans,
) *MessageLog {
	takenHops := make([][]*registry.Profile, len(t.pathNumbers)+1)
	for path, number := range t.pathNumbers {
		for _, link := range path.Links() {
			takenHops[number] = append(takenHops[number], current.GetProfile(link))
		}
	}
	return &MessageLog{
		registry: current, routes: routes, takenHops: takenHops, samples: t.samples, journeys: t.journeys, spans: spans,
	}
}

func (l *MessageLog) toMessage(s *sample) Message {
	hops, takenHops := l.routes[s.routeIndex].hops, l.takenHops[s.pathNumber]
	if takenHops == nil {
		takenHops = hops
	}
	return Message{
		LoadIndex: int(s.loadIndex), Hops: hops, TakenHops: takenHops,
		ChannelNumber: int(s.channelNumber), Fate: s.fate,
		ScheduledAt: time.Duration(s.scheduledAt) * time.Millisecond,
		FloorEnd:    time.Duration(s.floorEnd) * time.Millisecond,
		EndedAt:     time.Duration(s.endedAt) * time.Millisecond,
	}
}

// SelectMessages yields the messages for which isSelected is true. Each is valid until the next one.
func (l *MessageLog) SelectMessages(isSelected func(*Message) bool) iter.Seq[*Message] {
	return func(yield func(*Message) bool) {
		var message Message
		for _, chunk := range l.samples {
			for index := range chunk {
				if message = l.toMessage(&chunk[index]); isSelected(&message) && !yield(&message) {
					return
				}
			}
		}
	}
}

// ComputeStages breaks down the overhead of the executed messages for which isSelected is true.
func (l *MessageLog) ComputeStages(isSelected func(*Message) bool) breakdown.Totals {
	return l.journeys.ComputeTotals(l.registry, l.spans, func(index int) bool {
		return isSelected(new(l.toMessage(&l.samples[index/samplesPerChunk][index%samplesPerChunk])))
	})
}
