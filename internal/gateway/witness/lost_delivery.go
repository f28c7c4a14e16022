package witness

import (
	"crypto/sha256"
	"maps"
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A ledger may learn of a lost batch only when it serves: the witness was skipped, or accepted the batch after its
// answer. The ledger then stops if the batch is dated in one of its outages, and the operator can dismiss that.
// Only the ledger's own validators can stop it with a batch that arrives after the restart. That of a link's other
// signers counts only if it would have kept the ledger waiting, had the witness not been skipped. A claim is not
// enough, because it needs only one key and has executed nothing. late_certificate.go covers the batches with a certificate.

const (
	// maxDeliveryDelay is the time after a restart until which a witness's acceptance of a batch can stop the ledger.
	maxDeliveryDelay = ir.Minute
	// maxAnswerAge covers the time from a witness's last answer to the end of the wait, and the ledgers' clock skew.
	maxAnswerAge = 2 * ir.Second
	// minRestartGap is the least difference of block times that can have a rollback in it.
	minRestartGap = ir.Second / 4
	// maxEarlierDeliveryCount bounds each list of earlierDeliveries.
	maxEarlierDeliveryCount = 8
	// longOutageClassCount is the length of earlierDeliveries.BeforeLongOutages.
	longOutageClassCount = 7
	// maxOfferedCount bounds admittedEvidence.offeredCertificates.
	maxOfferedCount = 128
	// maxDismissedCount bounds dismissedEvidence.StatementHashes.
	maxDismissedCount = 128
)

// earlierDeliveries has the encoded deliveries or claims of a link that may be the last of a lost history, whose successors would
// otherwise replace them before the sender asks.
type earlierDeliveries struct {
	// BeforeGaps precede a gap in the checkpoints' times.
	BeforeGaps [][]byte `json:",omitzero"`
	// BeforeOutages precede a gap in the times of acceptance, so one backlog cannot evict them.
	BeforeOutages [][]byte `json:",omitzero"`
	// BeforeLongOutages replaces BeforeOutages for gaps of at least 2, 4, 8... times minGapDuration, so that shorter
	// pauses of the link cannot evict them.
	BeforeLongOutages [longOutageClassCount][][]byte `json:",omitzero"`
	// LateCertificates are those of the batches before a gap of either kind.
	LateCertificates [][]byte `json:",omitzero"`
}

// dismissedEvidence is the effect of every ir.EvidenceDismissal.
type dismissedEvidence struct {
	// WitnessTimes has the time of each witness's last dismissal. None of its deliveries stops the ledger for a restart
	// up to that time.
	WitnessTimes map[ir.LedgerID]ir.Time `json:",omitzero"`
	// Time is that of the last dismissal that named no witness, which applies to all.
	Time            ir.Time
	StatementHashes []ir.Hash `json:",omitzero"`
}

func (d *earlierDeliveries) listAll() [][]byte {
	return slices.Concat(d.BeforeGaps, d.BeforeOutages, slices.Concat(d.BeforeLongOutages[:]...))
}

// encodeDelivery returns s as an element of earlierDeliveries.
func (s *acceptedStatement) encodeDelivery() []byte {
	if s.Origin == originProtocol {
		return s.encodeEarlierClaim()
	}
	return wire.AppendBytes(wire.AppendUint(nil, s.AcceptedAt), s.Statement)
}

// extendEarlierDeliveries returns the value of Earlier for next, which replaces s.
func (s *acceptedStatement) extendEarlierDeliveries(next *acceptedStatement) earlierDeliveries {
	earlier := s.Earlier
	if s.LateCertificate != nil && (next.Time.Sub(s.Time) >= minRestartGap || next.AcceptedAt.Sub(s.AcceptedAt) >= minGapDuration) {
		earlier.LateCertificates = collections.AppendBounded(earlier.LateCertificates, s.LateCertificate, maxEarlierDeliveryCount)
	}
	switch gap := next.AcceptedAt.Sub(s.AcceptedAt); {
	case gap >= 2*minGapDuration:
		class := &earlier.BeforeLongOutages[min(bits.Len64(uint64(gap/(4*minGapDuration))), longOutageClassCount-1)]
		*class = collections.AppendBounded(*class, s.encodeDelivery(), maxEarlierDeliveryCount)
	case gap >= minGapDuration:
		earlier.BeforeOutages = collections.AppendBounded(earlier.BeforeOutages, s.encodeDelivery(),
			maxEarlierDeliveryCount)
	case next.Time.Sub(s.Time) >= minRestartGap:
		earlier.BeforeGaps = collections.AppendBounded(earlier.BeforeGaps, s.encodeDelivery(), maxEarlierDeliveryCount)
	}
	return earlier
}

// ListWitnessedDeliveries implements statemachine.Witnessed. A last byte of 1 marks the deliveries of a link with
// signers of its own. An earlier release neither writes nor reads it. A late certificate follows a time of 0 and an
// empty statement, which such a release takes for no evidence.
func (e *Evidence) ListWitnessedDeliveries(encodedQuery []byte) (deliveries [][]byte) {
	query, _ := decodeWitnessQuery(encodedQuery) // CheckWitnessQuery has accepted it.
	for _, accepted := range e.listStatements(query.ledger) {
		if accepted.Origin == originDelivery {
			profile := e.block.Registry.GetProfile(accepted.Link)
			hasLinkSigners := profile == nil || len(profile.KeySets) > 0
			for _, encoded := range slices.Insert(accepted.Earlier.listAll(), 0, accepted.encodeDelivery()) {
				deliveries = append(deliveries, wire.AppendBool(slices.Clip(encoded), hasLinkSigners))
			}
		}
	}
	for _, certified := range e.ListLateCertificates(query.ledger) {
		deliveries = append(deliveries, append([]byte{0, 0, 0}, certified...))
	}
	return deliveries
}

// isLostDelivery reports whether a batch with checkpoint, which witness has accepted, stops the ledger. Only a restart
// at or after minRestartTime counts.
func (e *Evidence) isLostDelivery(witness ir.LedgerID, checkpoint ir.Checkpoint, minRestartTime ir.Time) bool {
	dismissedAt := max(e.state.Dismissed.Time, e.state.Dismissed.WitnessTimes[witness])
	isInOutage := func(restart restore.Restart) bool {
		return restart.PreviousTime <= checkpoint.Time && checkpoint.Time < restart.Time &&
			restart.Time > dismissedAt && restart.Time >= minRestartTime
	}
	return e.needsEvidence(witness) && slices.ContainsFunc(e.restore.ListRestarts(), isInOutage) &&
		e.describeMissingBlock(checkpoint) != "" && !e.isDismissed(witness, checkpoint.Encode())
}

// needsEvidence reports whether a lost delivery of witness would be recorded. A ledger that deliveries have stopped keeps
// one per witness, because each witness is dismissed alone.
func (e *Evidence) needsEvidence(witness ir.LedgerID) bool {
	return !e.IsStopped() || e.GetStoppingWitness() != 0 &&
		!slices.ContainsFunc(e.state.Rollbacks, func(known rollbackEvidence) bool { return known.Witness == witness })
}

// GetDeliveryDeadline implements statemachine.Witnessed.
func (e *Evidence) GetDeliveryDeadline() ir.Time {
	restartedAt := e.restore.GetLastRestartTime()
	if restartedAt == 0 {
		return 0
	}
	return restartedAt.Add(maxDeliveryDelay)
}

// ReportLostDelivery implements statemachine.Witnessed. No restart is recorded before rules version 3.
func (e *Evidence) ReportLostDelivery(witness ir.LedgerID, deliveries [][]byte) []byte {
	for _, encoded := range deliveries {
		reader := wire.NewReader(encoded)
		acceptedAt := ir.ReadTime(reader)
		statement, _ := ir.DecodeStatement(reader.Blob()) // A malformed one is no evidence.
		minRestartTime := acceptedAt.Add(-maxDeliveryDelay)
		if hasLinkSigners := reader.Remaining() > 0 && reader.Bool(); hasLinkSigners {
			minRestartTime = acceptedAt.Add(maxAnswerAge)
		}
		if certified := reader.Fixed(reader.Remaining()); len(certified) > 0 && e.offerLateCertificate(certified) {
			return certified
		}
		if checkpoint, ok := statement.(ir.Checkpoint); ok && e.isLostDelivery(witness, checkpoint, minRestartTime) {
			return (&ir.LostDeliveryReport{Witness: witness, Checkpoint: checkpoint}).Encode()
		}
	}
	return nil
}

// ApplyLostDelivery checks report again, because a dismissal or a restore may have preceded it in the log.
func (e *Evidence) ApplyLostDelivery(report *ir.LostDeliveryReport) {
	if e.isLostDelivery(report.Witness, report.Checkpoint, 0) {
		added := rollbackEvidence{Checkpoint: report.Checkpoint, Witness: report.Witness}
		e.state.Rollbacks = append(e.state.Rollbacks, added)
	}
}

// GetStoppingWitness implements statemachine.Witnessed. Certified evidence is inserted before a delivery.
func (e *Evidence) GetStoppingWitness() ir.LedgerID {
	if len(e.state.Rollbacks) == 0 {
		return 0
	}
	return e.state.Rollbacks[0].Witness
}

// ListStoppingWitnesses implements statemachine.Witnessed.
func (e *Evidence) ListStoppingWitnesses() (witnesses []ir.LedgerID) {
	for _, known := range e.state.Rollbacks {
		if known.Witness == 0 {
			return nil
		}
		witnesses = append(witnesses, known.Witness)
	}
	return witnesses
}

// isDismissed also accepts a dismissal from before rules version 5, which applies to statement at every witness.
func (e *Evidence) isDismissed(witness ir.LedgerID, statement []byte) bool {
	return slices.Contains(e.state.Dismissed.StatementHashes, sha256.Sum256(statement)) ||
		slices.Contains(e.state.Dismissed.StatementHashes, hashWitnessStatement(witness, statement))
}

// hashWitnessStatement returns the element of ir.EvidenceDismissal.StatementHashes that stands for statement at witness.
func hashWitnessStatement(witness ir.LedgerID, statement []byte) ir.Hash {
	return sha256.Sum256(append(wire.AppendUint([]byte("statement of witness "), witness), statement...))
}

// hashWitness returns the element of ir.EvidenceDismissal.StatementHashes that stands for all deliveries of witness.
func hashWitness(witness ir.LedgerID) ir.Hash {
	return sha256.Sum256(wire.AppendUint([]byte("deliveries of witness "), witness))
}

// DismissEvidence implements statemachine.Witnessed.
func (e *Evidence) DismissEvidence(statements map[ir.LedgerID][][]byte) []byte {
	if !e.block.HasRulesV3() {
		return nil
	}
	for _, known := range e.state.Rollbacks {
		if listed, isNamed := statements[known.Witness]; isNamed {
			statements[known.Witness] = append(slices.Clip(listed), known.Checkpoint.Encode())
		}
	}
	var hashes []ir.Hash
	for _, witness := range slices.Sorted(maps.Keys(statements)) {
		hashes = append(hashes, hashWitness(witness))
		for _, element := range statements[witness] {
			encoded, _ := splitStatement(element)
			hash := sha256.Sum256(encoded)
			if e.block.HasRulesV5() {
				hash = hashWitnessStatement(witness, encoded)
			}
			if e.CheckWitnessedStatements(witness, [][]byte{element}) != nil && !slices.Contains(hashes, hash) {
				hashes = append(hashes, hash)
			}
		}
	}
	return (&ir.EvidenceDismissal{StatementHashes: hashes}).Encode()
}

// ApplyDismissal makes the evidence that dismissal names ineffective, which may end a stop.
func (e *Evidence) ApplyDismissal(dismissal *ir.EvidenceDismissal) {
	dismissed := &e.state.Dismissed
	for _, hash := range dismissal.StatementHashes {
		dismissed.StatementHashes = collections.AppendBounded(dismissed.StatementHashes, hash, maxDismissedCount)
	}
	if dismissed.WitnessTimes == nil {
		dismissed.WitnessTimes = map[ir.LedgerID]ir.Time{}
	}
	var witnesses []ir.LedgerID
	for _, record := range e.block.Registry.GetAllRecords().Ledgers {
		if slices.Contains(dismissal.StatementHashes, hashWitness(record.ID)) {
			witnesses, dismissed.WitnessTimes[record.ID] = append(witnesses, record.ID), e.block.Time
		}
	}
	if len(witnesses) == 0 {
		dismissed.Time = e.block.Time
	}
	if e.GetStoppingWitness() != 0 {
		e.state.Rollbacks = slices.DeleteFunc(e.state.Rollbacks, func(known rollbackEvidence) bool {
			return len(witnesses) == 0 || slices.Contains(witnesses, known.Witness)
		})
	}
}
