// Package prepare decodes transactions and makes the checks that need only the registry: signatures, evidence and
// chains. It reads no other state, so it runs in parallel with the blocks before.
package prepare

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

// Block is a pure function of a block's log entry and of the registry in its batch.
type Block struct {
	Batch        *verifier.Batch
	Transactions []Transaction

	entry *entry
	index int // in entry.blocks
}

// Transaction is a decoded transaction with the results of its checks.
type Transaction struct {
	// Decoded is nil if the bytes are malformed.
	Decoded ir.Transaction
	// Check is the result of every stateless check.
	Check *verifier.Result

	OperationsHash ir.Hash              // of a client transaction
	EstimatedWork  int                  // of a client transaction
	PayloadHashes  []ir.Hash            // one per operation of a client transaction
	KeyedHashes    []ir.Hash            // ir.Send.HashWithoutKey by operation, or nil if none has a key
	LinkChange     protocol.Transaction // of a protocol transaction
	Checkpoint     ir.Checkpoint        // of a delivery
	Arrival        ir.Arrival           // of a delivery
	Packets        []Packet             // one per packet of arrival
	// ForgedSignatureCount is the number of signatures in the hops of arrival that have an invalid one. A covered
	// hop is not verified, so it costs nothing and does not count.
	ForgedSignatureCount int
}

// Packet is a packet of a delivery with the result of its checks.
type Packet struct {
	// Header is nil for a transit packet: one whose path and ID both end at another ledger.
	Header *ir.Header
	// TransitID is the ID that a transit packet claims.
	TransitID ir.MessageID
	// Err is the chain checker's refusal of a terminal packet.
	Err *ir.Error
}

// Decoder decodes and verifies the transactions of one ledger. It is immutable, so any goroutine may use it.
type Decoder struct {
	Ledger     ir.LedgerID
	Network    ir.Hash
	Protocols  protocol.Set
	Signatures *signature.Verifier
}

