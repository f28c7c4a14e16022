package raftlog

import (
	"crypto/sha256"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// ReadEntry returns the entry at an index in (baseIndex, last.index].
func (l *Log) ReadEntry(index uint64) *pb.Entry {
	entries, err := l.Entries(index, index+1, 0)
	eventloop.CheckError(err)
	return entries[0]
}

// FindLastBlock returns the index of the last block in (baseIndex, lastIndex], or the start of that range.
func (l *Log) FindLastBlock(lastIndex uint64) (index uint64, isFound bool) {
	for index = lastIndex + 1; !isFound && index > l.baseIndex+1; {
		index--
		isFound = len(l.ReadEntry(index).GetData()) > 0
	}
	return index, isFound
}

// FindLastBlockTime returns the time of the last block up to lastIndex, or 0 if there is none. It reports false if
// that block is compacted and the stored state has a later one.
func (l *Log) FindLastBlockTime(lastIndex uint64) (blockTime ir.Time, isFound bool) {
	if index, hasBlock := l.FindLastBlock(lastIndex); hasBlock {
		block, _ := DecodeLastBlock(l.ReadEntry(index))
		return block.Time, true
	}
	if l.baseIndex == 0 {
		return 0, true
	}
	stored, err := DecodeApplied(l.state.GetPosition())
	eventloop.CheckError(err)
	_, hasLaterBlock := l.FindLastBlock(stored.Index)
	return stored.Time, !hasLaterBlock
}

// HashEntries returns the hash of the terms and the data of the entries in [firstIndex, lastIndex].
func (l *Log) HashEntries(firstIndex, lastIndex uint64) (hash ir.Hash) {
	for index := firstIndex; index <= lastIndex; index++ {
		entry := l.ReadEntry(index)
		hash = sha256.Sum256(wire.AppendBytes(wire.AppendUint(hash[:], entry.GetTerm()), entry.GetData()))
	}
	return hash
}

// ReadLastBlock returns the last block in the log as DecodeLastBlock does, or only its Time if it is applied.
func (l *Log) ReadLastBlock(applied *Applied) (statemachine.Block, clock.Corrections) {
	for index := l.GetLast().Index; index > applied.Index; index-- {
		if entry := l.ReadEntry(index); len(entry.GetData()) > 0 {
			return DecodeLastBlock(entry)
		}
	}
	return statemachine.Block{Time: applied.Time}, applied.Corrections
}

// ReadLastStamp returns the time and the corrections of the last block.
func (l *Log) ReadLastStamp(applied *Applied) clock.Stamp {
	last, corrections := l.ReadLastBlock(applied)
	return clock.Stamp{Time: last.Time, Corrections: corrections}
}

// SumRecentClockSteps returns the sum of the ClockSteps since the last block that was applied, or that was final when
// the log's last block closed.
func (l *Log) SumRecentClockSteps(applied *Applied, finalityDelay ir.Duration) (sum ir.Duration) {
	var lastTime ir.Time
	for index := l.GetLast().Index; index > applied.Index; index-- {
		blocks, _, err := DecodeEntry(0, l.ReadEntry(index).GetData())
		eventloop.CheckError(err)
		for _, block := range slices.Backward(blocks) {
			if lastTime = max(lastTime, block.Time); lastTime.Sub(block.Time)-sum >= finalityDelay {
				return sum
			}
			sum += block.ClockStep
		}
	}
	return sum
}
