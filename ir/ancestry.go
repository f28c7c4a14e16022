package ir

import (
	"crypto/sha256"

	"github.com/fallowmere/hopgate/internal/shorthash"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/merkle"
)

// Limits of the hash links in a checkpoint proof.
const (
	// MaxGap bounds the skipped checkpoints whose body hashes an ancestry has.
	MaxGap = 31
	// MaxCoverLength bounds the steps from a hop's checkpoint to the one that its evidence signs.
	MaxCoverLength = 64
	// MaxForwardedCoverLength bounds the steps of a cover path that a forwarder adds. Each saves it signature checks,
	// and adds 32 bytes to the hop (journal/decisions/forwarded-covers.md).
	MaxForwardedCoverLength = 3

	maxAncestrySize = 2 + sha256.Size*(1+MaxGap)
)

// First bytes of the parts that precede the Merkle proof in a checkpoint proof. No Merkle proof starts with them.
const (
	prefixAncestry  = 0x04
	prefixCoverPath = 0x05
)

// hashBody returns the body hash of a linked checkpoint. It binds the position, because no verified signature
// may cover that otherwise.
func hashBody(position Checkpoint, treeRoot Hash) Hash {
	var storage hashInput
	return shorthash.Sum(position.appendPosition(storage.start(tagBody, &treeRoot)))
}

// hashLink returns the root of the linked checkpoint with bodyHash whose predecessor has previousRoot.
func hashLink(previousRoot Hash, bodyHash []byte) Hash {
	var storage hashInput
	return shorthash.Sum(append(storage.start(tagLink, &previousRoot), bodyHash...))
}

// HashList is a concatenation of hashes.
type HashList []byte

// Len returns the number of hashes.
func (l HashList) Len() int { return len(l) / sha256.Size }

func (l HashList) getHash(index int) []byte { return l[index*sha256.Size:][:sha256.Size] }

func (l HashList) getSuffix(count int) HashList { return l[len(l)-count*sha256.Size:] }

// Append appends the canonical encoding.
func (l HashList) Append(buffer []byte) []byte { return append(wire.AppendUint(buffer, l.Len()), l...) }

func readHashList(reader *wire.Reader, maxCount uint64) HashList {
	return reader.Fixed(sha256.Size * int(reader.Bounded(maxCount)))
}

// advanceRoot returns the root after the checkpoints with bodyHashes, which follow the one with root.
func advanceRoot(root Hash, bodyHashes HashList) Hash {
	for index := range bodyHashes.Len() {
		root = hashLink(root, bodyHashes.getHash(index))
	}
	return root
}

// ancestry leads from an earlier checkpoint to the predecessor of a linked one. It is empty for any other.
type ancestry struct {
	// roots are those of consecutive checkpoints. The last is the predecessor's.
	roots []Hash
	// skipped has the body hashes of roots[1:].
	skipped HashList
}

func (a *ancestry) isLinked() bool { return len(a.roots) > 0 }

// appendSuffix appends the ancestry with at most gap skipped checkpoints.
func (a *ancestry) appendSuffix(buffer []byte, gap int) []byte {
	if !a.isLinked() {
		return buffer
	}
	gap = min(gap, len(a.roots)-1)
	buffer = append(append(buffer, prefixAncestry), a.roots[len(a.roots)-1-gap][:]...)
	return a.skipped.getSuffix(gap).Append(buffer)
}

// computeRoot returns the root of the checkpoint at position, and its body hash if it is linked.
func (a *ancestry) computeRoot(position Checkpoint, treeRoot Hash) (root, bodyHash Hash) {
	if !a.isLinked() {
		return treeRoot, Hash{}
	}
	bodyHash = hashBody(position, treeRoot)
	return hashLink(a.roots[len(a.roots)-1], bodyHash[:]), bodyHash
}

// cutAncestry splits a checkpoint proof without a cover path into its ancestry and its Merkle proof.
func (f DeliveryFormat) cutAncestry(memory *Arena, proof []byte) (found ancestry, merkleProof []byte, err error) {
	if !f.hasPrefix(proof, prefixAncestry) {
		return found, proof, nil
	}
	reader := wire.NewReader(proof[1:])
	base := Hash(reader.Hash())
	found.skipped = readHashList(reader, MaxGap)
	found.roots = append(memory.hashes.Allocate(1 + found.skipped.Len())[:0], base)
	for index := range found.skipped.Len() {
		found.roots = append(found.roots, hashLink(found.roots[index], found.skipped.getHash(index)))
	}
	return found, reader.Rest(), reader.Err()
}

// coverPath leads from a hop's checkpoint to a later one of the same ledger, which the hop's evidence signs.
type coverPath struct {
	// bodyHashes are those of the checkpoints after the hop's, up to anchor. There is at least one.
	bodyHashes HashList
	anchor     Checkpoint
}

// Append appends the canonical encoding, which is empty for nil.
func (e *coverPath) Append(buffer []byte) []byte {
	if e == nil {
		return buffer
	}
	buffer = e.bodyHashes.Append(append(buffer, prefixCoverPath))
	return wire.AppendUint(wire.AppendUint(buffer, e.anchor.Height), e.anchor.Time)
}

// cutCoverPath splits the checkpoint proof of the hop at position into its cover path, or nil, and the rest.
// It leaves the anchor's root zero.
func (f DeliveryFormat) cutCoverPath(proof []byte, position Checkpoint) (found *coverPath, rest []byte, err error) {
	if !f.hasPrefix(proof, prefixCoverPath) {
		return nil, proof, nil
	}
	reader := wire.NewReader(proof[1:])
	found = &coverPath{bodyHashes: readHashList(reader, MaxCoverLength)}
	found.anchor = Checkpoint{Ledger: position.Ledger, Height: reader.Uint(), Time: ReadTime(reader)}
	switch rest = reader.Rest(); {
	case len(found.bodyHashes) == 0 || !f.hasPrefix(rest, prefixAncestry):
		reader.Fail("a cover path without a body hash or without an ancestry")
	case !found.anchor.canFollow(position):
		reader.Fail("the anchor at height %d and time %d cannot follow the checkpoint at height %d and time %d",
			found.anchor.Height, found.anchor.Time, position.Height, position.Time)
	}
	return found, rest, reader.Err()
}

// canFollow reports whether one chain can have c after earlier.
func (c Checkpoint) canFollow(earlier Checkpoint) bool {
	return c.Height > earlier.Height && c.Time >= earlier.Time && c.GetIncarnation() == earlier.GetIncarnation()
}

// ComputeCheckpointRoot returns the root that proof, a checkpoint proof of the single leaf without a cover path,
// gives to the checkpoint at position.
func ComputeCheckpointRoot(position Checkpoint, proof []byte, leaf Hash, maxDepth int) (Hash, error) {
	return LinkedFormat.computeCheckpointRoot(position, proof, leaf, maxDepth)
}

func (f DeliveryFormat) computeCheckpointRoot(
	position Checkpoint, proof []byte, leaf Hash, maxDepth int,
) (Hash, error) {
	found, merkleProof, err := f.cutAncestry(new(Arena), proof)
	if err != nil {
		return Hash{}, err
	}
	treeRoot, err := merkle.ComputeProofRoot(merkleProof, leaf, maxDepth)
	root, _ := found.computeRoot(position, treeRoot)
	return root, err
}
