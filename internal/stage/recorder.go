package stage

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// MaxSpanCount is the number of spans that a Recorder retains: about 10 s of a busy hub.
const MaxSpanCount = 1 << 14

// Span is the time that a block, or for BlockWait one of its transactions, spent in a stage.
type Span struct {
	Stage     Stage
	BlockTime ir.Time
	Duration  time.Duration
	Origin    Origin
}

// BlockTimes are the times, on one clock, at which a block was final and at which it ended each stage.
type BlockTimes struct{ FinalAt, CommittedAt, PreparedAt, AppliedAt time.Duration }

// Admission is a transaction with messages that entered a block at the monotonic time AdmittedAt.
type Admission struct {
	Origin     Origin
	AdmittedAt time.Duration
}

// Recorder keeps a histogram for each stage and the latest spans. The zero value is ready. It is not safe
// for concurrent use.
type Recorder struct {
	Histograms [Count]Histogram
	// spans is a ring buffer that holds span number n at n % MaxSpanCount.
	spans     []Span
	spanCount uint64
}

// RecordClose notes that the block with admissions got blockTime at the monotonic time now. The receiver does not
// know when the sender published, so its Relay histogram includes the sender's stages from Commit to Claim.
func (r *Recorder) RecordClose(blockTime ir.Time, now time.Duration, admissions []Admission) {
	for _, admitted := range admissions {
		wait := now - admitted.AdmittedAt
		r.addSpan(Span{Stage: BlockWait, BlockTime: blockTime, Duration: wait, Origin: admitted.Origin})
		if admitted.Origin.Link != 0 {
			r.Histograms[Relay].Observe(max(blockTime.Sub(admitted.Origin.EarliestAt).Std()-wait, 0))
		}
	}
}

// RecordApply notes the stages of the block with blockTime that ended after its finality.
func (r *Recorder) RecordApply(blockTime ir.Time, times BlockTimes) {
	start := times.FinalAt
	for offset, end := range [...]time.Duration{times.CommittedAt, times.PreparedAt, times.AppliedAt} {
		ended := Commit + Stage(offset)
		if end > start || ended == Apply {
			r.addSpan(Span{Stage: ended, BlockTime: blockTime, Duration: max(end-start, 0)})
		} else {
			r.Histograms[ended].Observe(0)
		}
		start = max(start, end)
	}
}

// RecordSigning notes that the checkpoint of the block with blockTime was published duration after its Apply.
func (r *Recorder) RecordSigning(blockTime ir.Time, duration time.Duration) {
	r.addSpan(Span{Stage: Signing, BlockTime: blockTime, Duration: duration})
}

func (r *Recorder) addSpan(span Span) {
	r.Histograms[span.Stage].Observe(span.Duration)
	if len(r.spans) < MaxSpanCount {
		r.spans = append(r.spans, span)
	} else {
		r.spans[r.spanCount%MaxSpanCount] = span
	}
	r.spanCount++
}

// ListSpans returns the retained spans from cursor on, and the cursor of the next call. A cursor that is
// ahead comes from an earlier process, and counts as 0.
func (r *Recorder) ListSpans(cursor uint64) (spans []Span, nextCursor uint64) {
	if oldest := r.spanCount - uint64(len(r.spans)); cursor < oldest || cursor > r.spanCount {
		cursor = oldest
	}
	spans = make([]Span, 0, r.spanCount-cursor)
	for ; cursor < r.spanCount; cursor++ {
		spans = append(spans, r.spans[cursor%MaxSpanCount])
	}
	return spans, r.spanCount
}
