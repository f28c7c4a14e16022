package explorer

import (
	"encoding/json"
	"net/http"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// snapshotLifetime is how long all viewers get the same encoded networkView.
	snapshotLifetime = 500 * time.Millisecond
	// replicaProbeInterval is how often the networkView causes a request to every replica.
	replicaProbeInterval = 5 * time.Second
)

// overviews are by ledger name.
type overviews = map[string]result[samples]

type networkView struct {
	Revision uint64       `json:"revision"`
	Ledgers  []ledgerView `json:"ledgers"`
	// Links has both directions of each link.
	Links []linkView `json:"links"`
}

type ledgerView struct {
	Name       string      `json:"name"`
	FinalityMs ir.Duration `json:"finality_ms"`
	IsPaused   bool        `json:"paused,omitempty"`
	IsLoading  bool        `json:"loading,omitempty"`
	Error      string      `json:"error,omitempty"`
	Height     uint64      `json:"height"`

	SavedRate     *float64 `json:"saved_rate"`
	ForwardedRate *float64 `json:"forwarded_rate"`
	ExecutedRate  *float64 `json:"executed_rate"`

	Executed        uint64 `json:"executed"`
	Failed          uint64 `json:"failed"`
	Unsettled       uint64 `json:"unsettled"`
	BacklogBytes    uint64 `json:"backlog_bytes"`
	ReplicasDown    int    `json:"replicas_down"`
	OverdueStreams  int    `json:"overdue_streams"`
	StalledChannels int    `json:"stalled_channels"`
}

// linkView is one direction of a link.
type linkView struct {
	client.Link
	WindowMs ir.Duration `json:"window_ms,omitempty"`
	// Rate counts packets, acknowledgements included.
	Rate *float64 `json:"rate"`
	// Batches and Bytes are the outbox, whose oldest batch is of OldestTime.
	Batches    uint64    `json:"batches"`
	Bytes      uint64    `json:"bytes"`
	OldestTime time.Time `json:"oldest_time,omitzero"`
	Problem    string    `json:"problem,omitempty"`
}

func (s *server) loadOverviews() overviews {
	return loadAll(s, func(caches *ledgerCaches) *cache[samples] { return &caches.overview })
}

func (s *server) getNetwork(*http.Request) (any, error) {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if time.Since(s.snapshotAt) > snapshotLifetime {
		all := s.loadOverviews()
		s.probeReplicas()
		encoded, err := json.Marshal(s.describeNetwork(all))
		if err != nil {
			return nil, err
		}
		s.snapshot, s.snapshotAt = encoded, time.Now()
	}
	return s.snapshot, nil
}

// probeReplicas starts the probes that are due, and does not wait for them. It requires snapshotMutex.
func (s *server) probeReplicas() {
	if time.Since(s.probedAt) >= replicaProbeInterval {
		s.probedAt = time.Now()
		for _, ledger := range s.network.Registry().Records().Ledgers {
			s.getCaches(ledger.Name).replicas.refresh(s.lifetime)
		}
	}
}

func (s *server) describeNetwork(all overviews) networkView {
	current := s.network.Registry()
	view := networkView{Revision: current.Revision(), Links: []linkView{}}
	for _, ledger := range current.Records().Ledgers {
		view.Ledgers = append(view.Ledgers, describeLedger(&ledger, all[ledger.Name], s.getCaches(ledger.Name).replicas.getResult().Value))
		for _, profile := range current.GetOutbound(ledger.ID) {
			if !profile.Link.Removed {
				view.Links = append(view.Links, describeLink(profile, all))
			}
		}
	}
	return view
}

func describeLedger(ledger *registry.Ledger, polled result[samples], replicas []replicaView) ledgerView {
	history, overview := polled.Value, polled.Value.getLatest()
	view := ledgerView{
		Name:            ledger.Name,
		FinalityMs:      ledger.FinalityDelay,
		IsPaused:        ledger.Paused,
		IsLoading:       overview == nil && polled.Error == "",
		Error:           polled.Error,
		Height:          overview.GetHeight(),
		Executed:        overview.GetTotals().GetExecuted(),
		Failed:          overview.GetTotals().GetFailed(),
		BacklogBytes:    overview.GetBacklogBytes(),
		StalledChannels: len(overview.GetStalledChannels()),
		SavedRate:       history.getRate(func(o *client.Overview) uint64 { return o.GetTotals().GetSaved() }),
		ForwardedRate:   history.getRate(func(o *client.Overview) uint64 { return o.GetTotals().GetForwarded() }),
		ExecutedRate:    history.getRate(func(o *client.Overview) uint64 { return o.GetTotals().GetExecuted() }),
	}
	for _, replica := range replicas {
		if replica.Role == roleUnreachable {
			view.ReplicasDown++
		}
	}
	for _, stream := range overview.GetStreams() {
		view.Unsettled += stream.Unsettled
		if client.IsStreamStuck(stream) {
			view.OverdueStreams++
		}
	}
	return view
}

func describeLink(profile *registry.Profile, all overviews) linkView {
	sender := all[profile.From.Name].Value
	outbound := client.FindOutboundLink(sender.getLatest(), profile.ID)
	inbound := client.FindInboundLink(all[profile.To.Name].Value.getLatest(), profile.ID)
	view := linkView{
		Link:     client.Link{From: profile.From.Name, To: profile.To.Name, Protocol: profile.Link.Protocol},
		WindowMs: profile.Link.ChallengeWindow, Batches: outbound.GetNext() - outbound.GetFirst(), Bytes: outbound.GetBytes(),
		OldestTime: convertTime(outbound.GetOldestTime()),
		Rate:       sender.getRate(func(o *client.Overview) uint64 { return client.FindOutboundLink(o, profile.ID).GetPackets() }),
	}
	switch {
	case profile.Link.Paused:
		view.Problem = "paused"
	case inbound.GetBlocked() != "":
		view.Problem = inbound.Blocked
	case outbound.GetStalled():
		view.Problem = "stalled"
	}
	return view
}

// convertTime returns the zero time for nil.
func convertTime(timestamp *timestamppb.Timestamp) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return timestamp.AsTime()
}
