package retry

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// The links over hub and twin are both dead after an earlier fault, so each stop counts as a sign of delay. That of twin
// is reported only once it holds an attempt.
func TestMessageWaitsOnceForSeveralDeadPaths(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.saveMessage(ir.Hour, 0)
	}
	f.reportFault(ir.LinkStalled, 0, "twin")
	f.reportFault(0, 0, "twin")
	f.runRelapse(blockInterval)
	for isReported, end := false, f.block.Time.Add(25*ir.Second); f.block.Time < end; f.runBlocks(blockInterval) {
		for sequence := uint64(1); sequence <= 3 && !isReported; sequence++ {
			if isReported = f.getHubName(f.getLastAttempt(sequence).Path) == "twin"; isReported {
				f.reportFault(ir.LinkStalled, 0, "twin")
			}
		}
	}
	if actual, expected := f.describeMessage(2), "sent: hub far"; actual != expected {
		t.Errorf("message 2 is %q after 25 s, expected %q", actual, expected)
	}
}
