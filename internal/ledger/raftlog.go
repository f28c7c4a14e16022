package ledger

import (
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/storage"
)

// The tail is trimmed to these bounds, except for the entries that are not written yet.
const (
	maxTailCount = 64
	maxTailBytes = 8 << 20
	// Raft reads an entry again when it commits. From the disk, that would block the actor for a whole append, which takes
	// seconds on a saturated disk. This bound is above what a leader leaves uncommitted.
	maxUndeliveredTailBytes = 48 << 20
	// A follower needs applied entries only if it becomes the leader, so it keeps them only in a tail of this size.
	maxFollowerTailBytes = 1 << 20
)

// raftLog is the raft.Storage over a storage.Log. It keeps the newest entries in memory, so that
// the actor does not wait for an offloaded append unless it needs old entries. Its view includes
// the entries that are accepted but not written yet.
type raftLog struct {
	// mutex guards disk.
	mutex sync.Mutex
	disk  storage.Log

	state        storage.State
	voters       []uint64
	initialState storage.HardState
	baseIndex    uint64
	// tail holds the entries after beforeTail, up to last.
	tail             []*pb.Entry
	tailBytes        int
	beforeTail, last logPosition
	// omitsData makes Entries return blank entries. See Replica.startCampaign.
	omitsData bool
	// requiresSnapshot makes a leader send an empty follower a snapshot. It is set once replicas have computed
	// different states from this log, because a replay might repeat that.
	requiresSnapshot bool
}

func newRaftLog(disk storage.Disk, memberCount int) *raftLog {
	l := &raftLog{disk: disk.Log(), state: disk.State()}
	for id := range uint64(memberCount) {
		l.voters = append(l.voters, id+1)
	}
	l.baseIndex, _ = l.disk.GetBase()
	l.last.index = l.disk.GetLastIndex()
	l.last.term = l.disk.GetTerm(l.last.index)
	l.beforeTail = l.last
	return l
}

// accept makes entries the end of the log, in memory.
func (l *raftLog) accept(entries []*pb.Entry) {
	previousIndex := entries[0].GetIndex() - 1
	if previousIndex < l.beforeTail.index {
		l.beforeTail = logPosition{term: l.getTerm(previousIndex), index: previousIndex}
	}
	keptCount := previousIndex - l.beforeTail.index
	l.tailBytes += getDataSize(entries) - getDataSize(l.tail[keptCount:])
	l.tail = append(l.tail[:keptCount], entries...)
	l.last = getEntryPosition(entries[len(entries)-1])
}

func getEntryPosition(entry *pb.Entry) logPosition {
	return logPosition{term: entry.GetTerm(), index: entry.GetIndex()}
}

func getDataSize(entries []*pb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

// trimTail drops old entries up to lastIndex, which is written, from memory while the tail exceeds maxBytes.
func (l *raftLog) trimTail(lastIndex uint64, maxBytes int) {
	for (len(l.tail) > maxTailCount || len(l.tail) > 1 && l.tailBytes > maxBytes) && l.beforeTail.index < lastIndex {
		l.beforeTail = getEntryPosition(l.tail[0])
		l.tailBytes -= len(l.tail[0].GetData())
		l.tail[0], l.tail = nil, l.tail[1:]
	}
}

// write makes state and entries durable. It may run on any goroutine.
func (l *raftLog) write(state storage.HardState, entries []storage.Entry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.disk.Append(state, entries, true)
}

// advanceBase moves baseIndex up to appliedIndex, but keeps slackBytes of log, and the entries
// after neededIndex as far as they fit into maxBytes. It reports whether the disk has entries up to
// baseIndex, which it may also have retained at an earlier compaction.
func (l *raftLog) advanceBase(appliedIndex, neededIndex, slackBytes, maxBytes uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	droppedCount := sort.Search(int(appliedIndex-l.baseIndex), func(offset int) bool {
		index := l.baseIndex + uint64(offset) + 1
		size := l.disk.GetSize(index)
		return size < slackBytes || index > neededIndex && size < maxBytes
	})
	l.baseIndex += uint64(droppedCount)
	diskBaseIndex, _ := l.disk.GetBase()
	return diskBaseIndex < l.baseIndex
}

// compact lets the disk drop the entries up to index. It may run on any goroutine.
func (l *raftLog) compact(index uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.disk.Compact(index)
}

// getTerm returns the term at an index in [baseIndex, last.index].
func (l *raftLog) getTerm(index uint64) uint64 {
	switch {
	case index > l.beforeTail.index:
		return l.tail[index-l.beforeTail.index-1].GetTerm()
	case index == l.beforeTail.index:
		return l.beforeTail.term
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.disk.GetTerm(index)
}

func (l *raftLog) contains(position logPosition) bool {
	return position.index >= l.baseIndex && position.index <= l.last.index && l.getTerm(position.index) == position.term
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := l.initialState
	return &pb.HardState{
		Term:   &state.Term,
		Vote:   &state.Vote,
		Commit: &state.Commit,
	}, pb.EnsureConfState(&pb.ConfState{Voters: l.voters}), nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	if low <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	if l.omitsData {
		return slices.Repeat([]*pb.Entry{{}}, int(high-low)), nil
	}
	if low > l.beforeTail.index {
		entries := l.tail[low-l.beforeTail.index-1 : high-l.beforeTail.index-1]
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
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stored, err := l.disk.Read(low, min(high, l.beforeTail.index+1), maxBytes)
	checkError(err)
	entries := make([]*pb.Entry, len(stored))
	for index, entry := range stored {
		entries[index] = newRaftEntry(entry.Index, entry.Term, entry.Data)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.baseIndex || index == 0 && l.requiresSnapshot:
		return 0, raft.ErrCompacted
	case index > l.last.index:
		return 0, raft.ErrUnavailable
	}
	return l.getTerm(index), nil
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last.index, nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// Snapshot implements raft.Storage. The result has no data: the replica streams it outside Raft.
func (l *raftLog) Snapshot() (*pb.Snapshot, error) {
	position := l.state.GetPosition()
	if position.Index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &position.Index, Term: &position.Term}}, nil
}

// raftLogger drops Raft's routine messages and turns its assertions into faults.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                            {}
func (raftLogger) Debugf(string, ...any)                   {}
func (raftLogger) Info(...any)                             {}
func (raftLogger) Infof(string, ...any)                    {}
func (l raftLogger) Warning(values ...any)                 { l.logger.Warn(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Error(values ...any)                   { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
func (raftLogger) Panic(values ...any) {
	checkError(fmt.Errorf("raft assertion: %s", fmt.Sprint(values...)))
}
