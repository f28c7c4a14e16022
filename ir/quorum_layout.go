package ir

import (
	"crypto/ed25519"
	"math/bits"

	"github.com/fallowmere/hopgate/internal/wire"
)

// MaxQuorumCount bounds the quorums of a QuorumLayout.
const MaxQuorumCount = 2

// QuorumLayout is evidence that consists of quorums, without the signatures. It is zero for other evidence.
type QuorumLayout struct {
	Count           uint32
	Epochs, Signers [MaxQuorumCount]uint32
}

// ParseQuorumLayout returns the layout of evidence.
func ParseQuorumLayout(evidence []byte) (layout QuorumLayout) {
	reader := wire.NewReader(evidence)
	for ; reader.Remaining() > 0 && layout.Count < MaxQuorumCount; layout.Count++ {
		epoch, signers := readQuorumPrefix(reader)
		layout.Epochs[layout.Count], layout.Signers[layout.Count] = epoch, signers
		reader.Fixed(ed25519.SignatureSize * bits.OnesCount32(signers))
	}
	if reader.Finish() != nil {
		return QuorumLayout{}
	}
	return layout
}

func (l QuorumLayout) hasEpochsOf(other QuorumLayout) bool {
	return l.Count == other.Count && l.Epochs == other.Epochs
}
