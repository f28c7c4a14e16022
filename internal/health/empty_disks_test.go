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
