package inspect

import (
	"bytes"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Candidate is a message's state at its destination, and the next history record that may hold its decision.
type Candidate struct {
	ID       ir.MessageID
	Registry *registry.Registry
	// Status lacks the fields that only the history has.
	Status DestinationStatus
	// History starts with the record. It is empty if this step of the search found none.
	History Page
	// Record is the first record of History, decoded, or nil.
	Record *HistoryRecord
	// NextPosition is 0 if no further record can hold the decision.
	NextPosition uint64
}

// DecodeRecord sets Record from History.Records, unless it is set or there is no record.
func (c *Candidate) DecodeRecord() *ir.Error {
	var err error
	if c.Record == nil && len(c.History.Records) > 0 {
		c.Record, err = DecodeHistoryRecord(c.Registry.Network(), c.History.Records[0])
	}
	return ir.AsError(err, ir.CodeInternal)
}

// Decision is the result of FindDecision.
type Decision struct {
	ID       ir.MessageID
	Registry *registry.Registry
	Status   DestinationStatus
	// record has the decision at index. It is nil without a decision and after pruning.
	record *HistoryRecord
	index  int
}

// FindDecision searches the history for a message's decision, on any goroutine. loadCandidate returns
// the result of LocateDecision with History.Records or Record set.
func FindDecision(loadCandidate func(position uint64) (Candidate, *ir.Error)) (Decision, *ir.Error) {
	for position := uint64(0); ; {
		candidate, loadErr := loadCandidate(position)
		found := Decision{ID: candidate.ID, Registry: candidate.Registry, Status: candidate.Status}
		if loadErr != nil || candidate.NextPosition == 0 {
			return found, loadErr
		}
		if err := candidate.DecodeRecord(); err != nil {
			return found, err
		}
		if position = candidate.NextPosition; candidate.Record == nil {
			continue
		}
		if index := candidate.Record.findIndex(found.ID); index >= 0 {
			history := candidate.Record.History
			found.record, found.index = candidate.Record, index
			decided := history.Decisions[index]
			found.Status.Outcome, found.Status.Packet = decided.Outcome, decided.Packet
			found.Status.Height, found.Status.Time = history.Checkpoint.Height, history.Checkpoint.Time
			// A response must not keep the record allocated.
			found.Status.Outcome.Result = bytes.Clone(found.Status.Outcome.Result)
			return found, nil
		}
	}
}

// BuildProof is Gateway.BuildProof, on any goroutine. digest is as in DestinationStatus.Match.
func (d *Decision) BuildProof(digest ir.Hash) (*ir.Proof, *ir.Error) {
	if d.Status.RestoreErr != nil {
		return nil, d.Status.RestoreErr
	}
	if d.Status.Outcome.Verdict == 0 || d.Status.IsSkipped {
		return nil, ir.Errorf(ir.CodeUnknownMessage, "%s has no outcome on %s yet; `hopgate status --wait` waits for it",
			d.Registry.FormatMessageID(d.ID), d.Registry.GetLedgerName(d.ID.Destination))
	}
	if d.record == nil || d.Status.Match(digest).Packet == nil {
		return d.buildStatusProof(digest)
	}
	tree, err := d.record.getOutcomeTree()
	if err != nil {
		return nil, ir.AsError(err, ir.CodeInternal)
	}
	return &ir.Proof{Journey: tree.BuildJourney(d.index)}, nil
}
