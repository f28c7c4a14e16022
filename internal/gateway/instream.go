package gateway

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// inStreamTable owns the replay state and the stored results of the streams that end at this ledger.
type inStreamTable struct {
	*blockContext
	state *inStreamState
	byID  map[ir.Stream]*inStream
}

type inStreamState struct{ InStreams []*inStream }

// A stream's state is in memory forever. These limits bound what a source's stolen keys can add to it.
const (
	// maxUnregisteredStreams bounds a source's streams of applications that this ledger does not know.
	// Only a settlement link opens them, so that a message expires even if a revision never arrives.
	maxUnregisteredStreams = 16
	// maxSequenceLead bounds a sequence by its stream's number of verdicts, which keeps the bitmaps dense.
	maxSequenceLead = 1 << 32
)

// resultOverhead is the size that a stored result counts for its key.
const resultOverhead = 32

// inStream is the destination's side of a stream.
type inStream struct {
	Stream ir.Stream
	// Decided is the replay state.
	Decided verdictSet
	// Digests has those of the decided messages, until long after the source has settled them.
	Digests digestLog
	// Unbound holds the sequences that were decided under rules version 1, and so have no digest.
	Unbound sequenceSet
	// SourceSettled is the watermark of the latest attempt, so a genuine attempt replaces a forged one.
	SourceSettled uint64
	// Results holds the sequences whose result is stored, until the source has settled them.
	Results sequenceSet
	// SettledResults is the part of Results that a result release has named.
	SettledResults sequenceSet
	// ResultBytes is the size of those results, and ChannelCount the number of channelV1 records.
	ResultBytes, ChannelCount uint64
	// ResultShares has the senders' shares while ResultBytes is near its limit.
	ResultShares share.Reserve `json:",omitzero"`
	Pending      []*pendingAcknowledgement
	Waiting      waitingSets
	// EarlyBytes is the size of the packets that wait on a channelV1.
	EarlyBytes uint64
	// HighestDecided is the highest sequence with a verdict.
	HighestDecided uint64
	RepeatLoggedAt ir.Time

	// index locates decisions in the history; see decisionSpan.
	index statemachine.Queue
	// span is that of the current block.
	span decisionSpan
}

func (t *inStreamTable) attachInStream(stream *inStream) {
	stream.index = t.store.Queue(fmt.Sprintf("decisions/%d/%s", stream.Stream.Source, stream.Stream.Application))
	stream.Digests.attach(t.store, stream.Stream)
	stream.Waiting.Records.attach(t.store, stream.Stream)
	t.byID[stream.Stream] = stream
}

func (t *inStreamTable) openInStream(id ir.Stream) *inStream {
	if t.byID[id] == nil {
		stream := &inStream{Stream: id}
		t.state.InStreams = append(t.state.InStreams, stream)
		t.attachInStream(stream)
	}
	return t.byID[id]
}

// checkStreamLimits says whether the replay state can take id.
func (t *inStreamTable) checkStreamLimits(id ir.MessageID) *ir.Error {
	stream := t.byID[id.Stream]
	sequence := id.Sequence
	if sequence > ir.IncarnationSpan &&
		(stream == nil || stream.Decided.Watermark < sequence-sequence%ir.IncarnationSpan) {
		sequence -= t.getSequenceOffset(id.Source, sequence) // the skipped sequences have no verdicts yet
	}
	if sequence > maxSequenceLead && (stream == nil || !stream.Decided.hasAtLeast(sequence-maxSequenceLead)) {
		return ir.Errorf(ir.CodeSequenceGap, "sequence %d exceeds the stream's number of outcomes by more than %d",
			id.Sequence, uint64(maxSequenceLead))
	}
	if stream != nil || t.registry.GetApplication(id.Application) != nil {
		return nil
	}
	unregisteredCount := 0
	for _, other := range t.state.InStreams {
		if other.Stream.Source == id.Source && t.registry.GetApplication(other.Stream.Application) == nil {
			unregisteredCount++
		}
	}
	if unregisteredCount >= maxUnregisteredStreams {
		return ir.Errorf(ir.CodeUnknownApplication, "application %q is unknown at registry revision %d, like %d others from this source; install the revision that adds it",
			id.Application, t.registry.Revision(), unregisteredCount)
	}
	return nil
}

// checkResultQuota says whether a message may execute and store a result. Results may be released
// only up to the source's oldest unsettled message, so that one passes once every earlier result is released.
func (t *inStreamTable) checkResultQuota(stream *inStream, header *ir.Header) *ir.Error {
	sequence, limit := header.ID.Sequence, t.limits.BacklogBytes
	hasRoom := stream.ResultBytes < limit && (stream.ResultShares.Charges.Total == 0 ||
		stream.ResultShares.Allows(t.getInboundOwner(header), resultOverhead, stream.ResultBytes, limit))
	if hasRoom || sequence == stream.Decided.Watermark+1 && stream.Results.Rank(sequence) == 0 {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull, "%d bytes of the stream's results are not settled, the limit is %d; the source will resend the message",
		stream.ResultBytes, t.limits.BacklogBytes)
}

// loadOutcome returns the outcome of sequence, without its result once the source has settled it.
func (t *inStreamTable) loadOutcome(stream *inStream, sequence uint64) ir.Outcome {
	outcome := ir.Outcome{Verdict: stream.Decided.get(sequence)}
	if stream.Results.Contains(sequence) {
		outcome.Result = t.store.Get(getMessageKey(prefixResult, stream.Stream, sequence))
		t.work.addWork(keyWork + len(outcome.Result))
	}
	return outcome
}

// releaseResults drops stored results up to settled: a bounded number, and more than one packet adds.
func (t *inStreamTable) releaseResults(stream *inStream, settled uint64) {
	defer t.work.setClass(t.work.setClass(workCleanup))
	maxCount := 16
	if t.work.isSpent() {
		maxCount = 2
	}
	for range maxCount {
		sequence := stream.takeSettledResult(settled)
		if sequence == 0 {
			return
		}
		t.work.addWork(2 * keyWork)
		key := getMessageKey(prefixResult, stream.Stream, sequence)
		stream.ResultBytes -= min(stream.ResultBytes, resultOverhead+uint64(len(t.store.Get(key))))
		stream.ResultShares.Resize(stream.ResultBytes, t.limits.BacklogBytes)
		t.store.Delete(key)
	}
}
