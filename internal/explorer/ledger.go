package explorer

import (
	"cmp"
	"net/http"
	"slices"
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
	Destination string    `json:"destination"`
	Application string    `json:"application"`
	Unsettled   uint64    `json:"unsettled"`
	OldestTime  time.Time `json:"oldest_time"`
	IsOverdue   bool      `json:"overdue,omitempty"`
	NoPath      string    `json:"no_path,omitempty"`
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
			Destination: stream.Destination,
			Application: stream.Application,
			Unsettled:   stream.Unsettled,
			OldestTime:  convertTime(stream.OldestTime),
			IsOverdue:   client.IsStreamStuck(stream),
			NoPath:      stream.NoPath,
		})
	}
	return ledgerDetails{
		Replicas:   caches.replicas.getResult(),
		Streams:    streams,
		Unsettled:  caches.unsettled.getResult(),
		Executions: caches.executions.getResult(),
	}, nil
}

// listView is up to maxListedRows rows from all ledgers.
type listView[T any] struct {
	Rows []T `json:"rows"`
	// IsTruncated is set if there may be further rows.
	IsTruncated bool `json:"truncated"`
	// Missing lists the ledgers that have not answered.
	Missing []string `json:"missing"`
}

// buildList sorts the rows of all ledgers with compare. A non-empty filter selects one ledger.
func buildList[V, T any](results map[string]result[V], filter string, getRows func(ledgerName string, value V) []T, compare func(a, b T) int) listView[T] {
	list := listView[T]{Rows: []T{}, Missing: []string{}}
	for name, polled := range results {
		switch {
		case filter != "" && name != filter:
		case polled.IsLoading || polled.Error != "":
			list.Missing = append(list.Missing, name)
		default:
			list.Rows = append(list.Rows, getRows(name, polled.Value)...)
		}
	}
	slices.Sort(list.Missing)
	slices.SortStableFunc(list.Rows, compare)
	list.Rows, list.IsTruncated = list.Rows[:min(len(list.Rows), maxListedRows)], len(list.Rows) >= maxListedRows
	return list
}

// parseFilter returns the optional ledger parameter.
func (s *server) parseFilter(r *http.Request) (name string, err error) {
	name = r.URL.Query().Get("ledger")
	if name != "" {
		_, err = s.network.Registry().ResolveLedger(name)
	}
	return name, err
}

type refusalView struct {
	client.Refusal
	Ledger string `json:"ledger"`
}

func (s *server) listRefusals(r *http.Request) (any, error) {
	filter, err := s.parseFilter(r)
	if err != nil {
		return nil, err
	}
	results := loadAll(s, func(caches *ledgerCaches) *cache[[]client.Refusal] { return &caches.refusals })
	return buildList(results, filter, func(ledgerName string, refusals []client.Refusal) (rows []refusalView) {
		for _, refusal := range refusals {
			rows = append(rows, refusalView{Refusal: refusal, Ledger: ledgerName})
		}
		return rows
	}, func(a, b refusalView) int {
		return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(b.Index, a.Index))
	}), nil
}

type channelView struct {
	Source      string    `json:"source"`
	Destination string    `json:"destination"`
	Application string    `json:"application"`
	Sender      string    `json:"sender"`
	Channel     string    `json:"channel"`
	WaitsFor    uint64    `json:"waits_for"`
	Waiting     uint64    `json:"waiting"`
	Since       time.Time `json:"since"`
}

func (s *server) listChannels(r *http.Request) (any, error) {
	filter, err := s.parseFilter(r)
	if err != nil {
		return nil, err
	}
	return buildList(s.loadOverviews(), filter, func(ledgerName string, history samples) (rows []channelView) {
		for _, c := range history.getLatest().GetStalledChannels() {
			rows = append(rows, channelView{
				Source:      c.Source,
				Destination: ledgerName,
				Application: c.Application,
				Sender:      c.Sender,
				Channel:     c.Channel,
				WaitsFor:    c.WaitsFor,
				Waiting:     c.Waiting,
				Since:       convertTime(c.Since),
			})
		}
		return rows
	}, func(a, b channelView) int {
		return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Destination, b.Destination))
	}), nil
}
