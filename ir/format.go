package ir

// DeliveryFormat is the set of encodings that a decoder accepts in a delivery. A Delivery keeps the format that
// decoded it, and applies it to its Proof and its Body.
type DeliveryFormat uint8

const (
	// LinkedFormat includes UnlinkedFormat. The functions that name no format use it.
	LinkedFormat DeliveryFormat = iota
	// UnlinkedFormat has no ancestry, cover path or gaps. The texts of its errors are part of a block's digest.
	UnlinkedFormat
)

// getMaxProofSize returns the limit of Delivery.Proof.
func (f DeliveryFormat) getMaxProofSize() int {
	const maxMerkleProofSize = 34*MaxCheckpointDepth + 1
	if f == UnlinkedFormat {
		return maxMerkleProofSize
	}
	return maxAncestrySize + maxMerkleProofSize
}

// getMaxHopCountValue returns the limit of the value that precedes a packet's hop indices.
func (f DeliveryFormat) getMaxHopCountValue() uint64 {
	if f == UnlinkedFormat {
		return MaxHops
	}
	return hasGapsOffset + MaxHops - 1
}

// hasPrefix reports whether the format has hash links, and proof starts with prefix.
func (f DeliveryFormat) hasPrefix(proof []byte, prefix byte) bool {
	return f == LinkedFormat && len(proof) > 0 && proof[0] == prefix
}
