package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/audit/history"
	"github.com/fallowmere/hopgate/internal/breakdown"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	samplesPerChunk = 1 << 16
	// infiniteOverhead marks a sample without a successful execution.
	infiniteOverhead = float32(math.MaxFloat32)
	// neverEnded is the end of a sample that is still in the backlog.
	neverEnded = math.MaxUint32
)

// sample is the result of one message. Samples are kept for the whole run, because a fault's
// interval may be known only afterwards. Times are milliseconds from the start of the load.
type sample struct {
	routeIndex, scheduledAt, floorEnd, endedAt uint32
	// pathNumber is the value in tracker.pathNumbers of the decided attempt's path, or 0.
	pathNumber uint32
	// overhead is in microseconds.
	overhead      float32
	channelNumber uint16
	loadIndex     uint8
	fate          Fate
}

// inFlight is a sent message. Times are from the start of the load.
type inFlight struct {
	scheduledAt, floorEnd time.Duration
	// floor is that of the route, in the registry at the start of the run.
	floor                  time.Duration
	routeIndex, pathNumber uint32
	channelNumber          uint16
	loadIndex              uint8
}

// decision is what the load generator saw of a Decided event.
type decision struct {
	seenAt        time.Time
	verdict       ir.Verdict
	hopCount      uint8
	evidenceBytes uint32
	path          ir.Path
}

type channelKey struct{ sender, name string }

type streamTracker struct {
	unanswered atomic.Int64
	saved      map[uint64]inFlight
	// early holds the decisions that may belong to an unanswered send.
	early map[uint64]decision
	// floorEnds holds, per ordered channel, the end of its last saved message's floor.
	floorEnds map[channelKey]time.Duration
	// hasFasterPath is set once a message has taken a path below its route's floor, after a registry change.
	hasFasterPath bool
}

// tracker matches sends with decisions. Except for recordSent, it is guarded by its auditor's mutex.
type tracker struct {
	start time.Time
	shard Shard
	// clockTolerance is Options.ClockTolerance.
	clockTolerance time.Duration
	auditor        *audit.Auditor
	recorders      []history.Recorder
	streams        map[ir.Stream]*streamTracker
	samples        [][]sample
	sampleCount    int
	pathNumbers    map[ir.Path]uint32
	journeys       *breakdown.Journeys
	// results holds the answers that are not recorded yet. It needs no mutex.
	results chan sendResult
	// sent is copied to counts by finishSamples.
	sent     atomic.Uint64
	counts   Counts
	evidence [ir.MaxHops]evidenceTotal
}

func newTracker(auditor *audit.Auditor, shard Shard, clockTolerance time.Duration) *tracker {
	isOwn := func(stream *ir.Stream) bool {
		return shard.hasLedger(stream.Source) && stream.Application == inbox.Name
	}
	return &tracker{
		auditor: auditor, recorders: []history.Recorder{auditor}, streams: map[ir.Stream]*streamTracker{},
		results: make(chan sendResult, maxQueuedResults), journeys: breakdown.NewJourneys(isOwn),
		pathNumbers: map[ir.Path]uint32{}, shard: shard, clockTolerance: clockTolerance,
		counts: Counts{RefusedByCode: map[ir.Code]uint64{}, FailedByReason: map[string]uint64{}},
	}
}

func toLedgerTime(instant time.Time) ir.Time { return ir.Time(instant.UnixMilli()) }

func (t *tracker) getStream(stream ir.Stream) *streamTracker {
	s := t.streams[stream]
	if s == nil {
		s = &streamTracker{saved: map[uint64]inFlight{}, early: map[uint64]decision{}, floorEnds: map[channelKey]time.Duration{}}
		t.streams[stream] = s
	}
	return s
}

// recordSent notes a send that is about to be made. Exactly one recordResult follows. It needs no
// mutex, so that the audit of a large block does not delay the load.
func (t *tracker) recordSent(s *streamTracker) {
	s.unanswered.Add(1)
	t.sent.Add(1)
}

// maxQueuedResults is the number of answers after which a producer records them itself.
const maxQueuedResults = 1 << 16

// sendResult is a producer's answer to one send.
type sendResult struct {
	send       *audit.Send
	message    inFlight
	sequence   uint64
	err        error
	reportedAt time.Time
}

// queueResult leaves result to the next holder of mutex, which guards the tracker. If each of 60
// producers locked it once per message, a busy machine would spend its time handing the mutex over.
func (t *tracker) queueResult(result sendResult, mutex *sync.Mutex) {
	for {
		select {
		case t.results <- result:
			return
		default:
			mutex.Lock()
			t.recordQueuedResults()
			mutex.Unlock()
		}
	}
}

func (t *tracker) recordQueuedResults() {
	for range len(t.results) {
		result := <-t.results
		t.recordResult(result.send, result.message, result.sequence, result.err, result.reportedAt)
	}
}

// recordResult completes send with the producer's answer. A channel's saved sends arrive in order.
func (t *tracker) recordResult(send *audit.Send, message inFlight, sequence uint64, err error, now time.Time) {
	s := t.streams[send.ID.Stream]
	send.ID.Sequence, send.ReportedAt = sequence, toLedgerTime(now)
	switch {
	case err == nil:
		send.Result = audit.SendSaved
	case errors.Is(err, client.ErrUnknownFate):
		send.Result = audit.SendUnknown
		t.counts.UnknownFate++
		t.addSample(message, FateUnfinished, neverEnded, infiniteOverhead)
	default:
		send.Result = audit.SendRefused
		t.counts.Refused++
		t.counts.RefusedByCode[ir.GetCode(err)]++
		t.addSample(message, FateRefused, uint32(now.Sub(t.start).Milliseconds()), infiniteOverhead)
	}
	for _, recorder := range t.recorders {
		recorder.RecordSend(send)
	}
	if err == nil {
		if send.Ordered {
			channel := channelKey{sender: send.Sender, name: send.Channel}
			message.floorEnd = max(message.floorEnd, s.floorEnds[channel])
			s.floorEnds[channel] = message.floorEnd
		}
		if decided, ok := s.early[sequence]; ok {
			delete(s.early, sequence)
			t.recordOutcome(send.ID, message, decided)
		} else {
			s.saved[sequence] = message
		}
	}
	if s.unanswered.Add(-1) == 0 {
		clear(s.early)
	}
}

