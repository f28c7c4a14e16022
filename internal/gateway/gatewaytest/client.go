package gatewaytest

import (
	"cmp"
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// Sign returns the encoded transaction. It fills in the ledger, and defaults for the sender and the validity.
func (l *Ledger) Sign(transaction ir.ClientTransaction) []byte {
	n := l.network
	transaction.Ledger, transaction.Sender = l.ID, cmp.Or(transaction.Sender, topology.AdministratorClient)
	transaction.ValidUntil = cmp.Or(transaction.ValidUntil, n.Now.Add(ir.Minute))
	digest, _ := transaction.Hash(n.Registry.Network())
	transaction.Signature = n.built.ClientKeys[transaction.Sender].Sign(digest)
	return transaction.Encode()
}

// NewProducer returns a producer ID that the ledger has not seen.
func (l *Ledger) NewProducer() (id ir.ProducerID) {
	l.producerCount++
	binary.BigEndian.PutUint64(id[8:], l.producerCount)
	return id
}

// Post submits the administrator's operations through a new producer. The results are set once
// the block is final.
func (l *Ledger) Post(operations ...ir.Operation) []ir.OperationResult {
	l.network.t.Helper()
	transaction := ir.ClientTransaction{Producer: l.NewProducer(), Sequence: 1, Operations: operations}
	record := l.GetRegistry().GetLedger(l.ID)
	transaction.KeyCreatedAt = l.network.Now
	transaction.IsScoped, transaction.Incarnation = record.HasRulesV4(), record.Incarnation
	results := make([]ir.OperationResult, len(operations))
	if err := l.Submit(l.Sign(transaction), func(response ir.Response) {
		if response.Err != nil {
			l.network.t.Fatal(response.Err)
		}
		copy(results, response.Results)
	}); err != nil {
		l.network.t.Fatal(err)
	}
	return results
}

// Execute posts operations and runs the network until their results are final.
func (l *Ledger) Execute(operations ...ir.Operation) []ir.OperationResult {
	l.network.t.Helper()
	results := l.Post(operations...)
	l.WaitForResponses()
	return results
}

// WaitForResponses runs the network until every submitter has its response.
func (l *Ledger) WaitForResponses() {
	l.network.t.Helper()
	l.network.RunUntil(ir.Hour, "responses", func() bool { return l.waiterCount == 0 })
}

// Send saves count copies of send and returns their IDs.
func (l *Ledger) Send(count int, send *ir.Send) (ids []ir.MessageID) {
	l.network.t.Helper()
	operations := make([]ir.Operation, count)
	for index := range operations {
		operations[index] = send
	}
	for _, result := range l.Execute(operations...) {
		if result.Err != nil {
			l.network.t.Fatal(result.Err)
		}
		ids = append(ids, result.Sent...)
	}
	return ids
}
