package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/storage"
)

// writer makes the hard state and the entries durable, with one write in progress at a time.
type writer struct {
	// queued collects the next log write while isWriting.
	queued    logWrite
	isWriting bool
	// writeStartedAt is the monotonic time at which isWriting was last set.
	writeStartedAt time.Duration
	// lastWriteDuration is the duration of the last finished write.
	lastWriteDuration time.Duration
	// writtenIndex is the last entry that was durable when the last write ended.
	writtenIndex uint64
	// unchangedIndex is the last entry before those of the write in progress.
	unchangedIndex uint64
	// acceptedState is the hard state of the last queued or finished write.
	acceptedState storage.HardState
	// writtenState is the hard state of the last finished write.
	writtenState storage.HardState
}

func hasSameVote(a, b storage.HardState) bool { return a.Term == b.Term && a.Vote == b.Vote }

func (n *Node) acceptHardState() {
	n.acceptedState = storage.HardState{Term: n.hardState.Term, Vote: n.hardState.Vote, Commit: n.listener.GetProvenIndex()}
}

// IsWriting reports whether a log write is in progress.
func (n *Node) IsWriting() bool { return n.isWriting }

// IsWritingVote reports whether the current term or vote waits for a log write.
func (n *Node) IsWritingVote() bool { return n.isWriting && !hasSameVote(n.writtenState, n.hardState) }

// GetWriteAge returns how long the log write in progress has run, or 0.
func (n *Node) GetWriteAge() time.Duration {
	if !n.isWriting {
		return 0
	}
	return n.env.Elapsed() - n.writeStartedAt
}

// GetLastWriteDuration returns the duration of the last finished log write, or 0.
func (n *Node) GetLastWriteDuration() time.Duration { return n.lastWriteDuration }

// GetWrittenIndex returns the last entry that was durable when the last write ended.
func (n *Node) GetWrittenIndex() uint64 { return n.writtenIndex }

// GetQueuedResponseCount returns the number of messages that wait for the next log write.
func (n *Node) GetQueuedResponseCount() int { return len(n.queued.responses) }

// ProbeDisk starts a log write unless one is in progress. Like every write, it stores the proven index.
func (n *Node) ProbeDisk() {
	if !n.isWriting {
		n.queued.needsSync = true
		n.startLogWrite()
	}
}

// GetStoredProvenIndex returns the proven index that a crash would keep.
func (n *Node) GetStoredProvenIndex() uint64 { return n.writtenState.Commit }

// logWrite is one fsync and the messages that may be delivered after it.
type logWrite struct {
	entries   []storage.Entry
	responses []*pb.Message
	needsSync bool
}

// GetLastIssuedIndex returns the last entry that is on the disk once the write in progress has ended.
func (n *Node) GetLastIssuedIndex() uint64 {
	if queued := n.queued.entries; len(queued) > 0 {
		return queued[0].Index - 1
	}
	return n.log.GetLast().Index
}

// GetDurableIndex returns the last entry of the log that a crash would keep.
func (n *Node) GetDurableIndex() uint64 {
	if n.isWriting {
		return min(n.unchangedIndex, n.GetLastIssuedIndex())
	}
	return n.GetLastIssuedIndex()
}

// queueLogWrite adds to the next write. A change of only the commit index needs none.
func (n *Node) queueLogWrite(message *pb.Message) {
	if entries := message.GetEntries(); len(entries) > 0 {
		for len(n.queued.entries) > 0 && n.queued.entries[len(n.queued.entries)-1].Index >= entries[0].GetIndex() {
			n.queued.entries = n.queued.entries[:len(n.queued.entries)-1]
		}
		for _, entry := range entries {
			n.queued.entries = append(n.queued.entries, storage.Entry{
				Index: entry.GetIndex(),
				Term:  entry.GetTerm(),
				Data:  entry.GetData(),
			})
		}
		n.queued.needsSync = true
	}
	n.queued.needsSync = n.queued.needsSync || !hasSameVote(n.acceptedState, n.hardState)
	n.acceptHardState()
	n.queued.responses = append(n.queued.responses, message.GetResponses()...)
	n.startLogWrite()
}

func (n *Node) startLogWrite() {
	if n.isWriting {
		return
	}
	n.acceptedState.Commit = n.listener.GetProvenIndex()
	write := n.queued
	state := n.acceptedState
	log := n.log
	generation := n.env.GetGeneration()
	n.unchangedIndex = n.GetLastIssuedIndex()
	n.queued = logWrite{}
	if !write.needsSync {
		n.deliverResponses(write.responses)
		return
	}
	n.isWriting, n.writeStartedAt = true, n.env.Elapsed()
	n.counters.LogSyncs++
	n.env.OffloadDiskJob(func() error { return log.Write(state, write.entries) }, func(err error) {
		eventloop.CheckError(err)
		if generation != n.env.GetGeneration() {
			return
		}
		isVote := !hasSameVote(n.writtenState, state)
		n.isWriting, n.writtenState, n.writtenIndex = false, state, n.GetLastIssuedIndex()
		n.lastWriteDuration = n.env.Elapsed() - n.writeStartedAt
		n.listener.HandleWriteEnd(n.lastWriteDuration, isVote)
		n.deliverResponses(write.responses)
		n.listener.HandleWriteGap()
		n.startLogWrite()
	})
}

func (n *Node) deliverResponses(responses []*pb.Message) {
	for _, response := range responses {
		if response.GetTo() == n.group.Self.GetRaftID() {
			n.Step(response)
		} else {
			n.SendMessage(response)
		}
	}
}
