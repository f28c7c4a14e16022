package destination

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxAcknowledgementSize is the size at which an acknowledgement's payload is split.
	maxAcknowledgementSize = 256 << 10
	// outcomeRangeOverhead estimates an encoded range without its result.
	outcomeRangeOverhead = 16
)

// pendingAcknowledgement is the outcomes to report for the attempts that arrived over one path.
type pendingAcknowledgement struct {
	Path ir.Path
	// Decisions has the messages that those attempts decided.
	Decisions []decisionGroup
	// Sequences holds the messages that were decided before. Each is reported with its own digest, so
	// that its outcome does not depend on a match of any other.
	Sequences seqset.Set
	// Deferred holds the messages of reportDeferral.
	Deferred seqset.Set
	// Dropped holds those of reportDrop.
	Dropped seqset.Set `json:",omitzero"`
	// Stored holds those of reportStorage.
	Stored seqset.Set `json:",omitzero"`
	// Absent holds those of reportAbsence.
	Absent seqset.Set `json:",omitzero"`
	// AttemptNumber is the highest among those attempts.
	AttemptNumber uint64
	DueAt         ir.Time
}

// decisionGroup is an ir.OutcomeGroup before its outcomes are loaded.
type decisionGroup struct {
	// Runs holds increasing runs of sequences, each as its first and its last.
	Runs               [][2]uint64
	Count, ResultCount int
	Commitment         ir.Hash
}

// addDecision extends the last group's commitment, so that sending it reads no digest.
func (p *pendingAcknowledgement) addDecision(record seqset.DigestRecord) {
	if !p.Deferred.IsEmpty() {
		p.Deferred.Remove(record.Sequence) // the source would apply the notice instead of the outcome
	}
	if !p.Stored.IsEmpty() {
		p.Stored.Remove(record.Sequence)
	}
	if len(p.Decisions) == 0 || !p.Decisions[len(p.Decisions)-1].canAppend(record.Sequence) {
		p.Decisions = append(p.Decisions, decisionGroup{})
	}
	group := &p.Decisions[len(p.Decisions)-1]
	if last := len(group.Runs) - 1; last >= 0 && group.Runs[last][1]+1 == record.Sequence {
		group.Runs[last][1]++
	} else {
		group.Runs = append(group.Runs, [2]uint64{record.Sequence, record.Sequence})
	}
	group.Commitment = ir.ExtendCommitment(group.Commitment, record.Digest)
	group.Count++
	if record.HasResult {
		group.ResultCount++
	}
}

func (d *decisionGroup) canAppend(sequence uint64) bool {
	return d.Count < ir.MaxCommitted && d.Runs[len(d.Runs)-1][1] < sequence
}

// scheduleAcknowledgement returns the acknowledgement to which the caller adds the answer to attempt.
func (d *Destination) scheduleAcknowledgement(stream *inStream, attempt *ir.Attempt) *pendingAcknowledgement {
	index := slices.IndexFunc(stream.Pending, func(pending *pendingAcknowledgement) bool { return pending.Path == attempt.Path })
	if index < 0 {
		index = len(stream.Pending)
		stream.Pending = append(stream.Pending, &pendingAcknowledgement{
			Path: attempt.Path,
			DueAt: block.RoundUp(d.block.Time, streamrules.GetAcknowledgementInterval(d.block.Registry, attempt.Path),
				d.block.GetPhase()),
		})
	}
	pending := stream.Pending[index]
	if attempt.Number > 1 {
		pending.DueAt = min(pending.DueAt, d.block.ScheduleAt(d.block.Time))
	}
	pending.AttemptNumber = max(pending.AttemptNumber, attempt.Number)
	d.acknowledgementsDueAt = min(d.acknowledgementsDueAt, pending.DueAt)
	return pending
}

// FlushAcknowledgements sends the acknowledgements that are due, as far as the budget allows. They have
// no retention: if one is lost, or its link is gone or full, the source's next attempt causes another.
func (d *Destination) FlushAcknowledgements() {
	if d.acknowledgementsDueAt > d.block.Time {
		return
	}
	defer d.block.Work.SetClass(d.block.Work.SetClass(block.WorkAcknowledgements))
	d.acknowledgementsDueAt = ir.Never
	distance := d.block.Height
	if d.block.HasRulesV1() {
		distance = 0
	}
	for index := range d.state.InStreams {
		stream := collections.GetRotated(d.state.InStreams, index, distance)
		stream.Pending = slices.DeleteFunc(stream.Pending, func(pending *pendingAcknowledgement) bool {
			if pending.DueAt <= d.block.Time {
				if d.links.CheckOutbound(pending.Path.Reverse()[0], ir.KindAcknowledge) != nil {
					return true
				}
				if d.sendAcknowledgements(stream, pending); pending.isEmpty() {
					return true
				}
			}
			d.acknowledgementsDueAt = min(d.acknowledgementsDueAt, pending.DueAt)
			return false
		})
	}
}

