package explorer

import (
	"net/http"
	"time"

	"github.com/fallowmere/hopgate/client"
)

// ledgerDetails is what a ledger's page shows besides its part of the networkView.
type ledgerDetails struct {
	Replicas   result[[]replicaView]    `json:"replicas"`
	Streams    result[[]streamView]     `json:"streams"`
	Unsettled  result[[]*client.Status] `json:"unsettled"`
	Executions result[executionLog]     `json:"executions"`
}

type streamView struct {
	Destination  string    `json:"destination"`
	Application  string    `json:"application"`
	Unsettled    uint64    `json:"unsettled"`
	OldestTime   time.Time `json:"oldest_time,omitzero"`
	IsOverdue    bool      `json:"overdue,omitempty"`
	UnknownCount uint64    `json:"unknown_count,omitempty"`
	HasConflict  bool      `json:"conflict,omitempty"`
	NoPath       string    `json:"no_path,omitempty"`
}

func (s *server) getLedger(r *http.Request) (any, error) {
	name := r.URL.Query().Get("name")
	if _, err := s.network.Registry().ResolveLedger(name); err != nil {
		return nil, err
	}
	caches := s.getCaches(name)
	refreshAll(s.lifetime, &caches.overview, &caches.replicas, &caches.unsettled, &caches.executions)
	polled := caches.overview.getResult()
	streams := result[[]streamView]{Error: polled.Error, IsLoading: polled.IsLoading}
	for _, stream := range polled.Value.getLatest().GetStreams() {
		streams.Value = append(streams.Value, streamView{
			Destination:  stream.Destination,
			Application:  stream.Application,
			Unsettled:    stream.Unsettled,
			OldestTime:   convertTime(stream.OldestTime),
			IsOverdue:    client.IsStreamOverdue(stream),
			UnknownCount: stream.NeedsResolution,
			HasConflict:  stream.ConflictSequence > 0,
			NoPath:       stream.NoPath,
		})
	}
	return ledgerDetails{
		Replicas:   caches.replicas.getResult(),
		Streams:    streams,
		Unsettled:  caches.unsettled.getResult(),
		Executions: caches.executions.getResult(),
	}, nil
}
