package prepare

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// entry is the blocks of one log entry, which are one verifier.Group. A result of one may depend on all of them.
type entry struct {
	blocks []statemachine.Block
	memory *entryMemory
	// refreshed has the values of the last PrepareEntry after a revision, or is nil.
	refreshed []any
}

// PrepareEntry is statemachine.Machine.Prepare under the registry current. It returns a *Block for each of blocks.
func (d *Decoder) PrepareEntry(current *registry.Registry, blocks []statemachine.Block) []any {
	group := verifier.Verifier{Registry: current, Protocols: d.Protocols, Signatures: d.Signatures}.NewGroup()
	shared, values := &entry{blocks: blocks, memory: entryMemories.Get().(*entryMemory)}, make([]any, len(blocks))
	for index, block := range blocks {
		prepared := d.decodeBlock(shared.memory, group.NewBatch(block.Time), block)
		prepared.entry, prepared.index, values[index] = shared, index, prepared
	}
	group.Verify()
	for _, value := range values {
		d.checkChains(value.(*Block))
	}
	return values
}

// RefreshBlock returns what PrepareEntry gives for the block of prepared under the registry current. Only the goroutine
// that applies the entry may call it.
func (d *Decoder) RefreshBlock(prepared *Block, current *registry.Registry) *Block {
	if prepared.Batch.Registry == current {
		return prepared
	}
	shared := prepared.entry
	if shared.refreshed == nil || shared.refreshed[prepared.index].(*Block).Batch.Registry != current {
		shared.refreshed = d.PrepareEntry(current, shared.blocks)
	}
	return shared.refreshed[prepared.index].(*Block)
}

// StartsEntry reports whether the block is the first of its log entry.
func (b *Block) StartsEntry() bool { return b.index == 0 }
