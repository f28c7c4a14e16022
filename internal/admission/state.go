package admission

import (
	"iter"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// State is a read-only view of a ledger's final state and of the rules by which Apply judges a transaction.
type State interface {
	linkquery.FinalState
	// NewBatch returns an empty batch of signature checks under the registry in force.
	NewBatch(now ir.Time) *verifier.Batch
	// DecodeTransaction adds the checks of a transaction to batch, except those of a delivery's evidence.
	DecodeTransaction(batch *verifier.Batch, encoded []byte) Transaction
	// CheckTransaction makes the checks that do not depend on pending transactions, once its batch is verified.
	CheckTransaction(transaction Transaction, now ir.Time) *ir.Error
	// ClassifyRefusal returns the link that a refused transaction names, or 0, and whether the refusal is logged.
	ClassifyRefusal(transaction ir.Transaction, err *ir.Error) (link ir.LinkID, isLogged bool)
	// DescribeRefusal returns the log entry of a refusal. It decodes the body of a delivery.
	DescribeRefusal(transaction ir.Transaction, err *ir.Error) ir.Refusal
	// EstimateWork returns statemachine.Admission.Work for itemCount packets in size bytes.
	EstimateWork(size, itemCount int) int

	// CheckInboundLink fails unless a link ends at the ledger and is not removed.
	CheckInboundLink(id ir.LinkID) *ir.Error
	// GetCursor returns the sequence up to which an inbound sublink is consumed.
	GetCursor(id ir.SublinkID) uint64
	// NewLinkOverlay returns a store that reads a link's protocol state and keeps writes in memory.
	NewLinkOverlay(id ir.LinkID) protocol.Store
	// GetLink returns a known link's protocol, and its state without a store and without side effects.
	GetLink(id ir.LinkID) (protocol.Protocol, *protocol.Link)

	// GetProducerSequence returns the last applied sequence of the transaction's producer.
	GetProducerSequence(transaction *ir.ClientTransaction, now ir.Time) (uint64, *ir.Error)
	// CheckProducerSequence says whether transaction may follow the sequence last.
	CheckProducerSequence(transaction *ir.ClientTransaction, last uint64, now ir.Time) *ir.Error
	// PredictLoads returns the load of a transaction's sends on each path.
	PredictLoads(transaction *ir.ClientTransaction) ([]congestion.PathLoad, *ir.Error)
	// GetMaxBacklog returns congestion.Limiter.GetMaxBacklog for the queued messages of client.
	GetMaxBacklog(client string, bottleneck congestion.Bottleneck) int64
	// GetAcknowledgementTime returns when the outcomes of a batch that is admitted at now are due.
	GetAcknowledgementTime(now ir.Time) ir.Time
	// ExtendRegistry returns current with the signed revision, if this binary supports the result.
	ExtendRegistry(current *registry.Registry, signed []byte) (*registry.Registry, *ir.Error)
}

// Transaction is a transaction with the results of its stateless checks.
type Transaction struct {
	// Decoded is nil if the bytes are malformed.
	Decoded ir.Transaction
	Check   *verifier.Result
	// Work is the estimate for a client transaction, and LinkChange the body of a protocol transaction.
	Work       int
	LinkChange protocol.Transaction
	// ForgedSignatureCount is the number of signatures in an applied delivery's hops that have an invalid one.
	ForgedSignatureCount int
	// Hop is that of an applied delivery that was accepted.
	Hop *ir.Hop
}

// AppliedBlock is the type of statemachine.Result.Applied.
type AppliedBlock interface {
	// ListTransactions yields the block's transactions in order, each with its refusal or nil.
	ListTransactions() iter.Seq2[Transaction, *ir.Error]
}
