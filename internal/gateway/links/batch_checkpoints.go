package links

import (
	"cmp"
	"strconv"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A batch needs its checkpoint until it is released. A link keeps copies of the old ones, so that an outbox to a
// dead ledger does not retain the checkpoints of all later blocks.

// maxCopiedCheckpoints bounds the batches of one link that one prune examines.
const maxCopiedCheckpoints = 1024

// retainedArrivals is the number of a link's last batches whose arrival can be looked up.
const retainedArrivals = 1 << 15

func (t *Table) getCheckpointCopies(link *outboundLink) statemachine.Queue {
	return t.block.Store.Queue("batch_checkpoints/" + strconv.FormatUint(uint64(link.Link), 10))
}

// searchCheckpoints returns the index of the first checkpoint in copies that is not below height, or copies.Next().
func searchCheckpoints(copies statemachine.Queue, height uint64) uint64 {
	return persist.SearchQueueFromStart(copies.First(), copies.Next(), func(index uint64) bool {
		return persist.DecodeCheckpoint(copies.Read(index)).Height >= height
	})
}

// copyBatchCheckpoints copies the checkpoints of the link's batches below the height before. It returns the height,
// at most before, below which the link needs none of checkpoints.
func (t *Table) copyBatchCheckpoints(link *outboundLink, checkpoints statemachine.Queue, before uint64) uint64 {
	oldestHeight := min(cmp.Or(link.OldestHeight, before), before)
	if oldestHeight == before || !t.block.HasRulesV3() {
		return oldestHeight
	}
	first := persist.SearchQueueFromEnd(link.batches.First(), link.batches.Next(), func(sequence uint64) bool {
		height, _ := link.readTimestamp(sequence)
		return height > link.CopiedHeight
	})
	for sequence := first; sequence < link.batches.Next(); sequence++ {
		switch height, _ := link.readTimestamp(sequence); {
		case height >= before || sequence-first == maxCopiedCheckpoints:
			return min(height, before)
		case height > link.CopiedHeight:
			if encoded := checkpoints.Read(height % ir.IncarnationSpan); encoded != nil {
				t.getCheckpointCopies(link).Append(encoded)
			}
			link.CopiedHeight = height
		}
	}
	return before
}

// releaseCheckpointCopies drops the copies of the link's released batches.
func (t *Table) releaseCheckpointCopies(link *outboundLink) {
	if link.CopiedHeight == 0 {
		return
	}
	copies := t.getCheckpointCopies(link)
	copies.Release(searchCheckpoints(copies, cmp.Or(link.OldestHeight, link.CopiedHeight+1)))
	if copies.First() == copies.Next() {
		link.CopiedHeight = 0
	}
}

// FindCheckpointCopy returns the checkpoint at height if a link has a copy of it.
func (t *Table) FindCheckpointCopy(height uint64) (ir.Checkpoint, bool) {
	for _, link := range t.state.Outbound {
		if link.OldestHeight == 0 || height < link.OldestHeight || height > link.CopiedHeight {
			continue
		}
		copies := t.getCheckpointCopies(link)
		if encoded := copies.Read(searchCheckpoints(copies, height)); encoded != nil {
			if checkpoint := persist.DecodeCheckpoint(encoded); checkpoint.Height == height {
				return checkpoint, true
			}
		}
	}
	return ir.Checkpoint{}, false
}

// Prune releases old arrivals and copies of checkpoints. It returns the height, at most oldestHeight, below which no
// batch needs an element of checkpoints.
func (t *Table) Prune(checkpoints statemachine.Queue, oldestHeight uint64) uint64 {
	for _, link := range t.state.Inbound {
		link.arrivals.Release(link.arrivals.Next() - min(link.arrivals.Next(), retainedArrivals))
	}
	for _, link := range t.state.Outbound {
		t.releaseCheckpointCopies(link)
		oldestHeight = t.copyBatchCheckpoints(link, checkpoints, oldestHeight)
	}
	return oldestHeight
}
