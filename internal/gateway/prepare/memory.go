package prepare

import (
	"sync"

	"github.com/fallowmere/hopgate/internal/arena"
	"github.com/fallowmere/hopgate/ir"
)

// entryMemory has what the deliveries of one log entry decode to. The zero value allocates on the heap.
type entryMemory struct {
	decoded ir.Arena
	packets *arena.Arena[Packet]
	headers *arena.Arena[ir.Header]
}

var entryMemories = sync.Pool{New: func() any {
	return &entryMemory{decoded: ir.NewArena(), packets: new(arena.Arena[Packet]), headers: new(arena.Arena[ir.Header])}
}}

// Recycler passes the memory of applied log entries on to later calls of PrepareEntry. That of an entry which is never
// applied is left to the garbage collector. The zero value is ready for use.
type Recycler struct{ last *entryMemory }

// FinishBlock records that applied, a result of PrepareEntry, has been applied. If the previous block was of another
// entry, it invalidates that entry's packets, hops and headers.
func (r *Recycler) FinishBlock(applied *Block) {
	previous := r.last
	if r.last = applied.entry.memory; previous != nil && previous != r.last {
		previous.decoded.Reset()
		previous.packets.Reset()
		previous.headers.Reset()
		entryMemories.Put(previous)
	}
}
