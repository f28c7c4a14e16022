package explorer

import (
	"context"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
)

const (
	// rateWindow is the time over which rates are averaged.
	rateWindow = 6 * time.Second
	// maxListedMessages bounds a ledger's lists of unsettled and of decided messages.
	maxListedMessages = 20
	// replicaTimeout is how long a replica may take to report its status.
	replicaTimeout = 2 * time.Second
)

// ledgerReader has the fetch functions of one ledger's caches.
type ledgerReader struct {
	network *client.Client
	name    string
}

type sample struct {
	overview *client.Overview
	time     time.Time
}

// samples are a ledger's overviews within rateWindow, oldest first.
type samples []sample

// getLatest returns nil if there is no sample.
func (s samples) getLatest() *client.Overview {
	if len(s) == 0 {
		return nil
	}
	return s[len(s)-1].overview
}

// getRate returns a counter's increase per second, or nil with fewer than two samples.
func (s samples) getRate(getCounter func(*client.Overview) uint64) *float64 {
	if len(s) < 2 {
		return nil
	}
	first, last := s[0], s[len(s)-1]
	increase := float64(getCounter(last.overview)) - float64(getCounter(first.overview))
	return new(max(increase, 0) / last.time.Sub(first.time).Seconds())
}

func (r ledgerReader) fetchOverview(ctx context.Context, previous samples) (samples, error) {
	overview, err := r.network.GetOverview(ctx, r.name)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	if current := r.network.Registry(); overview.Revision > current.Revision() {
		r.network.RefreshRegistry(ctx, current.GetLedgerByName(r.name).ID)
	}
	recent := slices.DeleteFunc(slices.Clone(previous), func(old sample) bool { return now.Sub(old.time) > rateWindow })
	return append(recent, sample{overview: overview, time: now}), nil
}

const roleUnreachable = "unreachable"

type replicaView struct {
	Name       string `json:"name"`
	Host       string `json:"host"`
	Role       string `json:"role"`
	Height     uint64 `json:"height"`
	ApplyLagMs int64  `json:"apply_lag_ms"`
}

func (r ledgerReader) fetchReplicas(ctx context.Context, _ []replicaView) (views []replicaView, err error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	statuses, err := r.network.ListReplicas(ctx, r.name)
	for _, status := range statuses {
		role := "follower"
		switch {
		case status.Err != nil:
			role = roleUnreachable
		case status.Recovering:
			role = "recovering"
		case status.IsLeader:
			role = "leader"
		}
		views = append(views, replicaView{
			Name:       status.Name,
			Host:       r.network.Registry().GetProcess(status.Name).Host,
			Role:       role,
			Height:     status.Height,
			ApplyLagMs: status.ApplyLag.Milliseconds(),
		})
	}
	return views, err
}

func (r ledgerReader) fetchUnsettled(ctx context.Context, _ []*client.Status) ([]*client.Status, error) {
	statuses, _, err := r.network.ReadUnsettledPage(ctx, client.MessageFilter{Source: r.name}, nil, maxListedMessages)
	return statuses, err
}

func keepLast[T any](items []T, count int) []T { return items[max(len(items)-count, 0):] }
