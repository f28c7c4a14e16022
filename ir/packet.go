package ir

import (
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/shorthash"
	"github.com/fallowmere/hopgate/internal/wire"
)

// hashLeaf returns the Merkle leaf of a packet whose chain ends with previous.
func hashLeaf(previous Hash, hopIndex int, link LinkID, sequence uint64) Hash {
	var storage hashInput
	input := append(storage.start(tagPacket, &previous), byte(hopIndex))
	return shorthash.Sum(wire.AppendUint(wire.AppendUint(input, link), sequence))
}

// Packet is one attempt with the hops that it has passed.
type Packet struct {
	// Header is the encoded Header. Intermediate ledgers pass it on even if it does not decode.
	Header  []byte
	Payload []byte
	Attempt Attempt
	// PayloadHash and Digest are the payload's SHA-256 and the message digest.
	PayloadHash, Digest Hash
	// LastReceipt is the receipt of the last hop, or the attempt hash before the first hop.
	LastReceipt Hash
	// PreviousReceipt is what LastReceipt was before the last hop.
	PreviousReceipt Hash

	hopCount    int
	hops        [MaxHops]*Hop
	leafIndices [MaxHops]int32 // among the provable leaves of each hop's tree
	// gaps has, per hop, the number of skipped checkpoints that the destination needs in the hop's ancestry.
	gaps [MaxHops]uint8
}

// NewPacket returns an attempt at its source.
func NewPacket(network Hash, encodedHeader, payload []byte, attempt Attempt) *Packet {
	packet := &Packet{Header: encodedHeader, Payload: payload, PayloadHash: sha256.Sum256(payload), Attempt: attempt}
	packet.StartChain(network)
	return packet
}

// StartChain sets Digest and LastReceipt of a packet without hops from its Header, PayloadHash and Attempt.
func (p *Packet) StartChain(network Hash) {
	p.Digest = HashMessage(network, p.Header, p.PayloadHash)
	p.LastReceipt = p.Attempt.Hash(p.Digest)
}

// Hops returns the hops that the packet has passed, in order.
func (p *Packet) Hops() []*Hop { return p.hops[:p.hopCount] }

// GetNextLink returns the link of the path after the passed hops, or 0 at the end of the path.
func (p *Packet) GetNextLink() LinkID {
	if p.hopCount == MaxHops {
		return 0
	}
	return p.Attempt.Path[p.hopCount]
}

// GetEvidenceSize returns the packet's share of the hop records with which it arrived, in bytes.
func (p *Packet) GetEvidenceSize() (size int) {
	for _, hop := range p.Hops() {
		size += hop.sizePerPacket
	}
	return size
}

// shareHopSize returns one of packetCount packets' share of a hop record, rounded up.
func shareHopSize(evidenceAndProofSize, packetCount int) int {
	const fixedFieldsSize = 26
	return (fixedFieldsSize + evidenceAndProofSize + packetCount - 1) / max(packetCount, 1)
}

// ComputeReceipts returns the receipt of each passed hop.
func (p *Packet) ComputeReceipts() []Hash {
	receipts := make([]Hash, p.hopCount)
	previous := p.Attempt.Hash(p.Digest)
	for index, hop := range p.Hops() {
		previous = hop.hashReceipt(hashLeaf(previous, index, hop.Link, hop.Sequence))
		receipts[index] = previous
	}
	return receipts
}

// AppendHopProof appends the checkpoint proof of the packet's leaf in the hop at hopIndex.
func (p *Packet) AppendHopProof(buffer []byte, hopIndex int) []byte {
	return p.hops[hopIndex].appendProof(buffer, p.leafIndices[hopIndex:hopIndex+1], MaxGap)
}

// WithHop returns a copy of the packet in which hop, a result of Cover.Extend, replaces the one at hopIndex.
func (p *Packet) WithHop(hopIndex int, hop *Hop) *Packet {
	changed := *p
	changed.hops[hopIndex] = hop
	return &changed
}

// comparePackets orders packets by the rest of their path. Packets that stay together are then
// adjacent leaves and keep their order in every later batch, so a proof needs no leaf indices.
func comparePackets(a, b *Packet) int {
	return slices.Compare(a.getRemainingLinks(), b.getRemainingLinks())
}

func (p *Packet) getRemainingLinks() []LinkID {
	return p.Attempt.Path[p.hopCount:max(p.hopCount, p.Attempt.Path.Len())]
}
