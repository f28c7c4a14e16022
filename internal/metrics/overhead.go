package metrics

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// overheadHistograms is indexed by hop count minus 1.
type overheadHistograms [ir.MaxHops]stage.Histogram

// Overhead records how much later than their paths' floors messages execute. It belongs to the
// replica's actor and is not replicated. The zero value is ready.
type Overhead struct {
	// GetApplyLag, unless nil, returns how long the block that is being applied has been final.
	GetApplyLag func() time.Duration
	histograms  overheadHistograms
}

// ObserveHistory records the executions of one block.
func (o *Overhead) ObserveHistory(current *registry.Registry, history *ir.History) {
	// A floor includes the destination's finality delay, which follows the deciding block's time.
	finalAt := history.Checkpoint.Time.Add(current.GetLedger(history.Checkpoint.Ledger).FinalityDelay)
	var applyLag time.Duration
	if o.GetApplyLag != nil {
		applyLag = o.GetApplyLag()
	}
	var path ir.Path
	var floor ir.Duration
	for index := range history.Decisions {
		decision := &history.Decisions[index]
		if !decision.Outcome.Verdict.IsExecuted() {
			continue
		}
		if packet := decision.Packet; packet.Attempt.Path != path {
			path, floor = packet.Attempt.Path, routing.GetFloor(current, packet.Attempt.Path)
		}
		hops := decision.Packet.Hops()
		o.histograms[len(hops)-1].Observe(max(finalAt.Sub(hops[0].Checkpoint.Time)-floor, 0).Std() + applyLag)
	}
}

func (h *overheadHistograms) emit(output emitter) {
	for index := range h {
		output.withLabels(prometheus.Labels{"hops": strconv.Itoa(index + 1)}).emitHistogram("overhead_seconds",
			"Time from an attempt's first checkpoint to its final execution, minus the path's finality delays and windows.",
			&h[index])
	}
}