func (t *tracker) recordBlock(block *event.Block, seenAt time.Time) {
	t.recordQueuedResults()
	t.journeys.RecordBlock(block)
	for index := range block.Events {
		e := &block.Events[index]
		if e.Kind != event.Decided || !t.shard.hasLedger(e.ID.Source) {
			continue
		}
		s := t.streams[e.ID.Stream]
		decided := decision{
			seenAt: seenAt, verdict: e.Verdict, hopCount: e.HopCount, evidenceBytes: e.EvidenceBytes,
			path: e.Attempt.Path,
		}
		if s == nil {
			continue
		}
		if message, ok := s.saved[e.ID.Sequence]; ok {
			delete(s.saved, e.ID.Sequence)
			t.recordOutcome(e.ID, message, decided)
		} else if s.unanswered.Load() > 0 {
			s.early[e.ID.Sequence] = decided
		}
	}
}

// getFloorEnd returns the end of the floor of message, which was decided after it took path.
func (t *tracker) getFloorEnd(s *streamTracker, message inFlight, path ir.Path) time.Duration {
	current := t.auditor.Registry()
	isUnknown := func(link ir.LinkID) bool { return current.GetProfile(link) == nil }
	if path.Len() == 0 || slices.ContainsFunc(path.Links(), isUnknown) {
		return message.floorEnd // The auditor reports the path.
	}
	floor := routing.GetFloor(current, path).Std()
	if s.hasFasterPath = s.hasFasterPath || floor < message.floor; !s.hasFasterPath {
		return message.floorEnd
	}
	return min(message.floorEnd, message.scheduledAt+floor)
}

func (t *tracker) recordOutcome(id ir.MessageID, message inFlight, decided decision) {
	for _, recorder := range t.recorders {
		recorder.RecordObservation(audit.Observation{ID: id, Verdict: decided.verdict, ObservedAt: toLedgerTime(decided.seenAt)})
	}
	endedAt := decided.seenAt.Sub(t.start)
	if decided.verdict.IsExecuted() {
		message.floorEnd = t.getFloorEnd(t.streams[id.Stream], message, decided.path)
	}
	fate, overhead := FateFailed, infiniteOverhead
	switch decided.verdict {
	case ir.VerdictExecuted:
		t.counts.Executed++
		fate, overhead = FateExecuted, float32(max(endedAt-message.floorEnd, 0).Microseconds())
		start := time.Duration(t.start.UnixNano())
		t.journeys.RecordExecution(&id, breakdown.Execution{
			ScheduledAt: start + message.scheduledAt, FloorEnd: start + message.floorEnd, SeenAt: start + endedAt,
			Index: t.sampleCount,
		})
	case ir.VerdictApplicationError:
		t.counts.Executed++
		t.counts.ApplicationErrors++
	default:
		t.counts.Failed++
		t.counts.FailedByReason[decided.verdict.String()]++
	}
	if decided.verdict.IsExecuted() && endedAt+t.clockTolerance < message.floorEnd {
		t.auditor.RecordViolation(audit.RuleNegativeOverhead, id, fmt.Sprintf("it was seen executed %v before the end of its floor", message.floorEnd-endedAt))
	}
	if decided.verdict.IsExecuted() && decided.hopCount >= 1 && decided.hopCount <= ir.MaxHops {
		t.evidence[decided.hopCount-1].add(evidenceTotal{Messages: 1, Bytes: uint64(decided.evidenceBytes)})
	}
	if message.pathNumber = t.pathNumbers[decided.path]; message.pathNumber == 0 {
		message.pathNumber = uint32(len(t.pathNumbers) + 1)
		t.pathNumbers[decided.path] = message.pathNumber
	}
	t.addSample(message, fate, uint32(endedAt.Milliseconds()), overhead)
}

func (t *tracker) addSample(message inFlight, fate Fate, endedAt uint32, overhead float32) {
	t.sampleCount++
	if len(t.samples) == 0 || len(t.samples[len(t.samples)-1]) == samplesPerChunk {
		t.samples = append(t.samples, make([]sample, 0, samplesPerChunk))
	}
	last := &t.samples[len(t.samples)-1]
	*last = append(*last, sample{
		routeIndex:    message.routeIndex,
		pathNumber:    message.pathNumber,
		scheduledAt:   uint32(message.scheduledAt.Milliseconds()),
		floorEnd:      uint32(message.floorEnd.Milliseconds()),
		endedAt:       endedAt,
		overhead:      overhead,
		channelNumber: message.channelNumber,
		loadIndex:     message.loadIndex,
		fate:          fate,
	})
}

// countUnfinished returns the sends that are neither refused nor decided.
func (t *tracker) countUnfinished() uint64 {
	t.recordQueuedResults()
	return t.sent.Load() - t.counts.Refused - t.counts.Executed - t.counts.Failed
}

// finishSamples counts the messages that still have no decision as infinite.
func (t *tracker) finishSamples() {
	t.counts.Sent, t.counts.Unfinished = t.sent.Load(), t.countUnfinished()
	for _, s := range t.streams {
		for _, message := range s.saved {
			t.addSample(message, FateUnfinished, neverEnded, infiniteOverhead)
		}
	}
}
