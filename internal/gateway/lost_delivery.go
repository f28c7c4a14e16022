package gateway

import (
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A ledger may learn of a lost batch only when it serves: the witness was skipped, or accepted the batch after its
// answer. The ledger then stops. Stolen keys of a link can forge that evidence, so it must be dated in an outage of the
// ledger and accepted by maxDeliveryDelay after it, and the operator can dismiss it. A claim is not enough, because it
// needs only one key and has executed nothing.

const (
	// maxDeliveryDelay is the time after a restart until which a witness's acceptance of a batch can stop the ledger.
	maxDeliveryDelay = ir.Minute
	// minRestartGap is the least difference of block times that can have a rollback in it.
	minRestartGap = ir.Second / 4
	// maxEarlierDeliveryCount bounds each list of earlierDeliveries.
	maxEarlierDeliveryCount = 8
	// maxDismissedCount bounds dismissedEvidence.StatementHashes.
	maxDismissedCount = 128
)

// earlierDeliveries has the encoded deliveries of a link that may be the last of a lost history, whose successors would
// otherwise replace them before the sender asks.
type earlierDeliveries struct {
	// BeforeGaps precede a gap in the checkpoints' times.
	BeforeGaps [][]byte `json:",omitzero"`
	// BeforeOutages precede a gap in the times of acceptance, so one backlog cannot evict them.
	BeforeOutages [][]byte `json:",omitzero"`
}

// dismissedEvidence is the effect of every ir.EvidenceDismissal. No delivery stops the ledger for a restart up to Time.
type dismissedEvidence struct {
	Time            ir.Time
	StatementHashes []ir.Hash `json:",omitzero"`
}

func (s *acceptedStatement) encodeDelivery() []byte {
	return wire.AppendBytes(wire.AppendUint(nil, s.AcceptedAt), s.Statement)
}

// extendEarlierDeliveries returns the value of Earlier for next, which replaces s.
func (s *acceptedStatement) extendEarlierDeliveries(next *acceptedStatement) earlierDeliveries {
	earlier := s.Earlier
	switch {
	case s.Origin != originDelivery:
	case next.AcceptedAt.Sub(s.AcceptedAt) >= minGapDuration:
		earlier.BeforeOutages = appendBounded(earlier.BeforeOutages, s.encodeDelivery(), maxEarlierDeliveryCount)
	case next.Time.Sub(s.Time) >= minRestartGap:
		earlier.BeforeGaps = appendBounded(earlier.BeforeGaps, s.encodeDelivery(), maxEarlierDeliveryCount)
	}
	return earlier
}

// ListWitnessedDeliveries implements statemachine.Witnessed.
func (g *Gateway) ListWitnessedDeliveries(encodedQuery []byte) (deliveries [][]byte) {
	query, _ := decodeWitnessQuery(encodedQuery) // CheckWitnessQuery has accepted it.
	for _, accepted := range slices.Concat(g.admission.statements, g.state.Statements) {
		if accepted.Ledger == query.ledger && accepted.Origin == originDelivery {
			deliveries = slices.Concat(deliveries, [][]byte{accepted.encodeDelivery()},
				accepted.Earlier.BeforeGaps, accepted.Earlier.BeforeOutages)
		}
	}
	return deliveries
}

// isLostDelivery reports whether a batch with checkpoint, which a witness accepted at acceptedAt, stops the ledger.
func (g *Gateway) isLostDelivery(checkpoint ir.Checkpoint, acceptedAt ir.Time) bool {
	isInOutage := func(restart restartPoint) bool {
		return restart.PreviousTime <= checkpoint.Time && checkpoint.Time < restart.Time &&
			restart.Time > g.state.Dismissed.Time && acceptedAt <= restart.Time.Add(maxDeliveryDelay)
	}
	return !g.isStopped() && slices.ContainsFunc(g.state.Restarts, isInOutage) &&
		g.describeMissingBlock(checkpoint) != "" && !g.isDismissed(checkpoint.Encode())
}

// GetDeliveryDeadline implements statemachine.Witnessed.
func (g *Gateway) GetDeliveryDeadline() ir.Time {
	if len(g.state.Restarts) == 0 {
		return 0
	}
	return g.state.Restarts[len(g.state.Restarts)-1].Time.Add(maxDeliveryDelay)
}

// ReportLostDelivery implements statemachine.Witnessed. state.Restarts is empty before rules version 3.
func (g *Gateway) ReportLostDelivery(witness ir.LedgerID, deliveries [][]byte) []byte {
	for _, encoded := range deliveries {
		reader := wire.NewReader(encoded)
		acceptedAt := ir.ReadTime(reader)
		statement, _ := ir.DecodeStatement(reader.Blob()) // A malformed one is no evidence.
		if checkpoint, ok := statement.(ir.Checkpoint); ok && g.isLostDelivery(checkpoint, acceptedAt) {
			return (&ir.LostDeliveryReport{Witness: witness, Checkpoint: checkpoint}).Encode()
		}
	}
	return nil
}

// applyLostDelivery checks report again, because a dismissal or a restore may have preceded it in the log.
func (g *Gateway) applyLostDelivery(report *ir.LostDeliveryReport) {
	if g.isLostDelivery(report.Checkpoint, 0) {
		g.state.Rollbacks = []rollbackEvidence{{Checkpoint: report.Checkpoint, Witness: report.Witness}}
	}
}

// GetStoppingWitness implements statemachine.Witnessed. Certified evidence is inserted before a delivery.
func (g *Gateway) GetStoppingWitness() ir.LedgerID {
	if len(g.state.Rollbacks) == 0 {
		return 0
	}
	return g.state.Rollbacks[0].Witness
}

func (g *Gateway) isDismissed(statement []byte) bool {
	return slices.Contains(g.state.Dismissed.StatementHashes, sha256.Sum256(statement))
}

// DismissEvidence implements statemachine.Witnessed.
func (g *Gateway) DismissEvidence(statements [][]byte) []byte {
	if !g.hasRulesV3() {
		return nil
	}
	if g.GetStoppingWitness() != 0 {
		statements = append(slices.Clip(statements), g.state.Rollbacks[0].Checkpoint.Encode())
	}
	var hashes []ir.Hash
	for _, encoded := range statements {
		hash := sha256.Sum256(encoded)
		if g.CheckWitnessedStatements([][]byte{encoded}) != nil && !slices.Contains(hashes, hash) {
			hashes = append(hashes, hash)
		}
	}
	return (&ir.EvidenceDismissal{StatementHashes: hashes}).Encode()
}

func (g *Gateway) applyDismissal(dismissal *ir.EvidenceDismissal) {
	dismissed := &g.state.Dismissed
	dismissed.Time = g.state.Time
	for _, hash := range dismissal.StatementHashes {
		dismissed.StatementHashes = appendBounded(dismissed.StatementHashes, hash, maxDismissedCount)
	}
	if g.GetStoppingWitness() != 0 {
		g.state.Rollbacks = nil
	}
}
