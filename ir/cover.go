package ir

import (
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Cover is consecutive linked checkpoints of one ledger, with the evidence of the last one, the anchor. That
// evidence can replace the own evidence of a hop with one of these checkpoints and the same signers' epochs.
type Cover struct {
	// FirstRoot is the root of the oldest checkpoint, and BodyHashes are those of the others.
	FirstRoot  Hash
	BodyHashes HashList
	// Anchor.Root is not encoded.
	Anchor   Checkpoint
	Evidence []byte

	id Hash // zero until getID
}

func (c *Cover) getID() Hash {
	if c.id == (Hash{}) {
		c.id = hashTagged(tagEvidence, c.FirstRoot, c.Evidence) // valid evidence fixes the anchor, and so the rest
	}
	return c.id
}

// Append appends the canonical encoding.
func (c *Cover) Append(buffer []byte) []byte {
	buffer = c.BodyHashes.Append(append(buffer, c.FirstRoot[:]...))
	return wire.AppendBytes(c.Anchor.appendPosition(buffer), c.Evidence)
}

// ReadCover reads a cover, which aliases the reader's buffer.
func ReadCover(reader *wire.Reader) *Cover {
	return &Cover{
		FirstRoot: reader.Hash(), BodyHashes: readHashList(reader, MaxCoverLength),
		Anchor: readPosition(reader), Evidence: reader.Bytes(MaxEvidenceSize),
	}
}

// Extend returns a copy of hop with the anchor's evidence and the same receipts, or nil if c does not cover hop.
// It verifies nothing: the evidence may be that of another key set.
func (c *Cover) Extend(network Hash, hop *Hop) *Hop {
	if !hop.IsCoverable() || c.Anchor.Ledger != hop.Checkpoint.Ledger ||
		!ParseQuorumLayout(c.Evidence).hasEpochsOf(hop.Layout) {
		return nil
	}
	root, remaining := c.FirstRoot, c.BodyHashes
	for ; root != hop.Checkpoint.Root; remaining = remaining[sha256.Size:] {
		if len(remaining) == 0 {
			return nil
		}
		root = hashLink(root, remaining.getHash(0))
	}
	if len(remaining) > 0 && !c.Anchor.canFollow(hop.Checkpoint) {
		return nil
	}
	extended := *hop
	extended.Cover = nil
	extended.replaceEvidence(network, c.Evidence, remaining, c.Anchor)
	return &extended
}

// CanAdoptEvidence reports whether the evidence of newer can replace the hop's own with a cover path of at most
// MaxForwardedCoverLength steps. One call of BuildCover must have counted both, and newer first.
func (h *Hop) CanAdoptEvidence(newer *Hop) bool {
	stepCount := h.anchorDistance - newer.anchorDistance
	return newer.coverPath == nil &&
		(stepCount == 0 || stepCount <= MaxForwardedCoverLength && newer.Checkpoint.canFollow(h.Checkpoint))
}

// AdoptEvidence gives the hop the evidence of newer, and changes no receipt. It requires CanAdoptEvidence, and the
// hop's Cover from that call of BuildCover.
func (h *Hop) AdoptEvidence(network Hash, newer *Hop) {
	successors := h.Cover.BodyHashes.getSuffix(int(h.anchorDistance))
	stepCount := int(h.anchorDistance - newer.anchorDistance)
	h.replaceEvidence(network, newer.Evidence, successors[:stepCount*sha256.Size], newer.Checkpoint)
}

// replaceEvidence gives the hop evidence of anchor, which successors lead to. Without any, that is the hop's checkpoint.
func (h *Hop) replaceEvidence(network Hash, evidence []byte, successors HashList, anchor Checkpoint) {
	h.Evidence, h.Layout = evidence, ParseQuorumLayout(evidence)
	h.coverPath, h.SignedDigest = nil, h.receiptDigest
	if len(successors) > 0 {
		h.setCoverPath(network, &coverPath{bodyHashes: successors, anchor: anchor})
	}
}

// CoverBuilder connects hops to an anchor through their ancestries. The zero value is ready for use.
type CoverBuilder struct {
	// roots are those of consecutive checkpoints, from the anchor's back. bodyHashes are those of all but the last.
	roots, bodyHashes []*Hash
}

// BuildCover returns the number of leading hops whose checkpoints lead to the one that the evidence of hops[0] signs,
// in at most MaxCoverLength steps, and their cover if there are several. hops must be coverable, of one ledger, and in
// descending order of height.
func (b *CoverBuilder) BuildCover(hops []*Hop) (cover *Cover, hopCount int) {
	anchor, distance := hops[0], 0
	signed := anchor.getSignedCheckpoint()
	b.startAtSignedCheckpoint(anchor)
	for _, hop := range hops {
		offset := slices.IndexFunc(b.roots[distance:], func(root *Hash) bool { return *root == hop.Checkpoint.Root })
		if offset < 0 || distance+offset > MaxCoverLength ||
			distance+offset > 0 && !signed.canFollow(hop.Checkpoint) {
			break
		}
		distance += offset
		hopCount++
		hop.anchorDistance = uint8(distance)
		b.addAncestors(hop, distance)
	}
	if hopCount == 1 {
		return nil, 1
	}
	cover = &Cover{FirstRoot: *b.roots[distance], Anchor: *signed, Evidence: anchor.Evidence}
	cover.BodyHashes = make(HashList, 0, distance*sha256.Size)
	for _, bodyHash := range slices.Backward(b.bodyHashes[:distance]) {
		cover.BodyHashes = append(cover.BodyHashes, bodyHash[:]...)
	}
	return cover, hopCount
}

// startAtSignedCheckpoint sets the known checkpoints to those from anchor's signed one back to its own.
func (b *CoverBuilder) startAtSignedCheckpoint(anchor *Hop) {
	b.roots, b.bodyHashes = append(b.roots[:0], &anchor.Checkpoint.Root), b.bodyHashes[:0]
	if anchor.coverPath == nil {
		return
	}
	for index := range anchor.coverPath.bodyHashes.Len() {
		bodyHash := anchor.coverPath.bodyHashes.getHash(index)
		b.roots = append(b.roots, new(hashLink(*b.roots[index], bodyHash)))
		b.bodyHashes = append(b.bodyHashes, (*Hash)(bodyHash))
	}
	slices.Reverse(b.roots)
	slices.Reverse(b.bodyHashes)
}

// addAncestors appends the unknown ancestors of hop, whose root is b.roots[distance].
func (b *CoverBuilder) addAncestors(hop *Hop, distance int) {
	ancestors := hop.ancestry.roots
	for step := len(b.roots) - distance; step <= len(ancestors); step++ {
		bodyHash := &hop.bodyHash
		if step > 1 {
			bodyHash = (*Hash)(hop.ancestry.skipped.getHash(len(ancestors) - step))
		}
		b.roots, b.bodyHashes = append(b.roots, &ancestors[len(ancestors)-step]), append(b.bodyHashes, bodyHash)
	}
}
