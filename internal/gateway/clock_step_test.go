package gateway

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

// A window starts between each two steps. One step in 200 is of up to an hour, and the others of up to 10 ms.
func TestWindowEndsLaterOnlyByTheClockStepsThatItSpans(t *testing.T) {
	const window, maxSmallStep = 10 * ir.Minute, 10
	type openWindow struct {
		start       ir.Time
		spannedStep ir.Duration
	}
	for _, interval := range []ir.Duration{3 * ir.Second, ir.Minute} {
		random, now := rand.New(rand.NewPCG(1, uint64(interval))), ir.Time(ir.Hour)
		maxExcess := maxSmallStep * (window / interval) / 4
		var steps protocol.ClockSteps
		var open []openWindow
		for count := range 1000 {
			step := 1 + ir.Duration(random.IntN(maxSmallStep))
			if count%200 == 0 {
				step = ir.Duration(random.Int64N(int64(ir.Hour)))
			}
			open = append(open[max(len(open)+1-int(window/interval), 0):], openWindow{start: now.Add(interval / 2)})
			now = now.Add(interval + step)
			addClockStep(&steps, statemachine.Block{Time: now, ClockStep: step}, window, true)
			for index := range open {
				w := &open[index]
				w.spannedStep += step
				if delay := steps.AdjustStart(w.start).Sub(w.start); delay < w.spannedStep || delay > w.spannedStep+maxExcess {
					t.Fatalf("step %d at intervals of %d ms: a window ends %d ms later, expected %d to %d more", count, interval, delay, w.spannedStep, maxExcess)
				}
			}
		}
	}
}
