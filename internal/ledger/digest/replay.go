package digest

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

// LastResultSize is the length of the memory of a ReplayGuard.
const LastResultSize = 48

// BuildRecord knows which build has applied the blocks whose results a power loss can take from a ReplayGuard's memory.
type BuildRecord interface {
	// MayLackResult reports whether the memory may lack a result of another build.
	MayLackResult() bool
	// AdoptBuild durably records this process's build, and precedes its first block. With needsLastResult, it
	// fails if MayLackResult.
	AdoptBuild(needsLastResult bool) error
	// MarkComplete is called once this process has applied every block that an earlier one can have applied.
	MarkComplete()
}

// lastResult identifies the newest block that a replica has applied, and has the Summary after it.
type lastResult struct{ term, index, time, height, digest uint64 }

func (r *lastResult) listFields() [5]*uint64 {
	return [...]*uint64{&r.term, &r.index, &r.time, &r.height, &r.digest}
}

// ReplayGuard keeps a replica that replays its log after a crash from changing a result that it may have confirmed, as a
// build with an edited handler would. A comparison with peers cannot tell which side has changed.
type ReplayGuard struct {
	// memory outlives the process, and has a lastResult with a checksum. It is nil if nothing is guarded.
	memory []byte
	// awaited is the earlier process's result until the replay reaches it, and otherwise zero.
	awaited lastResult
}

// NewReplayGuard reads the earlier process's result from memory, and ignores it unless log has its entry.
func NewReplayGuard(memory []byte, log *raftlog.Log) *ReplayGuard {
	g := &ReplayGuard{memory: memory}
	if memory == nil || binary.LittleEndian.Uint64(memory) != xxhash.Sum64(memory[8:]) {
		return g
	}
	var stored lastResult
	for index, field := range stored.listFields() {
		*field = binary.LittleEndian.Uint64(memory[8+8*index:])
	}
	if log.Contains(raftlog.Position{Term: stored.term, Index: stored.index}) {
		g.awaited = stored
	}
	return g
}

// CheckBlock follows the Apply of a block of the entry at position, and precedes any use of its result.
func (g *ReplayGuard) CheckBlock(position raftlog.Position, applied *raftlog.Applied) error {
	if g.memory == nil || position.Index <= g.awaited.index && applied.Height < g.awaited.height {
		return nil
	}
	result := lastResult{position.Term, position.Index, uint64(applied.Time), applied.Height, g.awaited.digest}
	isReplay := result == g.awaited
	if result.digest = Summarize(applied).digest; isReplay && result != g.awaited {
		return fmt.Errorf("the replay of the blocks up to height %d gives another state than before the restart, as after a "+
			"handler's change without a new version; start the earlier build, or delete this replica's file run/NAME.result "+
			"to accept that confirmed results change", applied.Height)
	}
	g.awaited = lastResult{}
	for index, field := range result.listFields() {
		binary.LittleEndian.PutUint64(g.memory[8+8*index:], *field)
	}
	binary.LittleEndian.PutUint64(g.memory, xxhash.Sum64(g.memory[8:]))
	return nil
}
