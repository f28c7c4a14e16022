package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// acknowledgementInterval is the least time between a stream's acknowledgements. Those of later
	// attempts follow within timerInterval, because the source waits for them.
	acknowledgementInterval = 2 * ir.Second
	// maxAcknowledgementSize is the size at which an acknowledgement's payload is split.
	maxAcknowledgementSize = 256 << 10
	// outcomeRangeOverhead estimates an encoded range without its result.
	outcomeRangeOverhead = 16
)

// pendingAcknowledgement is the outcomes to report for the attempts that arrived over one path.
type pendingAcknowledgement struct {
	Path      ir.Path
	Sequences sequenceSet
	// AttemptNumber is the highest among those attempts.
	AttemptNumber uint64
	DueAt         ir.Time
}

func (g *Gateway) scheduleAcknowledgement(stream *inStream, sequence uint64, attempt *ir.Attempt) {
	index := slices.IndexFunc(stream.Pending, func(pending *pendingAcknowledgement) bool { return pending.Path == attempt.Path })
	if index < 0 {
		index = len(stream.Pending)
		stream.Pending = append(stream.Pending, &pendingAcknowledgement{
			Path:  attempt.Path,
			DueAt: roundUp(g.state.Time, g.getAcknowledgementInterval(attempt.Path), g.getPhase()),
		})
	}
	pending := stream.Pending[index]
	pending.Sequences.Add(sequence)
	if attempt.Number > 1 {
		pending.DueAt = min(pending.DueAt, g.scheduleAt(g.state.Time))
	}
	pending.AttemptNumber = max(pending.AttemptNumber, attempt.Number)
	g.acknowledgementsDueAt = min(g.acknowledgementsDueAt, pending.DueAt)
}

// getAcknowledgementInterval adds at most a fortieth of the floor, which getRoundTrip allows for.
func (g *Gateway) getAcknowledgementInterval(path ir.Path) ir.Duration {
	return acknowledgementInterval * (1 + routing.GetFloor(g.registry, path)/(40*acknowledgementInterval))
}

// flushAcknowledgements sends the acknowledgements that are due. They have no retention: if one is
// lost, or its link is gone or full, the source's next attempt causes another.
func (g *Gateway) flushAcknowledgements() {
	if g.acknowledgementsDueAt > g.state.Time {
		return
	}
	g.acknowledgementsDueAt = ir.Never
	for _, stream := range g.state.InStreams {
		stream.Pending = slices.DeleteFunc(stream.Pending, func(pending *pendingAcknowledgement) bool {
			isDue := pending.DueAt <= g.state.Time
			if !isDue {
				g.acknowledgementsDueAt = min(g.acknowledgementsDueAt, pending.DueAt)
			} else if g.checkOutbound(pending.Path.Reverse()[0], ir.KindAcknowledge) == nil {
				g.sendAcknowledgements(stream, pending)
			}
			return isDue
		})
	}
}

func (g *Gateway) sendAcknowledgements(stream *inStream, pending *pendingAcknowledgement) {
	header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{
		Source:      g.config.Ledger,
		Destination: stream.Stream.Source,
		Application: stream.Stream.Application,
	}}}
	for sequences := pending.Sequences.Iterator(); sequences.HasNext(); {
		var ranges []ir.OutcomeRange
		for count, size := 0, 0; sequences.HasNext() && count < ir.MaxAcknowledged && size < maxAcknowledgementSize; count++ {
			sequence := sequences.Next()
			outcome := g.loadOutcome(stream, sequence)
			last := len(ranges) - 1
			if last >= 0 && ranges[last].First+ranges[last].Count == sequence &&
				ranges[last].Verdict == outcome.Verdict && slices.Equal(ranges[last].Result, outcome.Result) {
				ranges[last].Count++
			} else {
				ranges = append(ranges, ir.OutcomeRange{First: sequence, Count: 1, Outcome: outcome})
				size += outcomeRangeOverhead + len(outcome.Result)
			}
		}
		attempt := ir.Attempt{Number: 1, Kind: ir.KindAcknowledge, Path: pending.Path.Reverse()}
		if !sequences.HasNext() { // only the last part confirms a probe, after all that it follows has settled
			attempt.Number = pending.AttemptNumber
		}
		g.enqueuePacket(ir.NewPacket(g.network, header.Append(nil), ir.EncodeAcknowledgementV1(ranges), attempt))
	}
}
