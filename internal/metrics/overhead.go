package metrics

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// overheadBounds are the buckets' inclusive upper bounds.
var overheadBounds = [...]ir.Duration{10, 25, 50, 75, 100, 150, 200, 250, 500, ir.Second, 2500, 10 * ir.Second, ir.Minute}

type overheadHistogram struct {
	// bucketCounts is not cumulative. Its last element is for values above every bound.
	bucketCounts [len(overheadBounds) + 1]uint64
	sum          ir.Duration
}

// overheadHistograms is indexed by hop count minus 1.
type overheadHistograms [ir.MaxHops]overheadHistogram

// Overhead records how much later than their paths' floors messages execute. It belongs to the
// replica's actor and is not replicated. The zero value is ready.
type Overhead struct{ histograms overheadHistograms }

// ObserveHistory records the executions of one block.
func (o *Overhead) ObserveHistory(current *registry.Registry, history *ir.History) {
	// A floor includes the destination's finality delay, which follows the deciding block's time.
	finalAt := history.Checkpoint.Time.Add(current.GetLedger(history.Checkpoint.Ledger).FinalityDelay)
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
		o.histograms[len(hops)-1].observe(max(finalAt.Sub(hops[0].Checkpoint.Time)-floor, 0))
	}
}

func (h *overheadHistogram) observe(overhead ir.Duration) {
	bucket := 0
	for bucket < len(overheadBounds) && overhead > overheadBounds[bucket] {
		bucket++
	}
	h.bucketCounts[bucket]++
	h.sum += overhead
}

func (h *overheadHistograms) emit(output emitter) {
	for index, histogram := range h {
		buckets, count := map[float64]uint64{}, uint64(0)
		for bucket, bucketCount := range histogram.bucketCounts {
			count += bucketCount
			if bucket < len(overheadBounds) {
				buckets[float64(overheadBounds[bucket])/float64(ir.Second)] = count
			}
		}
		output.withLabels(prometheus.Labels{"hops": strconv.Itoa(index + 1)}).emitSeries("overhead_seconds",
			"Time from an attempt's first checkpoint to its final execution, minus the path's finality delays and windows.",
			func(description *prometheus.Desc) (prometheus.Metric, error) {
				return prometheus.NewConstHistogram(description, count, float64(histogram.sum)/float64(ir.Second), buckets)
			})
	}
}
