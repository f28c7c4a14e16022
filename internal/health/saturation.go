package health

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/probe"
)

const (
	// A process is saturated if its event loop was busy for saturatedLoopFraction of the time that its report covers.
	// A stall also keeps the loop busy, so its threads must have run or waited for a core for minRunnableCores.
	saturatedLoopFraction, minRunnableCores = 0.9, 0.8
	// minLoadUptime excludes the replay of the log at a start.
	minLoadUptime = 20 * time.Second
	// starvedWaitingCores is the time per second for which the threads of a starved process wait for a core.
	starvedWaitingCores = 0.5

	starvationRemedy = "give %s more CPU, or lower the load; then repeat this command"
)

// isStarved reports whether a lack of CPU can explain seconds without an answer. RunQueueRatio alone is also high for
// an almost idle process that waits for milliseconds.
func isStarved(load actor.Load) bool {
	return load.RunQueueRatio >= 1 && load.OwnCores*load.RunQueueRatio >= starvedWaitingCores
}

// listLoadSymptoms reports a process that cannot keep up, and whether its machine or its own work is the limit.
func listLoadSymptoms(report *probe.Report) []processSymptom {
	load := report.Load
	if report.Uptime < minLoadUptime || load.LoopBusyFraction < saturatedLoopFraction ||
		load.OwnCores*(1+load.RunQueueRatio) < minRunnableCores {
		return nil
	}
	detail := "is saturated: its event loop needs a whole core"
	if load.RunQueueRatio >= 1 {
		detail = "is saturated: its event loop is always busy, and waits for a core longer than it runs"
	}
	return []processSymptom{{cause: CauseSaturated, detail: detail}}
}
