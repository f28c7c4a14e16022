package health

import (
	"time"

	"github.com/fallowmere/hopgate/internal/probe"
)

const (
	// A process is saturated if its event loop was busy for saturatedLoopFraction of the time that its report covers.
	// A stall also keeps the loop busy, so its threads must have run or waited for a core for minRunnableCores.
	saturatedLoopFraction, minRunnableCores = 0.9, 0.8
	// minLoadUptime excludes the replay of the log at a start.
	minLoadUptime = 20 * time.Second
)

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
