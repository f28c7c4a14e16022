package witness

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// The batch of a link's own signers may be forged, so it stops no ledger that serves. From rules version 5 on, a
// relayer adds the validators' certificate, which does. The witness retains those that may end a lost history, and does
// not verify them: the sender does, as for any ir.CheckpointTransaction. It gets them from its poll after a restart, and
// from each relayer that has not delivered those batches itself.

// encodeLateCertificate returns the ir.CheckpointTransaction of delivery, or nil if it has no certificate.
func encodeLateCertificate(delivery *ir.Delivery, checkpoint ir.Checkpoint) []byte {
	if len(delivery.Certificate) == 0 {
		return nil
	}
	certificate, err := delivery.DecodeCertificate()
	if err != nil {
		return nil
	}
	return (&ir.CheckpointTransaction{Checkpoint: checkpoint, Certificate: certificate}).Encode()
}

// listLateCertificates returns the results of encodeLateCertificate that s retains.
func (s *acceptedStatement) listLateCertificates() [][]byte {
	if s.LateCertificate == nil {
		return s.Earlier.LateCertificates
	}
	return append(slices.Clip(s.Earlier.LateCertificates), s.LateCertificate)
}

// ListLateCertificates returns the unverified ir.CheckpointTransactions of the retained batches of ledger.
func (e *Evidence) ListLateCertificates(ledger ir.LedgerID) (transactions [][]byte) {
	for _, accepted := range e.listStatements(ledger) {
		if accepted.Incarnation >= e.block.Registry.GetLedger(ledger).Incarnation {
			transactions = append(transactions, accepted.listLateCertificates()...)
		}
	}
	return transactions
}

// offerLateCertificate reports whether a leader includes encoded, an element of ListLateCertificates. It does so once,
// because only Apply verifies it.
func (e *Evidence) offerLateCertificate(encoded []byte) bool {
	decoded, _ := ir.DecodeTransaction(encoded)
	certified, isCheckpoint := decoded.(*ir.CheckpointTransaction)
	if !isCheckpoint || certified.Checkpoint.Ledger != e.block.LedgerID || !e.restore.ContradictsRestart(certified.Checkpoint) ||
		e.checkRollbackEvidence(certified) != nil || len(e.admission.offeredCertificates) >= maxOfferedCount ||
		slices.Contains(e.admission.offeredCertificates, string(encoded)) {
		return false
	}
	e.admission.offeredCertificates = append(e.admission.offeredCertificates, string(encoded))
	return true
}
