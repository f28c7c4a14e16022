package merkle

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
)

const testMaxDepth = 8

func createLeaves(count int) []Hash {
	leaves := make([]Hash, count)
	for index := range leaves {
		leaves[index] = sha256.Sum256([]byte{0, byte(index)})
	}
	return leaves
}

// proveSubset proves the leaves whose bits are set in mask.
func proveSubset(leaves []Hash, mask uint) (proof []byte, proved []Hash) {
	var indices []int32
	for index, leaf := range leaves {
		if mask&(1<<index) != 0 {
			indices, proved = append(indices, int32(index)), append(proved, leaf)
		}
	}
	tree, root := BuildBalanced(leaves)
	if len(indices) == 0 {
		return appendPruned(nil, &root), nil
	}
	return tree.AppendProof(nil, indices), proved
}

func verifyProof(proof []byte, proved []Hash, expected Hash) bool {
	_, root, err := new(Arena).OpenProof(proof, proved, testMaxDepth)
	return err == nil && root == expected
}

func TestRootMatchesDefinition(t *testing.T) {
	leaves := createLeaves(3)
	left := sha256.Sum256(slices.Concat([]byte{1}, leaves[0][:], leaves[1][:]))
	if expected := Hash(sha256.Sum256(slices.Concat([]byte{1}, left[:], leaves[2][:]))); ComputeRoot(leaves) != expected {
		t.Errorf("root is %s, expected %s", ComputeRoot(leaves), expected)
	}
}

func TestEverySubsetProvesAndPrunes(t *testing.T) {
	for count := 1; count <= 9; count++ {
		leaves := createLeaves(count)
		for mask := uint(1); mask < 1<<count; mask++ {
			proof, proved := proveSubset(leaves, mask)
			tree, root, err := new(Arena).OpenProof(proof, proved, testMaxDepth)
			if err != nil || root != ComputeRoot(leaves) {
				t.Fatalf("subset %b of %d leaves does not prove: %v", mask, count, err)
			}
			for index, leaf := range proved {
				pruned := tree.AppendProof(nil, []int32{int32(index)})
				expected, _ := proveSubset(leaves, 1<<slices.Index(leaves, leaf))
				if hash, err := ComputeProofRoot(pruned, leaf, testMaxDepth); err != nil || hash != root || !bytes.Equal(pruned, expected) {
					t.Fatalf("subset %b of %d leaves pruned to index %d is %x (%v), expected %x", mask, count, index, pruned, err, expected)
				}
			}
		}
	}
}

func TestModifiedProofFails(t *testing.T) {
	leaves := createLeaves(6)
	root := ComputeRoot(leaves)
	for mask := uint(1); mask < 1<<len(leaves); mask++ {
		proof, proved := proveSubset(leaves, mask)
		expectRefusal := func(description string, proof []byte, proved []Hash) {
			if verifyProof(proof, proved, root) {
				t.Fatalf("subset %b: proof %x with %s was accepted", mask, proof, description)
			}
		}
		for index := range proof {
			for _, difference := range []byte{1, 2, 3, 0x80} {
				changed := slices.Clone(proof)
				changed[index] ^= difference
				expectRefusal("a changed byte", changed, proved)
			}
			expectRefusal("truncation", proof[:index], proved)
		}
		expectRefusal("a spare node", slices.Concat(proof, []byte{kindPruned}, root[:]), proved)
		expectRefusal("a missing leaf", proof, proved[1:])
		expectRefusal("a surplus leaf", proof, append(slices.Clone(proved), leaves[0]))
		expectRefusal("a foreign leaf", proof, append([]Hash{{}}, proved[1:]...))
		if len(proved) > 1 {
			slices.Reverse(proved)
			expectRefusal("reversed leaves", proof, proved)
		}
	}
}

func TestNonCanonicalProofFails(t *testing.T) {
	leaves := createLeaves(3)
	root := ComputeRoot(leaves)
	expanded := slices.Concat([]byte{kindInner, kindInner, kindPruned}, leaves[0][:], []byte{kindPruned}, leaves[1][:], []byte{kindLeaf})
	if verifyProof(expanded, leaves[2:], root) {
		t.Error("proof with an expanded subtree that has no proved leaf was accepted")
	}
	if verifyProof(append([]byte{kindPruned}, root[:]...), nil, root) {
		t.Error("proof of no leaves was accepted")
	}
}

// A verifier hashes leaf contents under its own tag, so the children of an inner node, presented as
// the contents of a leaf, do not reproduce that node.
func TestInnerNodeIsNotALeaf(t *testing.T) {
	leaves := createLeaves(4)
	right := ComputeRoot(leaves[2:])
	proof := slices.Concat([]byte{kindInner, kindLeaf, kindPruned}, right[:])
	for tag := range 256 {
		leaf := Hash(sha256.Sum256(slices.Concat([]byte{byte(tag)}, leaves[0][:], leaves[1][:])))
		if isAccepted := verifyProof(proof, []Hash{leaf}, ComputeRoot(leaves)); isAccepted != (tag == InnerTag) {
			t.Errorf("leaf tag %d: accepted=%t", tag, isAccepted)
		}
	}
}

func TestDepthLimit(t *testing.T) {
	proof, proved := proveSubset(createLeaves(8), 1)
	for maxDepth := range 5 {
		if _, err := ComputeProofRoot(proof, proved[0], maxDepth); (err == nil) != (maxDepth >= 3) {
			t.Errorf("proof of depth 3 with maxDepth %d: got %v", maxDepth, err)
		}
	}
}

func TestHashText(t *testing.T) {
	original, decoded := createLeaves(1)[0], Hash{}
	text, _ := original.MarshalText()
	if err := decoded.UnmarshalText(text); err != nil || decoded != original || string(text) != original.String() {
		t.Errorf("%s decodes to %s (%v)", text, decoded, err)
	}
	if decoded.UnmarshalText(text[2:]) == nil || decoded.UnmarshalText(bytes.Repeat([]byte("x"), len(text))) == nil {
		t.Error("malformed text was accepted")
	}
}

func FuzzOnlyTheCanonicalProofVerifies(f *testing.F) {
	leaves := createLeaves(7)
	for _, mask := range []uint8{0, 1, 0b1010010, 0b1111111} {
		proof, _ := proveSubset(leaves, uint(mask))
		f.Add(proof, mask)
	}
	f.Fuzz(func(t *testing.T, proof []byte, mask uint8) {
		canonical, proved := proveSubset(leaves, uint(mask))
		if expected := len(proved) > 0 && bytes.Equal(proof, canonical); verifyProof(proof, proved, ComputeRoot(leaves)) != expected {
			t.Errorf("proof %x of subset %b: expected accepted=%t", proof, mask, expected)
		}
	})
}
