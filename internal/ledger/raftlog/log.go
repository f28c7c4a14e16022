// Package raftlog has a replica's Raft log, the format of its entries, and the position of the applied state in it.
package raftlog

import (
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/storage"
)

// The tail is trimmed to these bounds, except for the entries that are not written yet.
const (
	MaxTailCount = 64
	MaxTailBytes = 8 << 20
	// Raft reads an entry again when it commits. From a saturated disk, that would block the actor.
	// This bound is above what a leader leaves uncommitted.
	maxUndeliveredTailBytes = 48 << 20
	// A follower needs applied entries only if it becomes the leader, so it keeps them only in a tail of this size.
	MaxFollowerTailBytes = 1 << 20
)

// Log is the raft.Storage over a storage.Log. It keeps the newest entries in memory, and its view
// includes the entries that are accepted but not written yet.
type Log struct {
	// mutex orders the writes of disk. It is held through a sync, so no reader takes it.
	mutex sync.Mutex
	disk  storage.Log

	state        storage.State
	voters       []uint64
	initialState storage.HardState
	baseIndex    uint64
	// tail holds the entries after beforeTail, up to last.
	tail                        []*pb.Entry
	tailBytes                   int
	beforeTail, last            Position
	omitsData, requiresSnapshot bool
}

// Open opens the log of disk, for a group of memberCount.
func Open(disk storage.Disk, memberCount int) *Log {
	l := &Log{disk: disk.Log(), state: disk.State()}
	for id := range uint64(memberCount) {
		l.voters = append(l.voters, id+1)
	}
	l.baseIndex, _ = l.disk.GetBase()
	l.last.Index = l.disk.GetLastIndex()
	l.last.Term = l.disk.GetTerm(l.last.Index)
	l.beforeTail = l.last
	return l
}

// Accept makes entries the end of the log, in memory.
func (l *Log) Accept(entries []*pb.Entry) {
	previousIndex := entries[0].GetIndex() - 1
	if previousIndex < l.beforeTail.Index {
		l.beforeTail = Position{Term: l.GetTerm(previousIndex), Index: previousIndex}
	}
	keptCount := previousIndex - l.beforeTail.Index
	l.tailBytes += GetDataSize(entries) - GetDataSize(l.tail[keptCount:])
	l.tail = append(l.tail[:keptCount], entries...)
	l.last = GetEntryPosition(entries[len(entries)-1])
}

