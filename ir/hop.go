package ir

import (
	"github.com/fallowmere/hopgate/internal/shorthash"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/merkle"
)

// Hop is the record of one batch's traversal of one link. All packets of that batch share it. A
// Hop comes from Delivery.Open or DecodeBundle, which compute Checkpoint.Root and SignedDigest from the
// packets, so authentic Evidence for SignedDigest proves that the sender put those packets on Link.
type Hop struct {
	Link LinkID
	// Layout is that of Evidence if Checkpoint is linked, and otherwise zero.
	Layout QuorumLayout
	// Sequence is the batch's sequence on Link.
	Sequence   uint64
	Checkpoint Checkpoint
	// ReceivedAt is the time of the receiver's block that accepted the batch.
	ReceivedAt Time
	// Evidence authenticates SignedDigest under the link's protocol.
	Evidence []byte

	// The fields that a bundle encodes are adjacent, because they are read when the hop has left the CPU cache.
	coverPath *coverPath
	tree      merkle.Tree
	ancestry  ancestry

	// SignedDigest is Checkpoint.Hash, or that of a later checkpoint if the hop's proof extends to one.
	SignedDigest Hash
	// Cover is set by a verifier that has accepted the hop without verifying the signatures with which it arrived.
	Cover *Cover

	sizePerPacket int // the record's bytes in its bundle or delivery, divided among its packets
	// receiptDigest is what the receipts bind: Checkpoint.Hash with a Layout, and otherwise the evidence digest.
	receiptDigest Hash
	bodyHash      Hash
	// anchorDistance is the number of steps from Checkpoint to the anchor of Cover.
	anchorDistance uint8
}

// IsCoverable reports whether other evidence with the same epochs can replace the hop's own.
func (h *Hop) IsCoverable() bool { return h.Layout.Count > 0 }

// getSignedCheckpoint returns the checkpoint of SignedDigest.
func (h *Hop) getSignedCheckpoint() *Checkpoint {
	if h.coverPath != nil {
		return &h.coverPath.anchor
	}
	return &h.Checkpoint
}

// appendProof appends the checkpoint proof of the leaves at leafIndices, which are strictly increasing.
func (h *Hop) appendProof(buffer []byte, leafIndices []int32, gap uint8) []byte {
	return h.tree.AppendProof(h.ancestry.appendSuffix(h.coverPath.Append(buffer), int(gap)), leafIndices)
}

// seal sets the checkpoint's root and the digests that depend on it.
func (h *Hop) seal(network, treeRoot Hash) {
	h.Checkpoint.Root, h.bodyHash = h.ancestry.computeRoot(h.Checkpoint, treeRoot)
	h.SignedDigest = h.Checkpoint.Hash(network)
	if h.ancestry.isLinked() {
		h.Layout = ParseQuorumLayout(h.Evidence)
	}
	if h.receiptDigest = h.SignedDigest; h.Layout.Count == 0 {
		h.receiptDigest = hashTagged(tagEvidence, h.SignedDigest, h.Evidence)
	}
}

// setCoverPath makes the evidence of a sealed hop that of a later checkpoint. It changes no receipt.
func (h *Hop) setCoverPath(network Hash, added *coverPath) {
	added.anchor.Root = advanceRoot(h.Checkpoint.Root, added.bodyHashes)
	h.coverPath, h.SignedDigest = added, added.anchor.Hash(network)
}

// hashReceipt returns the receipt for a leaf of the hop's batch. With a Layout it binds no signature, because
// a destination may never verify that one.
func (h *Hop) hashReceipt(leaf Hash) Hash {
	var storage hashInput
	input := wire.AppendUint(append(storage.start(tagReceipt, &leaf), h.receiptDigest[:]...), h.ReceivedAt)
	for _, epoch := range h.Layout.Epochs[:h.Layout.Count] {
		input = wire.AppendUint(input, epoch)
		input[0] = tagEpochReceipt
	}
	return shorthash.Sum(input)
}
