package ledger

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

const (
	// commitLead is the time for an entry's append, fsync and acknowledgement before its Prepare is due.
	commitLead = 40 * time.Millisecond
	// maxEntrySpan bounds the age of the transactions that must be submitted again when a leader crashes.
	maxEntrySpan = time.Second
	// maxEntryWork bounds the estimated work of an entry of several blocks. The state is committed only between
	// entries, so that work is the dirty state that a commit may have to wait for.
	maxEntryWork = 2 * statemachine.MaxBlockWork
)

// closedBlock is a block with the total of getEncodedSize over its transactions, and an estimate of its Result.Work.
type closedBlock struct {
	statemachine.Block
	size, work int
}

// openEntry is the blocks that a leader has closed and not yet put into its log.
type openEntry struct {
	blocks     []statemachine.Block
	size, work int
	// corrections are those at the close of the last block.
	corrections clockCorrections
	// dueAt is the monotonic time by which the first block must be in the log. Without blocks, it is
	// the time at which the previous entry was replicated.
	dueAt time.Duration
}

// acceptsBlock reports whether next may share the entry with its blocks.
func (e *openEntry) acceptsBlock(next *closedBlock) bool {
	return len(e.blocks) == 0 || e.size+next.size <= maxBlockSize && e.work+next.work <= maxEntryWork &&
		e.blocks[0].PrecedesService == next.PrecedesService && e.blocks[0].ClockLag == next.ClockLag
}

func (e *openEntry) addBlock(next *closedBlock, corrections clockCorrections, closedAt, span time.Duration) {
	e.dueAt = e.getDeadline(closedAt, span)
	e.blocks, e.size, e.work = append(e.blocks, next.Block), e.size+next.size, e.work+next.work
	e.corrections = append(e.corrections[:0], corrections...)
}

// getDeadline returns when the entry must be in the log if its next block closes at closeAt. The first block
// after a pause is due at once, because no other is likely to join it.
func (e *openEntry) getDeadline(closeAt, span time.Duration) time.Duration {
	switch {
	case len(e.blocks) > 0:
		return e.dueAt
	case e.dueAt == 0 || closeAt > e.dueAt+span:
		return closeAt
	}
	return closeAt + max(span, 0)
}

func (e *openEntry) isFull(maxUncommittedBytes int) bool {
	return len(e.blocks) == maxEntryBlockCount || e.size >= min(maxAppendBytes, maxUncommittedBytes/4)
}

// encodeEntries returns one log entry with all blocks or, unless hasRulesV4 is set, one for each block.
func (e *openEntry) encodeEntries(hasRulesV4 bool) (entries []*pb.Entry) {
	if hasRulesV4 {
		return []*pb.Entry{{Data: encodeEntry(e.blocks, e.corrections)}}
	}
	for _, block := range e.blocks {
		entries = append(entries, &pb.Entry{Data: encodeSingleBlock(block, e.corrections)})
	}
	return entries
}
