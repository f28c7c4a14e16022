package ir

import "github.com/fallowmere/hopgate/internal/wire"

// maxFenceRevisionCount bounds FenceTransaction.Revisions.
const maxFenceRevisionCount = 1 << 12

// IsRevisionTransaction reports whether encoded has the kind of a revision or of a fence. It reads only the version
// and the kind.
func IsRevisionTransaction(encoded []byte) bool {
	return hasKind(encoded, transactionRevision, transactionFence)
}

// FenceTransaction makes a ledger refuse every later revision of a sequencer's term below Term.
type FenceTransaction struct {
	Term uint64
	// Revisions are installed with the fence, whatever their terms.
	Revisions [][]byte
	// Quorum is that of the operators after Revisions.
	Quorum Quorum
}

// Encode implements Transaction.
func (t *FenceTransaction) Encode() []byte {
	buffer := wire.AppendUint(wire.AppendUint(startTransaction(transactionFence, 256), t.Term), len(t.Revisions))
	for _, signed := range t.Revisions {
		buffer = wire.AppendBytes(buffer, signed)
	}
	return t.Quorum.Append(buffer)
}

func readFenceTransaction(reader *wire.Reader) *FenceTransaction {
	fence := &FenceTransaction{Term: reader.Uint()}
	for count := reader.Bounded(maxFenceRevisionCount); count > 0 && reader.Err() == nil; count-- {
		fence.Revisions = append(fence.Revisions, reader.Bytes(MaxRevisionSize))
	}
	fence.Quorum = ReadQuorum(reader)
	return fence
}
