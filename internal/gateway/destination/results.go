package destination

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// checkResultQuota says whether a message may execute and store a result. Results may be released
// only up to the source's oldest unsettled message, so that one passes once every earlier result is released.
func (d *Destination) checkResultQuota(stream *inStream, header *ir.Header) *ir.Error {
	sequence, limit := header.ID.Sequence, d.block.Limits.BacklogBytes
	hasRoom := stream.ResultBytes < limit && (stream.ResultShares.Charges.Total == 0 ||
		stream.ResultShares.Allows(d.block.GetInboundOwner(header), streamrules.ResultOverhead, stream.ResultBytes,
			limit))
	if hasRoom || sequence == stream.Decided.Watermark+1 && stream.Results.Rank(sequence) == 0 {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull, "%d bytes of the stream's results are not settled, the limit is %d; the source will resend the message",
		stream.ResultBytes, d.block.Limits.BacklogBytes)
}

// loadOutcome returns the outcome of sequence, without its result once the source has settled it.
func (d *Destination) loadOutcome(stream *inStream, sequence uint64) ir.Outcome {
	outcome := ir.Outcome{Verdict: stream.Decided.Get(sequence)}
	if stream.Results.Contains(sequence) {
		outcome.Result = d.block.Store.Get(persist.GetMessageKey(persist.PrefixResult, stream.Stream, sequence))
		d.block.Work.AddWork(block.KeyWork + len(outcome.Result))
	}
	return outcome
}

// releaseResults drops stored results up to settled: a bounded number, and more than one packet adds.
func (d *Destination) releaseResults(stream *inStream, settled uint64) {
	defer d.block.Work.SetClass(d.block.Work.SetClass(block.WorkCleanup))
	maxCount := 16
	if d.block.Work.IsSpent() {
		maxCount = 2
	}
	for range maxCount {
		sequence := stream.takeSettledResult(settled)
		if sequence == 0 {
			return
		}
		d.block.Work.AddWork(2 * block.KeyWork)
		key := persist.GetMessageKey(persist.PrefixResult, stream.Stream, sequence)
		stream.ResultBytes -= min(stream.ResultBytes, streamrules.ResultOverhead+uint64(len(d.block.Store.Get(key))))
		stream.ResultShares.Resize(stream.ResultBytes, d.block.Limits.BacklogBytes)
		d.block.Store.Delete(key)
	}
}

// ReceiveResultRelease marks results for releaseResults. It needs the evidence that an attempt's watermark needs.
func (d *Destination) ReceiveResultRelease(packet *ir.Packet, header *ir.Header) *ir.Error {
	sequences, err := ir.DecodeResultRelease(packet.Payload)
	if err != nil {
		return ir.Errorf(ir.CodeMalformed, "result release: %v", err)
	}
	stream := d.inStreams.Get(header.ID.Stream)
	if stream == nil || stream.Results.IsEmpty() { // only a registered application has results
		return nil
	}
	refusal := cmp.Or(d.restore.CheckAttemptIncarnation(packet, header.ID.Source),
		d.block.Batch.CheckPolicy(packet, &d.block.Registry.GetApplication(header.ID.Application).Policy))
	if refusal != nil {
		return refusal
	}
	for _, sequence := range sequences {
		if stream.Results.Contains(sequence) {
			stream.SettledResults.Add(sequence)
		}
	}
	return nil
}

// takeSettledResult removes from Results and returns a sequence that is at most settled or that a
// release has named. It returns 0 if there is none.
func (s *inStream) takeSettledResult(settled uint64) (sequence uint64) {
	switch {
	case !s.SettledResults.IsEmpty():
		sequence = s.SettledResults.Minimum()
		s.SettledResults.Remove(sequence)
	case !s.Results.IsEmpty() && s.Results.Minimum() <= settled:
		sequence = s.Results.Minimum()
	default:
		return 0
	}
	s.Results.Remove(sequence)
	return sequence
}
