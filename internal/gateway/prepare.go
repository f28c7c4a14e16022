package gateway

import (
	"crypto/sha256"

	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/gateway/witness"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// preparedBlock is a pure function of a block and of the registry in its batch.
type preparedBlock struct {
	batch        *verifier.Batch
	transactions []preparedTransaction
}

type preparedTransaction struct {
	// decoded is nil if the bytes are malformed.
	decoded ir.Transaction
	// check is the result of every stateless check.
	check *verifier.Result

	operationsHash ir.Hash              // of a client transaction
	estimatedWork  int                  // of a client transaction
	payloadHashes  []ir.Hash            // one per operation of a client transaction
	linkChange     protocol.Transaction // of a protocol transaction
	checkpoint     ir.Checkpoint        // of a delivery
	arrival        ir.Arrival           // of a delivery
	packets        []preparedPacket     // one per packet of arrival
	// forgedSignatureCount is the number of signatures in the hops of arrival that have an invalid one.
	forgedSignatureCount int
}

type preparedPacket struct {
	// header has only its ID unless isTerminal is set.
	header ir.Header
	// isTerminal is set if the packet's path or its ID ends at this ledger.
	isTerminal bool
	// err is the chain checker's refusal of a terminal packet.
	err *ir.Error
}

// Prepare implements statemachine.Machine. It verifies the signatures of all blocks in one batch.
func (g *Gateway) Prepare(blocks ...statemachine.Block) []any {
	current := g.sharedRegistry.Load()
	values := make([]any, len(blocks))
	batches := make([]*verifier.Batch, len(blocks))
	for index, block := range blocks {
		batches[index] = g.newBatch(current, block.Time)
		values[index] = g.decodeBlock(batches[index], block)
	}
	verifier.VerifyBatches(g.config.Signatures, batches...)
	for _, value := range values {
		g.checkChains(value.(*preparedBlock))
	}
	return values
}

func (g *Gateway) decodeBlock(batch *verifier.Batch, block statemachine.Block) *preparedBlock {
	prepared := &preparedBlock{batch: batch, transactions: make([]preparedTransaction, len(block.Transactions))}
	for index, encoded := range block.Transactions {
		transaction := &prepared.transactions[index]
		*transaction = g.decodeTransaction(batch, encoded)
		if delivery, ok := transaction.decoded.(*ir.Delivery); ok && transaction.check.Err == nil {
			g.openDelivery(batch, transaction, delivery, block.Time)
			// A revocation makes the forgeries that hubs have queued free to refuse, so they do not slow their link.
			if batch.HasInactiveHop() && !block.HasRulesV1 {
				batch.SkipInactivePackets(transaction.listTerminalPackets())
			}
		} else if client, ok := transaction.decoded.(*ir.ClientTransaction); ok {
			transaction.payloadHashes = hashPayloads(client.Operations)
		}
	}
	return prepared
}

// hashPayloads returns the SHA-256 of the payload of each send, and zero for the other operations.
func hashPayloads(operations []ir.Operation) []ir.Hash {
	hashes := make([]ir.Hash, len(operations))
	for index, operation := range operations {
		if send, ok := operation.(*ir.Send); ok {
			hashes[index] = sha256.Sum256(send.Payload)
		}
	}
	return hashes
}

func (g *Gateway) checkChains(prepared *preparedBlock) {
	for index := range prepared.transactions {
		transaction := &prepared.transactions[index]
		for packetIndex := range transaction.packets {
			if packet := &transaction.packets[packetIndex]; packet.isTerminal {
				packet.header, packet.err = prepared.batch.CheckChain(transaction.arrival.Packets[packetIndex], g.block.LedgerID)
			}
		}
		transaction.countForgedSignatures(prepared.batch)
	}
}

func (t *preparedTransaction) listTerminalPackets() (packets []*ir.Packet) {
	for index := range t.packets {
		if t.packets[index].isTerminal {
			packets = append(packets, t.arrival.Packets[index])
		}
	}
	return packets
}

func (t *preparedTransaction) countForgedSignatures(batch *verifier.Batch) {
	isCounted := map[*ir.Hop]bool{}
	for index := range t.packets {
		if t.packets[index].err == nil {
			continue
		}
		for _, hop := range t.arrival.Packets[index].Hops() {
			if err := batch.AddHop(hop).Err; err != nil && err.Code == ir.CodeInvalidSignature && !isCounted[hop] {
				isCounted[hop] = true
				t.forgedSignatureCount += countSignatures(hop.Evidence)
			}
		}
	}
}

// decodeTransaction adds a transaction's checks to batch, except those of a delivery's evidence.
func (g *Gateway) decodeTransaction(batch *verifier.Batch, encoded []byte) (prepared preparedTransaction) {
	decoded, decodeErr := ir.UnlinkedFormat.DecodeTransaction(encoded)
	err := ir.AsError(decodeErr, ir.CodeMalformed)
	prepared.decoded = decoded
	switch transaction := decoded.(type) {
	case *ir.ClientTransaction:
		prepared.estimatedWork = producers.EstimateWork(len(encoded), len(transaction.Operations)) +
			producers.EstimateComputation(transaction.Operations)
		client := batch.Registry.GetClient(transaction.Sender)
		switch {
		case transaction.Ledger != g.block.LedgerID:
			err = ir.Errorf(ir.CodeWrongEndpoint, "the transaction is for ledger %s", batch.Registry.GetLedgerName(transaction.Ledger))
		case transaction.IsScoped && !batch.Registry.GetLedger(g.block.LedgerID).HasRulesV4():
			err = ir.Errorf(ir.CodeMalformed, "a scoped transaction needs rules version 4, which is not active")
		case client == nil || client.Revoked:
			err = ir.Errorf(ir.CodeUnauthorized, "client %q is unknown or revoked", transaction.Sender)
		case client.CheckRole(registry.ClientWriter) != nil:
			err = client.CheckRole(registry.ClientWriter)
		default:
			var digest ir.Hash
			digest, prepared.operationsHash = transaction.Hash(g.block.Network)
			prepared.check = batch.AddSignature(signature.Check{Key: client.Key, Digest: digest, Signature: transaction.Signature})
		}
	case *ir.Delivery:
		_, err = links.GetInboundProfile(batch.Registry, g.block.LedgerID, transaction.Link)
	case *ir.CursorTransaction:
		// The reverse of an outbound link is inbound, and its sender holds the cursor.
		if reverse, linkErr := links.GetInboundProfile(batch.Registry, g.block.LedgerID, transaction.Cursor.Link.Reverse()); linkErr != nil {
			err = linkErr
		} else {
			prepared.check = batch.AddAttestations(verifier.NewCertificate(batch.Registry, reverse.From.ID, transaction.Cursor, transaction.Certificate))
		}
	case *ir.SkipTransaction:
		profile, linkErr := links.GetInboundProfile(batch.Registry, g.block.LedgerID, transaction.Start.Link)
		if err = linkErr; err == nil {
			prepared.check = batch.AddAttestations(verifier.NewCertificate(batch.Registry, profile.From.ID, transaction.Start, transaction.Certificate))
		}
	case *ir.CheckpointTransaction:
		prepared.check = batch.AddAttestations(verifier.NewCertificate(
			batch.Registry, transaction.Checkpoint.Ledger, transaction.Checkpoint, transaction.Certificate))
	case *ir.StreamEndsTransaction:
		prepared.check = batch.AddAttestations(verifier.NewCertificate(
			batch.Registry, transaction.StreamEnds.Source, transaction.StreamEnds, transaction.Certificate))
	case *ir.ProtocolTransaction:
		profile, linkErr := links.GetInboundProfile(batch.Registry, g.block.LedgerID, transaction.Link)
		if err = linkErr; err == nil {
			prepared.linkChange, err = g.block.Protocols[profile.Link.Protocol].DecodeTransaction(g.block.Network, profile, transaction.Body)
		}
		if err == nil {
			prepared.check = batch.AddAttestations(prepared.linkChange.Attestations()...)
		}
	}
	if prepared.check == nil {
		prepared.check = &verifier.Result{Err: err}
	}
	return prepared
}

// openDelivery adds the delivery's own evidence, and every hop of the packets that end here.
func (g *Gateway) openDelivery(batch *verifier.Batch, prepared *preparedTransaction, delivery *ir.Delivery, now ir.Time) {
	arrival, err := delivery.Open(g.block.Network, now)
	if err != nil {
		prepared.check.Err = ir.AsError(err, ir.CodeMalformed)
		return
	}
	prepared.checkpoint = arrival.Hop.Checkpoint
	prepared.arrival, prepared.check, prepared.packets = arrival, batch.AddHop(arrival.Hop), make([]preparedPacket, len(arrival.Packets))
	for index, packet := range arrival.Packets {
		checked := &prepared.packets[index]
		checked.isTerminal = packet.GetNextLink() == 0
		if !checked.isTerminal {
			checked.header.ID = streamrules.ReadClaimedID(packet.Header)
			checked.isTerminal = checked.header.ID.Destination == g.block.LedgerID
		}
		if checked.isTerminal {
			batch.AddPacket(packet)
		}
	}
}

// getEvidence returns the part of the transaction that a witness needs.
func (t *preparedTransaction) getEvidence() *witness.Transaction {
	return &witness.Transaction{Decoded: t.decoded, Checkpoint: t.checkpoint, LinkChange: t.linkChange}
}
