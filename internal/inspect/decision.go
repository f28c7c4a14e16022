package inspect

import (
	"bytes"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// Candidate is a message's state at its destination, and the next history record that may hold its decision.
type Candidate struct {
	ID       ir.MessageID
	Registry *registry.Registry
	// Gateway is set by a caller that caches records: it identifies the state in which History was located.
	Gateway Gateway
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
	// recordIndex is that of record in the history.
	recordIndex uint64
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
			found.record, found.index, found.recordIndex = candidate.Record, index, candidate.History.First
			decided := history.Decisions[index]
			found.Status.Outcome, found.Status.Packet = decided.Outcome, decided.Packet
			found.Status.Height, found.Status.Time = history.Checkpoint.Height, history.Checkpoint.Time
			// A response must not keep the record allocated.
			found.Status.Outcome.Result = bytes.Clone(found.Status.Outcome.Result)
			return found, nil
		}
	}
}

// BuildProof is Gateway.BuildProof, on any goroutine. digest is as in DestinationStatus.Match. It calls readRecord
// only for the cover of a hop whose own signatures are invalid.
func (d *Decision) BuildProof(
	digest ir.Hash, protocols protocol.Set, readRecord ir.HistoryReader,
) (*ir.Proof, *ir.Error) {
	if d.Status.RestoreErr != nil {
		return nil, d.Status.RestoreErr
	}
	if d.Status.Outcome.Verdict == 0 || d.Status.IsSkipped {
		if d.Registry.GetPhase(d.ID.Destination) == registry.PhaseRetired {
			return nil, ir.Errorf(ir.CodeUnknownMessage, "%s has no outcome on %s, and gets none after the retirement; "+
				"`hopgate status` shows what its source knows", d.Registry.FormatMessageID(d.ID), d.Registry.GetLedgerName(d.ID.Destination))
		}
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
	journey, covers := tree.BuildJourney(d.index), d.record.History.ListCovers(d.recordIndex, readRecord)
	switch err := verifier.ReplaceInvalidEvidence(d.Registry, protocols, journey, covers); {
	case err == nil:
		return &ir.Proof{Journey: journey}, nil
	case err.Code == ir.CodePruned:
		return d.buildStatusProof(digest)
	default:
		return nil, err
	}
}

// NewHistoryReader returns a reader of the history for the goroutine that may call readLog, which is Gateway.ReadLog.
func NewHistoryReader(readLog func(log Log, after uint64, maxBytes int) Page) ir.HistoryReader {
	return func(index uint64) ([]byte, error) { return readLog(LogHistory, index-1, 0).GetRecord(index), nil }
}

// GetRecord returns the page's first record if it has index, and otherwise nil.
func (p Page) GetRecord(index uint64) []byte {
	if p.First != index || len(p.Records) == 0 {
		return nil
	}
	return p.Records[0]
}
