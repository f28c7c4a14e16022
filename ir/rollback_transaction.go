package ir

import "github.com/fallowmere/hopgate/internal/wire"

// LostDeliveryReport stops a ledger, because Witness has accepted a batch with a Checkpoint that the ledger lacks.
// Only a leader makes one: a submitted report is refused.
type LostDeliveryReport struct {
	Witness    LedgerID
	Checkpoint Checkpoint
}

// Encode implements Transaction.
func (t *LostDeliveryReport) Encode() []byte {
	return t.Checkpoint.Append(wire.AppendUint(startTransaction(transactionLostDelivery, 64), t.Witness))
}

// EvidenceDismissal records the operator's decision that uncertified evidence of a rollback is forged.
// Only a leader makes one: a submitted dismissal is refused.
type EvidenceDismissal struct {
	// StatementHashes has the SHA-256 of each encoded statement.
	StatementHashes []Hash
}

// Encode implements Transaction.
func (t *EvidenceDismissal) Encode() []byte {
	encoded := wire.AppendUint(startTransaction(transactionDismissal, 64), len(t.StatementHashes))
	for _, hash := range t.StatementHashes {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}

func readEvidenceDismissal(reader *wire.Reader) *EvidenceDismissal {
	dismissal := &EvidenceDismissal{}
	for range reader.Count(len(Hash{})) {
		dismissal.StatementHashes = append(dismissal.StatementHashes, reader.Hash())
	}
	return dismissal
}
