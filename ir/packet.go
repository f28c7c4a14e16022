package ir

import (
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/merkle"
)

// Hop is the record of one batch's traversal of one link. All packets of that batch share it. A
// Hop comes from Delivery.Open or DecodeBundle, which compute Checkpoint.Root from the packets, so
// authentic Evidence for Checkpoint proves that the sender put those packets on Link.
type Hop struct {
	Link LinkID
	// Sequence is the batch's sequence on Link.
	Sequence   uint64
	Checkpoint Checkpoint
	// ReceivedAt is the time of the receiver's block that accepted the batch.
	ReceivedAt Time
	// Evidence authenticates Checkpoint under the link's protocol.
	Evidence []byte
	// CheckpointDigest is Checkpoint.Hash.
	CheckpointDigest Hash

	sizePerPacket  int // the record's bytes in its bundle or delivery, divided among its packets
	evidenceDigest Hash
	forest         *merkle.Forest
	root           merkle.Node
	// fullProof proves all leafCount provable leaves. Only DecodeBundle sets them.
	fullProof []byte
	leafCount int
}

// appendProof appends the proof of the leaves at leafIndices, which are strictly increasing. A set
// of leaves has exactly one proof, so the decoded one serves again without a read of the tree.
func (h *Hop) appendProof(buffer []byte, leafIndices []int32) []byte {
	if len(leafIndices) == h.leafCount {
		return append(buffer, h.fullProof...)
	}
	return h.forest.AppendProof(buffer, h.root, leafIndices)
}

// seal sets the checkpoint's root and the digests that depend on it.
func (h *Hop) seal(network Hash, forest *merkle.Forest, root merkle.Node) {
	h.forest, h.root, h.Checkpoint.Root = forest, root, forest.Hash(root)
	h.CheckpointDigest = h.Checkpoint.Hash(network)
	h.evidenceDigest = hashTagged(tagEvidence, h.CheckpointDigest, h.Evidence)
}

// hashReceipt returns the receipt for a leaf of the hop's batch.
func (h *Hop) hashReceipt(leaf Hash) Hash {
	var storage [10]byte
	return hashTagged(tagReceipt, leaf, h.evidenceDigest[:], wire.AppendUint(storage[:0], h.ReceivedAt))
}

// hashLeaf returns the Merkle leaf of a packet whose chain ends with previous.
func hashLeaf(previous Hash, hopIndex int, link LinkID, sequence uint64) Hash {
	var storage [16]byte
	return hashTagged(tagPacket, previous, wire.AppendUint(wire.AppendUint(append(storage[:0], byte(hopIndex)), link), sequence))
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
}

// NewPacket returns an attempt at its source.
func NewPacket(network Hash, encodedHeader, payload []byte, attempt Attempt) *Packet {
	return NewHashedPacket(network, encodedHeader, payload, sha256.Sum256(payload), attempt)
}

// NewHashedPacket is NewPacket for a caller that has payloadHash, the SHA-256 of payload.
func NewHashedPacket(network Hash, encodedHeader, payload []byte, payloadHash Hash, attempt Attempt) *Packet {
	packet := &Packet{Header: encodedHeader, Payload: payload, PayloadHash: payloadHash, Attempt: attempt}
	packet.startChain(network)
	return packet
}

func (p *Packet) startChain(network Hash) {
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

// AppendHopProof appends the Merkle proof of the packet's leaf in the hop at hopIndex.
func (p *Packet) AppendHopProof(buffer []byte, hopIndex int) []byte {
	return p.hops[hopIndex].appendProof(buffer, p.leafIndices[hopIndex:hopIndex+1])
}

// comparePackets orders packets by the rest of their path. Packets that stay together are then
// adjacent leaves and keep their order in every later batch, so a proof needs no leaf indices.
func comparePackets(a, b *Packet) int {
	return slices.Compare(a.getRemainingLinks(), b.getRemainingLinks())
}

func (p *Packet) getRemainingLinks() []LinkID {
	return p.Attempt.Path[p.hopCount:max(p.hopCount, p.Attempt.Path.Len())]
}
