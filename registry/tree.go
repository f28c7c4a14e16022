package registry

import (
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/merkle"
)

// leafTag is the domain tag of a leaf. It differs from merkle.InnerTag and from the tags of package ir.
const leafTag = 0x10

// Node kinds in an encoded tree.
const (
	nodeEmpty     = 0
	nodeEntry     = 1 // the entry follows
	nodePruned    = 2 // the subtree's hash follows
	nodeInner     = 3 // the left and the right subtree follow
	nodeOtherLeaf = 4 // the leaf's path and its entry's hash follow
)

const maxTreeDepth = 8 * sha256.Size

// treeNode is an immutable subtree of the change tree: the binary Merkle trie of the entries that
// revisions have added or changed. A path in it proves an entry's current value, or that the
// manifest's value still holds. Revisions share their unchanged subtrees. Nil is the empty tree.
type treeNode struct {
	kind     uint8
	hash     ir.Hash
	children [2]*treeNode // of nodeInner
	path     ir.Hash      // of nodeEntry and nodeOtherLeaf
	entry    []byte       // of nodeEntry
}

func hashLeaf(path, entryHash ir.Hash) ir.Hash {
	return sha256.Sum256(slices.Concat([]byte{leafTag}, path[:], entryHash[:]))
}

func newLeaf(key EntryKey, entry []byte) *treeNode {
	path := key.computePath()
	return &treeNode{kind: nodeEntry, hash: hashLeaf(path, sha256.Sum256(entry)), path: path, entry: entry}
}

func newInnerNode(children [2]*treeNode) *treeNode {
	hash := merkle.HashInner(children[0].getHash(), children[1].getHash())
	return &treeNode{kind: nodeInner, hash: hash, children: children}
}

func getBit(path ir.Hash, depth int) byte { return path[depth/8] >> (7 - depth%8) & 1 }

func (n *treeNode) getHash() ir.Hash {
	if n == nil {
		return ir.Hash{}
	}
	return n.hash
}

// insertLeaf returns the subtree at depth with leaf added, or in place of the leaf with its path.
func (n *treeNode) insertLeaf(leaf *treeNode, depth int) *treeNode {
	if n == nil || n.path == leaf.path {
		return leaf
	}
	children := n.children
	if n.kind == nodeEntry {
		children[getBit(n.path, depth)] = n
	}
	side := getBit(leaf.path, depth)
	children[side] = children[side].insertLeaf(leaf, depth+1)
	return newInnerNode(children)
}

// findNode returns nil if the tree shows that it lacks key. Otherwise it returns the leaf of key, or
// the pruned subtree that may hold it.
func (n *treeNode) findNode(key EntryKey) *treeNode {
	path := key.computePath()
	for depth := 0; n != nil && n.kind == nodeInner; depth++ {
		n = n.children[getBit(path, depth)]
	}
	if n == nil || n.kind != nodePruned && n.path != path {
		return nil
	}
	return n
}

// appendPaths appends the subtree at depth in preorder, pruned to the nodes along paths.
func (n *treeNode) appendPaths(buffer []byte, paths []ir.Hash, depth int) []byte {
	switch {
	case n == nil:
		return append(buffer, nodeEmpty)
	case len(paths) == 0:
		return append(append(buffer, nodePruned), n.hash[:]...)
	case n.kind == nodeEntry && slices.Contains(paths, n.path):
		return append(append(buffer, nodeEntry), n.entry...)
	case n.kind == nodeEntry:
		entryHash := sha256.Sum256(n.entry)
		return append(append(append(buffer, nodeOtherLeaf), n.path[:]...), entryHash[:]...)
	}
	var pathsBySide [2][]ir.Hash
	for _, path := range paths {
		side := getBit(path, depth)
		pathsBySide[side] = append(pathsBySide[side], path)
	}
	buffer = n.children[0].appendPaths(append(buffer, nodeInner), pathsBySide[0], depth+1)
	return n.children[1].appendPaths(buffer, pathsBySide[1], depth+1)
}

// readTree reads what appendPaths wrote, and adds the entries in it to revealed.
func readTree(reader *wire.Reader, revealed *entries, depth int) *treeNode {
	switch kind := reader.Byte(); {
	case kind == nodeEmpty:
	case kind == nodeEntry:
		start := reader.Offset()
		key := revealed.readEntry(reader)
		return newLeaf(key, reader.Since(start))
	case kind == nodePruned:
		return &treeNode{kind: kind, hash: reader.Hash()}
	case kind == nodeInner && depth < maxTreeDepth:
		return newInnerNode([2]*treeNode{readTree(reader, revealed, depth+1), readTree(reader, revealed, depth+1)})
	case kind == nodeOtherLeaf:
		path := reader.Hash()
		return &treeNode{kind: kind, hash: hashLeaf(path, reader.Hash()), path: path}
	default:
		reader.Fail("node kind %d is unknown or deeper than %d", kind, maxTreeDepth)
	}
	return nil
}
