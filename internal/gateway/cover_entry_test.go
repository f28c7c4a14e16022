package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestSecondRevisionOfAnEntryRevokesItsRemainingCovers(t *testing.T) {
	n := forgetest.NewWithRulesV4(t)
	blocks := n.NewCoveredBlocks(4, coveredBlockCount)[3]
	n.Revise(registry.Records{})
	n.Rotate(0, "c-watcher")
	for index, signed := range n.Registry.Revisions() {
		blocks[index].Transactions = append(blocks[index].Transactions, (&ir.RevisionTransaction{Revision: signed}).Encode())
	}
	overview := applyEntries(n, 5, 0, blocks).GetOverview(forgetest.Start)
	expectEqual(t, "the executed count", overview.Totals.Executed, 2)
	expectEqual(t, "the refusal count", overview.Refusals[ir.CodeInactiveProfile], 2)
}

// Both entries have all four batches, and so the same covers. The first accepts only batch 1, which is its last.
func TestRecordRefersToNoCoverOfAnEarlierEntry(t *testing.T) {
	n := forgetest.NewWithRulesV4(t)
	covered := n.NewCoveredBlocks(2, coveredBlockCount)[1]
	var blocks []statemachine.Block
	for offset, index := range []int{3, 2, 1, 0, 0, 1, 2, 3} {
		blocks = append(blocks, covered[index])
		blocks[offset].Height = uint64(offset + 1)
	}
	records := readHistory(applyEntries(n, 3, 0, blocks[:coveredBlockCount], blocks[coveredBlockCount:]))
	expectEqual(t, "the number of history records", len(records), coveredBlockCount)
	for index, expected := range []uint64{0, 0, 1} {
		history, err := ir.DecodeHistory(n.Registry.Network(), records[index])
		n.Check(err)
		expectEqual(t, "CoverDistance", history.CoverDistance, expected)
	}
}
