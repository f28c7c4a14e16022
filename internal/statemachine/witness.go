package statemachine

import "github.com/fallowmere/hopgate/ir"

// Witness is another ledger that retains a recent certified statement of this one.
type Witness struct {
	Ledger   ir.LedgerID
	Replicas []string
}

// Witnessed is a Machine that can tell from its witnesses' answers that the ledger has lost final blocks.
type Witnessed interface {
	// ListWitnesses returns the ledgers that a new leader asks.
	ListWitnesses() []Witness
	// PreviewRevisions makes ListWitnesses omit the ledgers that the revisions among an answer's transactions retire,
	// before a block can install them.
	PreviewRevisions(transactions [][]byte)
	// HasRevisions reports whether the network has changed since its genesis, and so has run.
	HasRevisions() bool
	// EncodeWitnessQuery returns the query for the witnesses.
	EncodeWitnessQuery() []byte
	// CheckWitnessQuery fails if query is malformed.
	CheckWitnessQuery(query []byte) error
	// CanAnswerWitnessQuery is false while an answer would not cover a pending block.
	CanAnswerWitnessQuery() bool
	// AnswerWitnessQuery returns the transactions that the asking ledger should offer to its machine,
	// which verifies them. A leader also passes it its own query.
	AnswerWitnessQuery(query []byte) (transactions [][]byte)
	// CheckWitnessAnswer fails unless the applied state agrees with an answer of which nothing was admitted.
	CheckWitnessAnswer(transactions [][]byte) *ir.Error
	// ListWitnessedStatements returns what the machine has accepted about the asking ledger and cannot prove by a
	// transaction. Such a statement can keep a restarted ledger waiting, but cannot stop one.
	ListWitnessedStatements(query []byte) (statements [][]byte)
	// CheckWitnessedStatements fails if one of the statements of witness needs a block that is not applied.
	CheckWitnessedStatements(witness ir.LedgerID, statements [][]byte) *ir.Error
	// OmitPendingEvidence returns an answer's transactions and statements without those that the blocks of
	// ExtendAdmission may account for, so that a replica can check the rest without applying those blocks.
	OmitPendingEvidence(transactions, statements [][]byte) (otherTransactions, otherStatements [][]byte)
	// ListWitnessedDeliveries describes the accepted batches of the asking ledger that may end a lost history.
	ListWitnessedDeliveries(query []byte) (deliveries [][]byte)
	// ReportLostDelivery returns the leader's transaction that stops the machine if one of the deliveries of witness
	// is of a block that a restart lost, or nil.
	ReportLostDelivery(witness ir.LedgerID, deliveries [][]byte) (transaction []byte)
	// GetDeliveryDeadline returns the time after which no batch that a witness accepts can stop the machine, or 0.
	GetDeliveryDeadline() ir.Time
	// ListStoppingWitnesses returns the witnesses whose deliveries have stopped the machine, or none if it has certified evidence.
	ListStoppingWitnesses() []ir.LedgerID
	// GetStoppingWitness returns the first of those, or 0.
	GetStoppingWitness() ir.LedgerID
	// DismissEvidence returns the leader's transaction that ends the stops by the witnesses in statements, and makes the
	// machine ignore their deliveries for its past restarts, and those of their statements that contradict it. It may
	// change statements, and returns nil if the machine's rules have no such transaction.
	DismissEvidence(statements map[ir.LedgerID][][]byte) (transaction []byte)
	// IsStopped reports whether the machine has found that the ledger lost final blocks.
	IsStopped() bool
}
