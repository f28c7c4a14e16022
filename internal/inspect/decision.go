package inspect

import (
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
	// NextPosition is 0 if no further record can hold the decision.
	NextPosition uint64
}

// Decision is the result of FindDecision.
type Decision struct {
	ID       ir.MessageID
	Registry *registry.Registry
	Status   DestinationStatus
	// history has the decision at index. It is nil without a decision and after pruning.
	history *ir.History
	index   int
}

// FindDecision searches the history for a message's decision, on any goroutine. loadCandidate returns
// the result of LocateDecision with History.Records set.
func FindDecision(loadCandidate func(position uint64) (Candidate, *ir.Error)) (Decision, *ir.Error) {
	for position := uint64(0); ; {
		candidate, loadErr := loadCandidate(position)
		found := Decision{ID: candidate.ID, Registry: candidate.Registry, Status: candidate.Status}
		if loadErr != nil || candidate.NextPosition == 0 {
			return found, loadErr
		}
		if position = candidate.NextPosition; len(candidate.History.Records) == 0 {
			continue
		}
		history, err := ir.DecodeHistory(found.Registry.Network(), candidate.History.Records[0])
		if err != nil {
			return found, ir.AsError(err, ir.CodeInternal)
		}
		if index := history.Find(found.ID); index >= 0 {
			found.history, found.index = history, index
			found.Status = DestinationStatus{
				Outcome: history.Decisions[index].Outcome,
				Packet:  history.Decisions[index].Packet,
				Height:  history.Checkpoint.Height,
				Time:    history.Checkpoint.Time,
			}
			return found, nil
		}
	}
}

// BuildProof is Gateway.BuildProof, on any goroutine.
func (d *Decision) BuildProof() (*ir.Proof, *ir.Error) {
	verdict := d.Status.Outcome.Verdict
	if verdict == 0 {
		return nil, ir.Errorf(ir.CodeUnknownMessage, "%s has no outcome on %s yet; `hopgate status --wait` waits for it",
			d.Registry.FormatMessageID(d.ID), d.Registry.GetLedgerName(d.ID.Destination))
	}
	if d.history == nil {
		return &ir.Proof{Status: &ir.Status{ID: d.ID, Verdict: verdict}}, nil
	}
	journey, err := d.history.BuildJourney(d.index)
	if err != nil {
		return nil, ir.AsError(err, ir.CodeInternal)
	}
	return &ir.Proof{Journey: journey}, nil
}