// sendAcknowledgements moves outcomes from pending into packets until it is empty or the budget is spent.
func (d *Destination) sendAcknowledgements(stream *inStream, pending *pendingAcknowledgement) {
	header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{
		Source:      d.block.LedgerID,
		Destination: stream.Stream.Source,
		Application: stream.Stream.Application,
	}}}
	takePayload := d.takeAcknowledgement
	if d.block.HasRulesV1() {
		takePayload = d.takeAcknowledgementV1
	}
	for !pending.isEmpty() && !d.block.Work.IsSpent() {
		payload := takePayload(stream, pending)
		d.block.Work.AddWork(block.MessageWork + len(payload))
		attempt := ir.Attempt{Number: 1, Kind: ir.KindAcknowledge, Path: pending.Path.Reverse()}
		if pending.isEmpty() { // only the last part confirms a probe, after all that it follows has settled
			attempt.Number = pending.AttemptNumber
		}
		d.links.EnqueuePacket(ir.NewPacket(d.block.Network, header.Append(nil), payload, attempt))
	}
}

func (p *pendingAcknowledgement) isEmpty() bool {
	return len(p.Decisions) == 0 && p.Sequences.IsEmpty() && p.Deferred.IsEmpty() && p.Dropped.IsEmpty() &&
		p.Stored.IsEmpty() && p.Absent.IsEmpty()
}

// takeAcknowledgement removes the outcomes of one payload from pending, and returns that payload.
func (d *Destination) takeAcknowledgement(stream *inStream, pending *pendingAcknowledgement) []byte {
	const maxCount = ir.MaxAcknowledged - ir.MaxCommitted
	var groups []ir.OutcomeGroup
	for count, size := uint64(0), 0; !pending.isEmpty() && count <= maxCount && size < maxAcknowledgementSize; {
		group := d.takeOutcomeGroup(stream, pending)
		groups, size = append(groups, group), size+len(group.Commitment)
		for _, outcomes := range group.Ranges {
			count += outcomes.Count
			size += outcomeRangeOverhead + len(outcomes.Result)
		}
	}
	return ir.EncodeAcknowledgement(groups)
}

func (d *Destination) takeOutcomeGroup(stream *inStream, pending *pendingAcknowledgement) ir.OutcomeGroup {
	if pending.Sequences.IsEmpty() {
		if len(pending.Decisions) == 0 {
			return d.takeNotice(pending)
		}
		decisions := pending.Decisions[0]
		pending.Decisions = pending.Decisions[1:]
		if group, hasAllResults := d.loadOutcomeGroup(stream, &decisions); hasAllResults {
			return group
		}
		for _, run := range decisions.Runs { // a forged watermark has released a result
			pending.Sequences.AddRange(run[0], run[1]+1)
		}
	}
	sequence := pending.Sequences.Minimum()
	pending.Sequences.Remove(sequence)
	d.block.Work.AddWork(block.KeyWork)
	outcome, digest := d.loadBoundOutcome(stream, sequence)
	return ir.OutcomeGroup{Commitment: digest, Ranges: appendOutcome(nil, sequence, outcome)}
}

func (d *Destination) loadOutcomeGroup(
	stream *inStream, decisions *decisionGroup,
) (_ ir.OutcomeGroup, hasAllResults bool) {
	group, resultCount := ir.OutcomeGroup{Commitment: decisions.Commitment}, 0
	for _, run := range decisions.Runs {
		for sequence := run[0]; sequence <= run[1]; sequence++ {
			outcome := d.loadOutcome(stream, sequence)
			group.Ranges = appendOutcome(group.Ranges, sequence, outcome)
			if len(outcome.Result) > 0 {
				resultCount++
			}
		}
	}
	return group, resultCount == decisions.ResultCount
}

// takeAcknowledgementV1 is takeAcknowledgement under rules version 1.
func (d *Destination) takeAcknowledgementV1(stream *inStream, pending *pendingAcknowledgement) []byte {
	var ranges []ir.OutcomeRange
	for count, size := 0, 0; !pending.isEmpty() && count < ir.MaxAcknowledged &&
		size < maxAcknowledgementSize; count++ {
		sequence, rangeCount := pending.Sequences.Minimum(), len(ranges)
		pending.Sequences.Remove(sequence)
		outcome := d.loadOutcome(stream, sequence)
		if ranges = appendOutcome(ranges, sequence, outcome); len(ranges) > rangeCount {
			size += outcomeRangeOverhead + len(outcome.Result)
		}
	}
	return ir.EncodeAcknowledgementV1(ranges)
}

// appendOutcome adds the outcome of sequence to the last range if it can, and otherwise starts one.
func appendOutcome(ranges []ir.OutcomeRange, sequence uint64, outcome ir.Outcome) []ir.OutcomeRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].First+ranges[last].Count == sequence &&
		ranges[last].Verdict == outcome.Verdict && slices.Equal(ranges[last].Result, outcome.Result) {
		ranges[last].Count++
		return ranges
	}
	return append(ranges, ir.OutcomeRange{First: sequence, Count: 1, Outcome: outcome})
}
