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
)

// openEntry is the blocks that a leader has closed and not yet put into its log.
type openEntry struct {
	blocks []statemachine.Block
	size   int
	// dueAt is the monotonic time by which the first block must be in the log. Without blocks, it is
	// the time at which the previous entry was replicated.
	dueAt time.Duration
}

func (e *openEntry) addBlock(block statemachine.Block, size int, closedAt, span time.Duration) {
	e.dueAt = e.getDeadline(closedAt, span)
	e.blocks, e.size = append(e.blocks, block), e.size+size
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

// replicateBlocks puts the open entry into the log.
func (r *Replica) replicateBlocks() {
	p := &r.proposer
	blocks := p.openEntry.blocks
	if len(blocks) == 0 {
		return
	}
	index := r.proposeEntries(&pb.Entry{Data: encodeEntry(blocks, r.clock.corrections, p.openEntry.size)})
	held := p.proposals[len(p.proposals)-len(blocks):]
	for offset := range held {
		held[offset].position = logPosition{term: r.hardState.Term, index: index}
		held[offset].loggedAt = r.env.Elapsed()
	}
	p.openEntry = openEntry{dueAt: r.env.Elapsed()}
}

// flushProposals puts every admitted transaction into the log.
func (r *Replica) flushProposals() {
	if len(r.proposer.openBlock.transactions) > 0 {
		r.closeBlock(r.env.Elapsed(), false)
	}
	r.replicateBlocks()
}

// proposeEntries appends entries to a leader's log and returns the index of the first.
func (r *Replica) proposeEntries(entries ...*pb.Entry) uint64 {
	checkError(r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.self.getRaftID()), Entries: entries}))
	firstIndex := r.consensus.proposedIndex + 1
	r.consensus.proposedIndex += uint64(len(entries))
	return firstIndex
}
