package destination

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// LocateDecision implements the method of inspect.Gateway.
func (d *Destination) LocateDecision(id ir.MessageID, position uint64) inspect.Candidate {
	candidate := inspect.Candidate{ID: id, Registry: d.block.Registry}
	stream, status := d.inStreams.Get(id.Stream), &candidate.Status
	if stream == nil || stream.Decided.Get(id.Sequence) == 0 {
		status.RestoreErr = d.restore.CheckSourceRestored(id.Source)
	}
	if stream == nil {
		return candidate
	}
	status.HighestDecided = max(stream.HighestDecided, stream.Decided.Watermark)
	status.Outcome = d.loadOutcome(stream, id.Sequence)
	if status.Outcome.Verdict == 0 {
		d.describeWaiting(stream, id.Sequence, status)
		return candidate
	}
	acknowledged, digest := d.loadBoundOutcome(stream, id.Sequence)
	status.RetainedDigest, status.IsReleased = digest, acknowledged.Verdict == ir.VerdictUnknown
	status.IsUnbound = stream.Unbound.Contains(id.Sequence)
	status.IsSkipped = status.Outcome.Verdict == ir.VerdictUnknown && !d.restore.IsInUnknownRange(id)
	var historyIndex uint64
	if historyIndex, candidate.NextPosition = d.findSpan(stream, id.Sequence, position); historyIndex > 0 {
		candidate.History = d.history.LocateLog(inspect.LogHistory, d.restore.GetLogOffset()+historyIndex-1, 0)
	}
	return candidate
}

func (d *Destination) findDecision(id ir.MessageID) *inspect.Decision {
	decision, err := inspect.FindDecision(func(position uint64) (inspect.Candidate, *ir.Error) {
		candidate := d.LocateDecision(id, position)
		persist.CheckStored(candidate.History.Load())
		return candidate, nil
	})
	if err != nil {
		persist.CheckStored(err)
	}
	return &decision
}

// GetDestinationStatus implements the method of inspect.Gateway.
func (d *Destination) GetDestinationStatus(id ir.MessageID) inspect.DestinationStatus {
	return d.findDecision(id).Status
}

// BuildProof implements the method of inspect.Gateway.
func (d *Destination) BuildProof(id ir.MessageID) (*ir.Proof, *ir.Error) {
	return d.findDecision(id).BuildProof(ir.Hash{}, d.block.Protocols, inspect.NewHistoryReader(d.history.ReadLog))
}

// DescribeStalledChannel returns the channel with name, which has early messages.
func (d *Destination) DescribeStalledChannel(name []byte) (stalled inspect.StalledChannel) {
	var since uint64
	persist.DecodeFields(d.block.Store.Get(persist.AddPrefix(persist.PrefixStall, name)), &stalled.Waiting, &since)
	stalled.Since = ir.Time(since)
	stalled.Stream, stalled.Sender, stalled.Channel = persist.DecodeChannel(name)
	stalled.BlockerSequence, stalled.WaitsFor = stalledChannel{store: d.block.Store, name: name}.findGap()
	return stalled
}
