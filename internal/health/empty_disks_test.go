package health_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
)

func TestRecoveryIsPromisedOnlyWhileMostDisksHaveData(t *testing.T) {
	for emptyCount, expected := range map[int]string{2: "once it has recovered", 4: "cannot recover"} {
		o := newPairObservation(t)
		var names []string
		for index := range emptyCount {
			names = append(names, fmt.Sprint("B-r", index+1))
			o.failProbe(names[index], syscall.ECONNREFUSED, health.LocalState{IsDataMissing: true})
			o.Ledgers["B"].Replicas[index].Err = syscall.ECONNREFUSED
		}
		remedy := o.checkProblem(t, "B replicas", health.CauseDiskEmpty, "[[up "+strings.Join(names, " ")+"]]")
		if !strings.Contains(remedy, expected) {
			t.Errorf("with %d empty disks the remedy is %q, expected %q in it", emptyCount, remedy, expected)
		}
	}
}

func TestNewLedgerIsNotReportedAsUnrecoverable(t *testing.T) {
	o := newPairObservation(t)
	o.UnstartedLedgers = []string{"B"}
	for index := range o.Ledgers["B"].Replicas {
		o.failProbe(fmt.Sprint("B-r", index+1), syscall.ECONNREFUSED, health.LocalState{IsDataMissing: true})
		o.Ledgers["B"].Replicas[index].Err = syscall.ECONNREFUSED
	}
	remedy := o.checkProblem(t, "B replicas", health.CauseDiskEmpty, "[[up B-r1 B-r2 B-r3 B-r4]]")
	if expected := "its ledger is new"; !strings.HasPrefix(remedy, expected) {
		t.Errorf("the remedy is %q, expected the prefix %q", remedy, expected)
	}
}

func TestFirstStartRemedyNamesTheReplicasOfAnEarlierRelease(t *testing.T) {
	o := newPairObservation(t)
	o.UnstartedLedgers = []string{"B"}
	o.eraseDisks("B")
	for _, expected := range []string{"start all its hosts", "restart B-r3 on host local with this release; then start"} {
		if remedy := o.checkProblem(t, "B", health.CauseDiskEmpty, "[[ledger first-start B]]"); !strings.HasPrefix(remedy, expected) {
			t.Errorf("the remedy is %q, expected the prefix %q", remedy, expected)
		}
		o.editProcess("B-r3", func(p *health.ProcessObservation) { p.RulesVersion = 0 })
	}
}
