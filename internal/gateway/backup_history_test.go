package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (f *fixture) addHistoryRecord() {
	f.hub.Send(1, newSend(alpha))
	f.Settle(ir.Minute)
}

// expectBackupHistoryNext restores alpha first.
func (f *fixture) expectBackupHistoryNext(t *testing.T, expected uint64) {
	t.Helper()
	f.restoreAlpha()
	expectEqual(t, "BackupHistoryNext", f.alpha.GetOverview(f.Now).Restore.BackupHistoryNext, expected)
	ends := f.hub.GetStreamEnds(alpha)
	f.alpha.Include((&ir.StreamEndsTransaction{StreamEnds: ends, Certificate: f.certify(hub, ends)}).Encode(), nil)
	f.Run(ir.Second)
}

// A backup of incarnation 0 applies the restore to incarnation 1 too, but has none of that incarnation's records.
func TestBackupHistoryNextSkipsAnIncarnationWithoutRecords(t *testing.T) {
	f := newFixture(t)
	f.addHistoryRecord()
	f.expectBackupHistoryNext(t, 2)
	f.expectBackupHistoryNext(t, 2)
	f.addHistoryRecord()
	f.expectBackupHistoryNext(t, 2*ir.IncarnationSpan+3)
}

func TestBackupHistoryNextSkipsAnIncarnationWithoutArchivedRecords(t *testing.T) {
	f := newFixture(t)
	f.addHistoryRecord()
	expectCode(t, f.alpha.Execute(&ir.Archive{ID: "archive", Index: 1})[0].Err, "")
	f.expectBackupHistoryNext(t, 2)
	f.addHistoryRecord()
	f.expectBackupHistoryNext(t, 2)
	expectCode(t, f.alpha.Execute(&ir.Archive{ID: "archive", Index: 2*ir.IncarnationSpan + 2})[0].Err, "")
	f.expectBackupHistoryNext(t, 2*ir.IncarnationSpan+3)
}

func TestBackupHistoryNextSkipsARestoreOfRulesVersion2(t *testing.T) {
	f := newRulesV2Fixture(t)
	f.addHistoryRecord()
	f.expectBackupHistoryNext(t, 0)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RulesVersion = 3 })
	f.Run(ir.Second)
	f.expectBackupHistoryNext(t, 2)
}