func (d *Decoder) decodeBlock(memory *entryMemory, batch *verifier.Batch, block statemachine.Block) *Block {
	prepared := &Block{Batch: batch, Transactions: make([]Transaction, len(block.Transactions))}
	format := ir.UnlinkedFormat
	if batch.Registry.GetLedger(d.Ledger).HasRulesV4() {
		format = ir.LinkedFormat
	}
	for index, encoded := range block.Transactions {
		transaction := &prepared.Transactions[index]
		*transaction = d.decodeInFormat(format, batch, encoded)
		if delivery, ok := transaction.Decoded.(*ir.Delivery); ok && transaction.Check.Err == nil {
			d.openDelivery(memory, batch, transaction, delivery, block.Time)
			// A revocation makes the forgeries that hubs have queued free to refuse, so they do not slow their link.
			if batch.HasInactiveHop() && !block.HasRulesV1 {
				batch.SkipInactivePackets(transaction.ListTerminalPackets())
			}
		} else if client, ok := transaction.Decoded.(*ir.ClientTransaction); ok {
			transaction.PayloadHashes = hashPayloads(client.Operations)
			transaction.KeyedHashes = hashKeyedSends(client.Operations)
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

func hashKeyedSends(operations []ir.Operation) (hashes []ir.Hash) {
	for index, operation := range operations {
		if ir.GetSendKey(operation) != nil {
			if hashes == nil {
				hashes = make([]ir.Hash, len(operations))
			}
			hashes[index] = operation.(*ir.Send).HashWithoutKey()
		}
	}
	return hashes
}

func (d *Decoder) checkChains(prepared *Block) {
	for index := range prepared.Transactions {
		transaction := &prepared.Transactions[index]
		for packetIndex := range transaction.Packets {
			if packet := &transaction.Packets[packetIndex]; packet.Header != nil {
				*packet.Header, packet.Err = prepared.Batch.CheckChain(transaction.Arrival.Packets[packetIndex],
					d.Ledger)
			}
		}
		transaction.countForgedSignatures(prepared.Batch)
	}
}

// ListTerminalPackets returns the packets of a delivery that end at this ledger.
func (t *Transaction) ListTerminalPackets() (packets []*ir.Packet) {
	for index := range t.Packets {
		if t.Packets[index].Header != nil {
			packets = append(packets, t.Arrival.Packets[index])
		}
	}
	return packets
}

func (t *Transaction) countForgedSignatures(batch *verifier.Batch) {
	isCounted := map[*ir.Hop]bool{}
	for index := range t.Packets {
		if t.Packets[index].Err == nil {
			continue
		}
		for _, hop := range t.Arrival.Packets[index].Hops() {
			if err := batch.AddHop(hop).Err; err != nil && err.Code == ir.CodeInvalidSignature && !isCounted[hop] {
				isCounted[hop] = true
				t.ForgedSignatureCount += CountSignatures(hop.Evidence)
			}
		}
	}
}

// DecodeTransaction adds a transaction's checks to batch, except those of a delivery's evidence. It is for admission,
// and decodes a linked delivery under any rules: a pending block may follow their activation.
func (d *Decoder) DecodeTransaction(batch *verifier.Batch, encoded []byte) Transaction {
	return d.decodeInFormat(ir.LinkedFormat, batch, encoded)
}

func (d *Decoder) decodeInFormat(
	format ir.DeliveryFormat, batch *verifier.Batch, encoded []byte,
) (prepared Transaction) {
	decoded, decodeErr := format.DecodeTransaction(encoded)
	err := ir.AsError(decodeErr, ir.CodeMalformed)
	prepared.Decoded = decoded
	switch transaction := decoded.(type) {
	case *ir.ClientTransaction:
		prepared.EstimatedWork = producers.EstimateWork(len(encoded), len(transaction.Operations)) +
			producers.EstimateComputation(transaction.Operations) + producers.EstimateKeyWork(transaction.Operations)
		client := batch.Registry.GetClient(transaction.Sender)
		switch {
		case transaction.Ledger != d.Ledger:
			err = ir.Errorf(ir.CodeWrongEndpoint, "the transaction is for ledger %s",
				batch.Registry.GetLedgerName(transaction.Ledger))
		case transaction.IsScoped && !batch.Registry.GetLedger(d.Ledger).HasRulesV4():
			err = ir.Errorf(ir.CodeMalformed, "a scoped transaction needs rules version 4, which is not active")
		case transaction.KeepsKeysUnused && !batch.Registry.GetLedger(d.Ledger).HasRulesV5():
			err = ir.Errorf(ir.CodeMalformed, "the flag keeps_keys_unused needs rules version 5, which is not active")
		case client == nil || client.Revoked:
			err = ir.Errorf(ir.CodeUnauthorized, "client %q is unknown or revoked", transaction.Sender)
		case client.CheckRole(registry.ClientWriter) != nil:
			err = client.CheckRole(registry.ClientWriter)
		default:
			var digest ir.Hash
			digest, prepared.OperationsHash = transaction.Hash(d.Network)
			prepared.Check = batch.AddSignature(signature.Check{Key: client.Key, Digest: digest, Signature: transaction.Signature})
		}
	case *ir.Delivery:
		_, err = links.GetInboundProfile(batch.Registry, d.Ledger, transaction.Link)
	case *ir.CursorTransaction:
		// The reverse of an outbound link is inbound, and its sender holds the cursor.
		if reverse, linkErr := links.GetInboundProfile(batch.Registry, d.Ledger,
			transaction.Cursor.Link.Reverse()); linkErr != nil {
			err = linkErr
		} else {
			prepared.Check = batch.AddAttestations(verifier.NewCertificate(batch.Registry, reverse.From.ID,
				transaction.Cursor, transaction.Certificate))
		}
	case *ir.SkipTransaction:
		profile, linkErr := links.GetInboundProfile(batch.Registry, d.Ledger, transaction.Start.Link)
		if err = linkErr; err == nil {
			prepared.Check = batch.AddAttestations(verifier.NewCertificate(batch.Registry, profile.From.ID,
				transaction.Start, transaction.Certificate))
		}
	case *ir.CheckpointTransaction:
		prepared.Check = batch.AddAttestations(verifier.NewCertificate(
			batch.Registry, transaction.Checkpoint.Ledger, transaction.Checkpoint, transaction.Certificate))
	case *ir.StreamEndsTransaction:
		prepared.Check = batch.AddAttestations(verifier.NewCertificate(
			batch.Registry, transaction.StreamEnds.Source, transaction.StreamEnds, transaction.Certificate))
	case *ir.ProtocolTransaction:
		profile, linkErr := links.GetInboundProfile(batch.Registry, d.Ledger, transaction.Link)
		if err = linkErr; err == nil {
			prepared.LinkChange, err = d.Protocols[profile.Link.Protocol].DecodeTransaction(d.Network, profile,
				transaction.Body)
		}
		if err == nil {
			prepared.Check = batch.AddAttestations(prepared.LinkChange.Attestations()...)
		}
	}
	if prepared.Check == nil {
		prepared.Check = &verifier.Result{Err: err}
	}
	return prepared
}

// OpenDelivery adds the delivery's own evidence, and every hop of the packets that end here.
func (d *Decoder) OpenDelivery(batch *verifier.Batch, prepared *Transaction, delivery *ir.Delivery, now ir.Time) {
	d.openDelivery(new(entryMemory), batch, prepared, delivery, now)
}

func (d *Decoder) openDelivery(
	memory *entryMemory, batch *verifier.Batch, prepared *Transaction, delivery *ir.Delivery, now ir.Time,
) {
	arrival, err := delivery.OpenInArena(&memory.decoded, d.Network, now)
	if err != nil {
		prepared.Check.Err = ir.AsError(err, ir.CodeMalformed)
		return
	}
	prepared.Checkpoint = arrival.Hop.Checkpoint
	prepared.Arrival, prepared.Check = arrival, batch.AddHop(arrival.Hop)
	prepared.Packets = memory.packets.Allocate(len(arrival.Packets))
	terminalCount := 0
	for index, packet := range arrival.Packets {
		if packet.GetNextLink() != 0 {
			prepared.Packets[index].TransitID = streamrules.ReadClaimedID(packet.Header)
		}
		if d.isTerminal(packet, prepared.Packets[index].TransitID) {
			terminalCount++
		}
	}
	if terminalCount < len(arrival.Packets) {
		batch.AddForwardedHop(arrival.Hop)
	}
	headers := memory.headers.Allocate(terminalCount)
	for index, packet := range arrival.Packets {
		if checked := &prepared.Packets[index]; d.isTerminal(packet, checked.TransitID) {
			checked.Header, headers = &headers[0], headers[1:]
			batch.AddPacket(packet)
		}
	}
}

func (d *Decoder) isTerminal(packet *ir.Packet, claimedID ir.MessageID) bool {
	return packet.GetNextLink() == 0 || claimedID.Destination == d.Ledger
}

// GetEvidence returns the part of the transaction that a witness needs.
func (t *Transaction) GetEvidence() *witness.Transaction {
	return &witness.Transaction{Decoded: t.Decoded, Checkpoint: t.Checkpoint, LinkChange: t.LinkChange}
}

// NewBatch returns an empty batch of checks under the registry current at now.
func (d *Decoder) NewBatch(current *registry.Registry, now ir.Time) *verifier.Batch {
	return verifier.Verifier{Registry: current, Protocols: d.Protocols, Signatures: d.Signatures}.NewBatch(now)
}

// CountSignatures estimates the number of signatures in evidence.
func CountSignatures(evidence []byte) int { return len(evidence) / len(ir.Signature{}) }
