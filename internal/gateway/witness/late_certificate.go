package witness

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// The batch of a link's own signers may be forged, so it stops no ledger that serves. From rules version 5 on, a
// relayer adds the validators' certificate, which does. The witness retains it only if the batch is late enough to have
// followed a restart, and does not verify it: the sender does, as for any ir.CheckpointTransaction.

// minLateness is less than the time that a restart and its witnesses' answers take.
const minLateness = ir.Second / 10

// encodeLateCertificate returns the ir.CheckpointTransaction of a delivery that is accepted at now, or nil if it is not
// late or has no certificate.
func (e *Evidence) encodeLateCertificate(delivery *ir.Delivery, checkpoint ir.Checkpoint, now ir.Time) []byte {
	sender := e.block.Registry.GetProfile(delivery.Link).From
	if len(delivery.Certificate) == 0 || now.Sub(checkpoint.Time) < sender.FinalityDelay+minLateness {
		return nil
	}
	certificate, err := ir.DecodeQuorum(delivery.Certificate)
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

// ListLateCertificates returns the unverified ir.CheckpointTransactions of the late batches of ledger.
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