// GetEntryPosition returns the position of entry.
func GetEntryPosition(entry *pb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// GetDataSize returns the total size of the data of entries.
func GetDataSize(entries []*pb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

// TrimTail drops the entries from memory that Raft is unlikely to read again. The arguments are the last entries that
// are written, that Raft has delivered, and that are applied.
func (l *Log) TrimTail(writtenIndex, deliveredIndex, appliedIndex uint64, isLeader bool) {
	l.trimTailTo(writtenIndex, maxUndeliveredTailBytes)
	if l.trimTailTo(min(writtenIndex, deliveredIndex), MaxTailBytes); !isLeader {
		l.trimTailTo(min(writtenIndex, appliedIndex), MaxFollowerTailBytes)
	}
}

// trimTailTo drops old entries up to lastIndex, which is written, from memory while the tail exceeds maxBytes.
func (l *Log) trimTailTo(lastIndex uint64, maxBytes int) {
	for (len(l.tail) > MaxTailCount || len(l.tail) > 1 && l.tailBytes > maxBytes) && l.beforeTail.Index < lastIndex {
		l.beforeTail = GetEntryPosition(l.tail[0])
		l.tailBytes -= len(l.tail[0].GetData())
		l.tail[0], l.tail = nil, l.tail[1:]
	}
}

// Write makes state and entries durable. It may run on any goroutine.
func (l *Log) Write(state storage.HardState, entries []storage.Entry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.disk.Append(state, entries, true)
}

// AdvanceBase moves baseIndex up to appliedIndex, but keeps slackBytes of log, and the entries
// after neededIndex as far as they fit into maxBytes. It reports whether the disk has entries up to
// baseIndex, which it may also have retained at an earlier compaction.
func (l *Log) AdvanceBase(appliedIndex, neededIndex, slackBytes, maxBytes uint64) bool {
	// Every member keeps the log for a follower that catches up, so a slow one could otherwise fill all disks at once.
	maxBytes = min(maxBytes, l.disk.GetFreeBytes()/2+l.disk.GetFootprint(l.baseIndex)/2)
	droppedCount := sort.Search(int(appliedIndex-l.baseIndex), func(offset int) bool {
		index := l.baseIndex + uint64(offset) + 1
		size := l.disk.GetFootprint(index)
		return size < slackBytes || index > neededIndex && size < maxBytes
	})
	l.baseIndex += uint64(droppedCount)
	diskBaseIndex, _ := l.disk.GetBase()
	return diskBaseIndex < l.baseIndex
}

// Compact lets the disk drop the entries up to index. It may run on any goroutine.
func (l *Log) Compact(index uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.disk.Compact(index)
}

// GetTerm returns the term at an index in [baseIndex, last.index].
func (l *Log) GetTerm(index uint64) uint64 {
	switch {
	case index > l.beforeTail.Index:
		return l.tail[index-l.beforeTail.Index-1].GetTerm()
	case index == l.beforeTail.Index:
		return l.beforeTail.Term
	}
	return l.disk.GetTerm(index)
}

// Contains reports whether position is that of an entry or of the base.
func (l *Log) Contains(position Position) bool {
	return position.Index >= l.baseIndex && position.Index <= l.last.Index && l.GetTerm(position.Index) == position.Term
}

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := l.initialState
	return &pb.HardState{
		Term:   &state.Term,
		Vote:   &state.Vote,
		Commit: &state.Commit,
	}, pb.EnsureConfState(&pb.ConfState{Voters: l.voters}), nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	if low <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	if l.omitsData {
		return slices.Repeat([]*pb.Entry{{}}, int(high-low)), nil
	}
	if low > l.beforeTail.Index {
		entries := l.tail[low-l.beforeTail.Index-1 : high-l.beforeTail.Index-1]
		size := uint64(0)
		for count, entry := range entries {
			size += uint64(len(entry.GetData()))
			if size > maxBytes && count > 0 {
				entries = entries[:count]
				break
			}
		}
		return slices.Clone(entries), nil
	}
	stored, err := l.disk.Read(low, min(high, l.beforeTail.Index+1), maxBytes)
	eventloop.CheckError(err)
	entries := make([]*pb.Entry, len(stored))
	for index, entry := range stored {
		entries[index] = NewEntry(entry.Index, entry.Term, entry.Data)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.baseIndex || index == 0 && l.requiresSnapshot:
		return 0, raft.ErrCompacted
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	}
	return l.GetTerm(index), nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.last.Index, nil }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// Snapshot implements raft.Storage. The result has no data: the replica streams it outside Raft.
func (l *Log) Snapshot() (*pb.Snapshot, error) {
	position := l.state.GetPosition()
	if position.Index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &position.Index, Term: &position.Term}}, nil
}

// GetLast returns the position of the last entry.
func (l *Log) GetLast() Position { return l.last }

// GetBaseIndex returns the index before the first entry.
func (l *Log) GetBaseIndex() uint64 { return l.baseIndex }

// SetInitialState sets the result of InitialState.
func (l *Log) SetInitialState(state storage.HardState) { l.initialState = state }

// OmitData makes Entries return blank entries while isOmitted is set.
func (l *Log) OmitData(isOmitted bool) { l.omitsData = isOmitted }

// RequireSnapshot makes a leader send an empty follower a snapshot. It is for a log from which replicas have computed
// different states, because a replay might repeat that.
func (l *Log) RequireSnapshot() { l.requiresSnapshot = true }

type decodedEntry struct {
	entry       pb.Entry
	index, term uint64
}

// NewEntry returns an entry and the targets of its pointers in one allocation.
func NewEntry(index, term uint64, data []byte) *pb.Entry {
	decoded := &decodedEntry{index: index, term: term}
	decoded.entry.Index = &decoded.index
	decoded.entry.Term = &decoded.term
	decoded.entry.Data = data
	return &decoded.entry
}

// GetTailBytes returns the size of the data that the log keeps in memory.
func (l *Log) GetTailBytes() int { return l.tailBytes }
