package linkquery

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Head is what a ledger's witnesses should retain.
type Head struct {
	// ObservedHeight is at or above the last block whose effects a client or another ledger can have seen. Blocks that
	// only retain checkpoints do not raise it, so that an idle network comes to rest.
	ObservedHeight uint64
	// Checkpoint is that of the last block. It is zero if that cannot be certified.
	Checkpoint ir.Checkpoint
}

func (h Head) append(buffer []byte) []byte {
	if buffer = wire.AppendUint(buffer, h.ObservedHeight); h.Checkpoint.Height > 0 {
		buffer = h.Checkpoint.Append(buffer)
	}
	return buffer
}

// GetHead returns the ledger's Head.
func (c *Client) GetHead(done func(Head, *ir.Error)) {
	call(c, []byte{Version, kindHead}, func(reader *wire.Reader) Head {
		head := Head{ObservedHeight: reader.Uint()}
		if reader.Remaining() > 0 {
			head.Checkpoint = ir.ReadCheckpoint(reader)
		}
		return head
	}, done)
}

// ListWitnessedCheckpoints returns the certified checkpoints of neighbour that the ledger retains.
func (c *Client) ListWitnessedCheckpoints(neighbour ir.LedgerID, done func([]*ir.CheckpointTransaction, *ir.Error)) {
	read := func(reader *wire.Reader) *ir.CheckpointTransaction {
		decoded, _ := ir.DecodeTransaction(reader.Blob())
		certified, ok := decoded.(*ir.CheckpointTransaction)
		if !ok || certified.Checkpoint.Ledger != neighbour {
			reader.Fail("an item is not a certified checkpoint of ledger %d", neighbour)
		}
		return certified
	}
	call(c, wire.AppendUint([]byte{Version, kindWitnessed}, neighbour), readList(read), done)
}
