package witness

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// A witness that serves no longer reports the stages of its own witnesses.
func TestTimeCheckDoesNotWaitBehindAWitnessThatServes(t *testing.T) {
	table := progressTable{}
	table.merge(progressTable{2: {stage: stageTimeAgreed, witnesses: []ir.LedgerID{3}}}, stageTimeAgreed)
	table.merge(progressTable{2: {stage: stageServing}}, stageTimeAgreed)
	if below := table.listBelow(stageTimeAgreed, []ir.LedgerID{2}, nil); len(below) > 0 {
		t.Errorf("the time check waits for the ledgers %v, expected none", below)
	}
	if below := table.listBelow(stageConfirmed, []ir.LedgerID{2}, nil); len(below) != 1 {
		t.Errorf("the rollback check waits for the ledgers %v, expected 2", below)
	}
}
