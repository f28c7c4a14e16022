package sim

import "testing"

func TestRestoreMayTruncateOnlyUnservedBlocks(t *testing.T) {
	for name, block := range map[string]*blockRecord{
		"of a serving leader":      {height: 1, time: 200},
		"of a waiting leader":      {height: 1, time: 200, precedesService: true},
		"from before the rollback": {height: 1, time: 50},
	} {
		for servedHeight, expected := range map[uint64]bool{0: true, 1: false} {
			l := &ledgerState{blocks: []*blockRecord{{}, block}}
			r := &rollback{
				ledger: l, time: 100, maxBlockTime: 100, restoreRevision: 1, served: serviceRecord{height: servedHeight},
			}
			if actual := r.mayTruncate(l, 1); actual != expected {
				t.Errorf("mayTruncate is %t for a block %s with servedHeight %d, expected %t",
					actual, name, servedHeight, expected)
			}
		}
	}
}
