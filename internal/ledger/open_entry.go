package ledger

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

const (
	// commitLead is the time for an entry's append, fsync and acknowledgement before its Prepare is due.
	commitLead = 40 * time.Millisecond
	// maxEntrySpan bounds the age of the transactions that must be submitted again when a leader crashes.
	maxEntrySpan = time.Second
	// minEntryGap is the least time between two entries that are not full. With long ticks the span of a busy log is
	// almost 0, and each block would need its own append and fsync (journal/measurements/packets.md).
	minEntryGap = 240 * time.Millisecond
	// maxEntryWork bounds the estimated work of an entry of several blocks. The state is committed only between
	// entries, so that work is the dirty state that a commit may have to wait for.
	maxEntryWork = 2 * statemachine.MaxBlockWork
)

// closedBlock is a block with the total of raftlog.GetEncodedSize over its transactions, and an estimate of its Result.Work.
type closedBlock struct {
	statemachine.Block
	size, work int
}

// openEntry is the blocks that a leader has closed and not yet put into its log.
type openEntry struct {
	blocks     []statemachine.Block
	size, work int
	// corrections are those at the close of the last block.
	corrections clock.Corrections
	// dueAt is the monotonic time by which the first block must be in the log. Without blocks, it is
	// the time at which the previous entry was replicated.
	dueAt time.Duration
	// minDueAt is the monotonic time before which the entry is not due.
	minDueAt time.Duration
}

// newOpenEntry returns the entry after the one that is replicated at now. maxSpan is Config.EntrySpan.
func newOpenEntry(now, maxSpan time.Duration) openEntry {
	if maxSpan < 2*minEntryGap { // On a busy machine, a short finality delay has no time to spare.
		return openEntry{dueAt: now}
	}
	return openEntry{dueAt: now, minDueAt: now + minEntryGap}
}

// acceptsBlock reports whether next may share the entry with its blocks.
func (e *openEntry) acceptsBlock(next *closedBlock) bool {
	return len(e.blocks) == 0 || e.size+next.size <= raftlog.MaxBlockSize && e.work+next.work <= maxEntryWork &&
		e.blocks[0].PrecedesService == next.PrecedesService && e.blocks[0].ClockLag == next.ClockLag
}

func (e *openEntry) addBlock(next *closedBlock, corrections clock.Corrections, closedAt, span time.Duration) {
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
		span = 0
	}
	return max(closeAt+max(span, 0), e.minDueAt)
}

func (e *openEntry) isFull(maxUncommittedBytes int) bool {
	return len(e.blocks) == raftlog.MaxEntryBlockCount || e.size >= min(consensus.MaxAppendBytes, maxUncommittedBytes/4)
}

// encodeEntries returns one log entry with all blocks or, unless hasRulesV4 is set, one for each block.
func (e *openEntry) encodeEntries(hasRulesV4 bool) (entries []*pb.Entry) {
	if hasRulesV4 {
		return []*pb.Entry{{Data: raftlog.EncodeEntry(e.blocks, e.corrections)}}
	}
	for _, block := range e.blocks {
		entries = append(entries, &pb.Entry{Data: raftlog.EncodeSingleBlock(block, e.corrections)})
	}
	return entries
}
