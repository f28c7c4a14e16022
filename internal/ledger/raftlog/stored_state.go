package raftlog

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// Raft's order of logs holds only within one history: an election on old copies puts them ahead of every newer log.
// So a disk and a backup are compared by their blocks.

// StoredState identifies the blocks of a state on a disk or in a backup.
type StoredState struct {
	Applied
	Spans TermSpans
}

// DecodeStoredState decodes the state at position, in which TermSpansKey has the value encodedSpans.
func DecodeStoredState(position storage.Position, encodedSpans []byte) (StoredState, error) {
	applied, err := DecodeApplied(position)
	return StoredState{Applied: applied, Spans: DecodeTermSpans(encodedSpans)}, err
}

// includesLastBlock reports whether s has applied the last block of other.
func (s *StoredState) includesLastBlock(other *StoredState) bool {
	if s.Height <= other.Height || other.Height == 0 {
		return other.Height == 0 || s.Height == other.Height && s.Time == other.Time
	}
	isOtherRecorded := len(other.Spans) > 0 && other.Spans[len(other.Spans)-1].LastHeight == other.Height
	if isOtherRecorded && len(s.Spans) > 0 && s.Spans[0].firstTime <= other.Time {
		return s.Spans.IncludesSpan(other.Spans[len(other.Spans)-1])
	}
	// No span has that block, because an earlier release has applied it or too many terms have followed.
	return s.Time >= other.Time && GetHistory(s.Term) == GetHistory(other.Term) && !IsUnverifiedTerm(s.Term)
}

// IsDivergentFrom reports whether spans prove that a state has a block of a later term than the last block of s, and
// lacks that block. It is false if either has no record of it.
func (s *StoredState) IsDivergentFrom(spans TermSpans) bool {
	if len(s.Spans) == 0 || len(spans) == 0 {
		return false
	}
	last := s.Spans[len(s.Spans)-1]
	return last.LastHeight == s.Height && spans[0].firstTime <= s.Time && spans[len(spans)-1].term > last.term && !spans.IncludesSpan(last)
}

// getServiceTime returns a lower bound of the time of the last block that a leader may have served.
func (s *StoredState) getServiceTime() ir.Time {
	if len(s.Spans) == 0 || !IsUnverifiedTerm(s.Spans[len(s.Spans)-1].term) {
		return s.Time
	}
	for _, span := range slices.Backward(s.Spans) {
		if !IsUnverifiedTerm(span.term) {
			return span.firstTime
		}
	}
	return 0
}

// DiskComparison is the relation of a disk's blocks to those of a backup.
type DiskComparison struct {
	// HasBackup is set if the disk has the backup's last block, and so all its blocks.
	HasBackup bool
	// BackupIndex is the entry with that block if only the disk's log has it, and otherwise 0.
	BackupIndex uint64
	// ServiceTime is a lower bound of the time of the disk's last block that a leader may have served.
	ServiceTime ir.Time
}

// CompareDisk compares the log and the state of a disk with backup.
func CompareDisk(log storage.Log, state storage.State, backup *StoredState) (DiskComparison, error) {
	stored, err := DecodeStoredState(state.GetPosition(), state.Get([]byte(TermSpansKey)))
	if err != nil {
		return DiskComparison{}, storage.NewCorruptionError("%v", err)
	}
	if base, _ := log.GetBase(); stored.Index < base {
		return DiskComparison{}, storage.NewCorruptionError("the state ends at entry %d, but the log's base is %d", stored.Index, base)
	}
	result := DiskComparison{HasBackup: stored.includesLastBlock(backup), ServiceTime: stored.getServiceTime()}
	if service := DecodeLastService(state.Get([]byte(LastServiceKey)), &stored.Applied); service.Index > 0 {
		result.ServiceTime = service.Time
	}
	for index, height := stored.Index+1, stored.Height; index <= log.GetLastIndex() && !result.HasBackup; index++ {
		entries, err := log.Read(index, index+1, MaxBlockSize)
		if err != nil {
			return DiskComparison{}, err
		}
		blocks, _, err := DecodeEntry(height, entries[0].Data)
		if err != nil {
			return DiskComparison{}, err
		}
		for _, block := range blocks {
			if height = block.Height; !block.PrecedesService && !IsUnverifiedTerm(entries[0].Term) {
				result.ServiceTime = block.Time
			}
		}
		if len(blocks) > 0 && height == backup.Height && blocks[len(blocks)-1].Time == backup.Time {
			result.HasBackup, result.BackupIndex = true, index
		}
	}
	return result, nil
}
