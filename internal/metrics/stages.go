package metrics

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fallowmere/hopgate/internal/stage"
)

// replicaStages are the stages that one replica can measure.
var replicaStages = []stage.Stage{
	stage.BlockWait, stage.Commit, stage.Prepare, stage.Apply, stage.Signing, stage.Relay, stage.Reading,
}

// emitStages omits a follower's empty histograms, because only a leader measures most stages.
func (e emitter) emitStages(histograms *[stage.Count]stage.Histogram, isLeader bool) {
	for _, measured := range replicaStages {
		if isLeader || histograms[measured] != (stage.Histogram{}) {
			e.withLabels(prometheus.Labels{"stage": measured.String()}).emitHistogram("stage_seconds",
				"Time of transactions and blocks in each stage of the overhead.", &histograms[measured])
		}
	}
}

// NewStageHandler returns the handler of stage.Path. It does not authorize requests.
func NewStageHandler(config Config) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		cursor, err := strconv.ParseUint(request.URL.Query().Get("cursor"), 10, 64)
		if err != nil {
			http.Error(response, "parameter cursor is not an unsigned integer", http.StatusBadRequest)
			return
		}
		var page stage.Page
		if err := config.RunEvent(request.Context(), func() {
			page.LeaderName = config.Replica.GetStatus().LeaderName
			page.Spans, page.NextCursor = config.Replica.GetStages().ListSpans(cursor)
			for _, histogram := range config.Overhead.histograms {
				page.Overhead.Add(histogram)
			}
		}); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		response.Header().Set("Content-Type", "application/octet-stream")
		_, _ = response.Write(page.Encode()) // It fails only if the client has left.
	})
}
