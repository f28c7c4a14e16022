package explorer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
)

const (
	// rateWindow is the time over which rates are averaged.
	rateWindow = 6 * time.Second
	// maxListedMessages bounds a ledger's lists of unsettled and of decided messages.
	maxListedMessages = 20
	// A refresh of the executions reads the newest minScannedBlocks event records. While they hold too
	// few decisions, it extends the range backward by scanGrowthFactor, up to maxScannedBlocks.
	minScannedBlocks = 8
	scanGrowthFactor = 5
	maxScannedBlocks = 200
	// maxListedRows bounds the lists of refusals and of stalled channels.
	maxListedRows = 200
	// replicaTimeout is how long a replica may take to report its status.
	replicaTimeout = 2 * time.Second
)

// errComplete ends an iteration early.
var errComplete = errors.New("iteration is complete")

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

func (r ledgerReader) fetchUnsettled(ctx context.Context, _ []*client.Status) (statuses []*client.Status, err error) {
	err = r.network.ListUnsettled(ctx, r.name, false, func(status *client.Status) error {
		statuses = append(statuses, status)
		if len(statuses) == maxListedMessages {
			return errComplete
		}
		return nil
	})
	return statuses, ignoreCompletion(err)
}

func ignoreCompletion(err error) error {
	if errors.Is(err, errComplete) {
		return nil
	}
	return err
}

type execution struct {
	ID           string    `json:"id"`
	Verdict      string    `json:"verdict"`
	Time         time.Time `json:"time"`
	HopCount     uint8     `json:"hop_count"`
	Channel      string    `json:"channel"`
	PayloadBytes uint32    `json:"payload_bytes"`
}

// executionLog is the newest decisions, oldest first, up to the event record at cursor.
type executionLog struct {
	Entries []execution `json:"entries"`
	cursor  uint64
}

func (r ledgerReader) fetchExecutions(ctx context.Context, previous executionLog) (executionLog, error) {
	bounds, err := r.network.GetLogBounds(ctx, r.name, client.LogEvents)
	if err != nil || bounds.Next <= max(bounds.First, previous.cursor+1) {
		return previous, err
	}
	last, minAfter := bounds.Next-1, max(previous.cursor, max(bounds.First, 1)-1)
	var added []execution
	for blockCount, end := uint64(minScannedBlocks), last; ; blockCount *= scanGrowthFactor {
		after := last - min(blockCount, last-minAfter)
		older, err := r.readExecutions(ctx, after, end)
		added, end = append(older, added...), after
		if err != nil || len(added) >= maxListedMessages || after == minAfter || blockCount >= maxScannedBlocks {
			return executionLog{Entries: keepLast(slices.Concat(previous.Entries, added), maxListedMessages), cursor: last}, err
		}
	}
}

// readExecutions returns the newest maxListedMessages decisions of the event records from after + 1 to last.
func (r ledgerReader) readExecutions(ctx context.Context, after, last uint64) (entries []execution, err error) {
	err = r.network.FollowEvents(ctx, r.name, after, func(block *event.Block) error {
		for index := range block.Events {
			if e := &block.Events[index]; e.Kind == event.Decided {
				entry := execution{
					ID:           r.network.FormatMessageID(e.ID),
					Verdict:      e.Verdict.String(),
					Time:         block.Time.Std(),
					HopCount:     e.HopCount,
					Channel:      e.Message.Channel,
					PayloadBytes: e.Message.PayloadSize,
				}
				entries = append(keepLast(entries, maxListedMessages-1), entry)
			}
		}
		if block.Index >= last {
			return errComplete
		}
		return nil
	})
	return entries, ignoreCompletion(err)
}

func (r ledgerReader) fetchRefusals(ctx context.Context, previous []client.Refusal) ([]client.Refusal, error) {
	var after uint64
	if len(previous) > 0 {
		after = previous[len(previous)-1].Index
	}
	added, err := r.network.ListRefusals(ctx, r.name, after)
	return slices.Clone(keepLast(slices.Concat(previous, added), maxListedRows)), err
}

func keepLast[T any](items []T, count int) []T { return items[max(len(items)-count, 0):] }
