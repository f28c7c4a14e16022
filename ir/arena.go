package ir

import (
	"github.com/fallowmere/hopgate/internal/arena"
	"github.com/fallowmere/hopgate/merkle"
)

// Arena is the memory of decoded packets and their hops. The zero value allocates them on the heap.
type Arena struct {
	packets     *arena.Arena[Packet]
	packetLists *arena.Arena[*Packet]
	hops        *arena.Arena[Hop]
	hashes      *arena.Arena[Hash]
	trees       merkle.Arena
}

// NewArena returns an Arena whose packets and hops are valid until its next Reset. It is not safe for concurrent use.
func NewArena() Arena {
	return Arena{
		packets: new(arena.Arena[Packet]), packetLists: new(arena.Arena[*Packet]), hops: new(arena.Arena[Hop]),
		hashes: new(arena.Arena[Hash]), trees: merkle.NewArena(),
	}
}

// Reset invalidates all that was decoded in a result of NewArena.
func (a *Arena) Reset() {
	a.packets.Reset()
	a.packetLists.Reset()
	a.hops.Reset()
	a.hashes.Reset()
	a.trees.Reset()
}
