package raftlog

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/ir"
)

// testBlock is a block in an entry of its own.
type testBlock struct {
	term uint64
	time ir.Time
}

func buildStoredState(blocks []testBlock) (state StoredState) {
	for _, block := range blocks {
		state.Index, state.Term, state.Height, state.Time = state.Index+1, block.term, state.Height+1, block.time
		state.Spans = state.Spans.AddBlock(block.term, statemachine.Block{Height: state.Height, Time: block.time})
	}
	return state
}

func compareBlocks(t *testing.T, blocks []testBlock, storedCount int, hasSpans bool, backup *StoredState) DiskComparison {
	t.Helper()
	disk, stored := storagetest.NewMemoryDisk(true), buildStoredState(blocks[:storedCount])
	var entries []storage.Entry
	for offset, block := range blocks {
		data := EncodeEntry([]statemachine.Block{{Time: block.time}}, nil)
		entries = append(entries, storage.Entry{Index: uint64(offset + 1), Term: block.term, Data: data})
	}
	if err := disk.Log().Append(storage.HardState{}, entries, true); err != nil {
		t.Fatal(err)
	}
	if hasSpans {
		disk.State().Set([]byte(TermSpansKey), stored.Spans.Encode())
	}
	write, finish := disk.State().BeginCommit(stored.ToPosition())
	if err := write(); err != nil {
		t.Fatal(err)
	}
	finish()
	comparison, err := CompareDisk(disk.Log(), disk.State(), backup)
	if err != nil {
		t.Fatal(err)
	}
	return comparison
}

func TestDiskIsComparedWithABackupByItsBlocks(t *testing.T) {
	const unverified = UnverifiedTermOffset + 1
	backup := buildStoredState([]testBlock{{2, 10}, {2, 20}, {3, 30}})
	for name, test := range map[string]struct {
		blocks             []testBlock
		hasBackup, isLater bool
	}{
		"older":                  {blocks: []testBlock{{2, 10}, {2, 20}}},
		"equal":                  {blocks: []testBlock{{2, 10}, {2, 20}, {3, 30}}, hasBackup: true},
		"newer":                  {blocks: []testBlock{{2, 10}, {2, 20}, {3, 30}, {3, 40}, {4, 50}}, hasBackup: true},
		"older, and started":     {blocks: []testBlock{{2, 10}, {unverified, 40}, {unverified, 50}, {unverified, 60}}},
		"older, and restored":    {blocks: []testBlock{{2, 10}, {ir.IncarnationSpan + 1, 40}, {ir.IncarnationSpan + 1, 50}}, isLater: true},
		"lost before the backup": {blocks: []testBlock{{2, 10}, {2, 20}, {2, 21}, {2, 22}}},
	} {
		for storedCount := range len(test.blocks) + 1 {
			for _, hasSpans := range []bool{true, false} {
				result := compareBlocks(t, test.blocks, storedCount, hasSpans, &backup)
				isLater := !result.HasBackup && result.ServiceTime > backup.Time
				isOnlyInLog := test.hasBackup && storedCount < 3
				if result.HasBackup != test.hasBackup || hasSpans && isLater != test.isLater || (result.BackupIndex == 3) != isOnlyInLog {
					t.Errorf("%s with %d stored blocks and hasSpans %t: the result is %+v, expected %+v", name, storedCount, hasSpans, result, test)
				}
			}
		}
	}
	reusedTerm := []testBlock{{2, 10}, {2, 20}, {3, 40}, {3, 50}}
	if result := compareBlocks(t, reusedTerm, len(reusedTerm), true, &backup); result.HasBackup {
		t.Errorf("the result for another leader of the backup's term is %+v, expected no HasBackup", result)
	}
}

func TestDiskOfAnyHistoryIncludesTheZeroState(t *testing.T) {
	for _, term := range []uint64{2, HistorySpan + 1, ir.IncarnationSpan + 1} {
		if result := compareBlocks(t, []testBlock{{2, 10}, {term, 20}}, 2, true, &StoredState{}); !result.HasBackup {
			t.Errorf("the result for a disk of term %d is %+v, expected HasBackup", term, result)
		}
	}
}

func TestOnlyALaterTermWithoutTheLastBlockIsDivergent(t *testing.T) {
	const restored = ir.IncarnationSpan + 1
	backup := buildStoredState([]testBlock{{2, 10}, {2, 20}})
	for name, test := range map[string]struct {
		blocks      []testBlock
		isDivergent bool
	}{
		"not reported":               {},
		"older":                      {blocks: []testBlock{{2, 10}}},
		"equal":                      {blocks: []testBlock{{2, 10}, {2, 20}}},
		"restored from the backup":   {blocks: []testBlock{{2, 10}, {2, 20}, {restored, 30}}},
		"restored from a newer disk": {blocks: []testBlock{{2, 10}, {2, 20}, {2, 25}, {restored, 30}}},
		"no span of that block":      {blocks: []testBlock{{restored, 30}}},
		"restored from an older one": {blocks: []testBlock{{2, 10}, {restored, 30}, {restored, 40}}, isDivergent: true},
		"older, and started":         {blocks: []testBlock{{2, 10}, {UnverifiedTermOffset + 1, 30}}, isDivergent: true},
	} {
		if isDivergent := backup.IsDivergentFrom(buildStoredState(test.blocks).Spans); isDivergent != test.isDivergent {
			t.Errorf("%s: IsDivergentFrom is %t, expected %t", name, isDivergent, test.isDivergent)
		}
	}
}
