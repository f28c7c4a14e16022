package explorer

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/breakdown"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// overheadRefreshInterval makes every second request of a page poll the leaders.
	overheadRefreshInterval = breakdown.PollInterval - 200*time.Millisecond
	// overheadWindow bounds the age of an interval's end in the current figures, which therefore cover about 10 s.
	overheadWindow = 9 * time.Second
	// plotWindow is the age of the oldest point of the plots.
	plotWindow = 5 * time.Minute
)

// loadCauses are the causes of findings that mean a lack of capacity.
var loadCauses = []health.Cause{
	health.CauseCongested, health.CauseSaturated, health.CauseOverloaded, health.CauseApplyLag, health.CauseRelayLate,
}

// overheadFigures describes the overhead of at least one executed message.
type overheadFigures struct {
	MessageCount uint64  `json:"messages"`
	MeanMs       float64 `json:"mean_ms"`
	// P50Ms and P99Ms are the bounds of a histogram's bucket. The upper one is 0 if there is none.
	P50Ms [2]int64 `json:"p50_ms"`
	P99Ms [2]int64 `json:"p99_ms"`
}

// describeOverhead returns nil for an empty histogram.
func describeOverhead(histogram stage.Histogram) *overheadFigures {
	count := histogram.GetCount()
	if count == 0 {
		return nil
	}
	findBounds := func(percent uint64) [2]int64 {
		lower, upper := histogram.FindPercentile(percent)
		return [2]int64{lower.Milliseconds(), upper.Milliseconds()}
	}
	return &overheadFigures{
		MessageCount: count, MeanMs: 1000 * histogram.SumSeconds / float64(count),
		P50Ms: findBounds(50), P99Ms: findBounds(99),
	}
}

// delayView is a breakdown.Delays.
type delayView struct {
	// StagesMs has the means of the measured stages, and TotalMs their sum.
	StagesMs map[string]float64 `json:"stages_ms"`
	TotalMs  float64            `json:"total_ms"`
	MaxMs    int64              `json:"max_ms"`
}

func describeDelays(delays breakdown.Delays) delayView {
	view := delayView{StagesMs: delays.GetMeans(), MaxMs: delays.Max.Milliseconds()}
	for _, mean := range view.StagesMs {
		view.TotalMs += mean
	}
	return view
}

type ledgerDelays struct {
	Name string `json:"name"`
	delayView
	Overhead *overheadFigures `json:"overhead,omitempty"`
}

type linkDelays struct {
	client.Link
	delayView
	BatchCount int `json:"batches"`
}

// overheadSummary describes the whole network in an interval.
type overheadSummary struct {
	Time     time.Time        `json:"time"`
	Overhead *overheadFigures `json:"overhead,omitempty"`
	// Hop describes the batches of all links.
	Hop delayView `json:"hop"`
	// Missing names the ledgers whose latest records the figures omit.
	Missing []string `json:"missing,omitempty"`
	// Ledgers and Links have those with a measurement, the slowest first. A point of the plots has only the slowest.
	Ledgers []ledgerDelays `json:"ledgers,omitempty"`
	Links   []linkDelays   `json:"links,omitempty"`
}

func summarizeInterval(current *registry.Registry, interval breakdown.Interval, now time.Time) overheadSummary {
	summary := overheadSummary{Time: now}
	var overhead stage.Histogram
	var hop breakdown.Delays
	for _, ledger := range current.Records().Ledgers {
		measured := interval.Ledgers[ledger.ID]
		overhead.Add(measured.Overhead)
		if delays := describeDelays(measured.Delays); len(delays.StagesMs) > 0 {
			summary.Ledgers = append(summary.Ledgers, ledgerDelays{ledger.Name, delays, describeOverhead(measured.Overhead)})
		}
		for _, profile := range current.GetOutbound(ledger.ID) {
			if delays, hasBatches := interval.Links[profile.ID]; hasBatches {
				hop.Add(delays)
				link := client.Link{From: profile.From.Name, To: profile.To.Name, Protocol: profile.Link.Protocol}
				summary.Links = append(summary.Links, linkDelays{link, describeDelays(delays), delays.BatchCount})
			}
		}
	}
	summary.Overhead, summary.Hop = describeOverhead(overhead), describeDelays(hop)
	slices.SortStableFunc(summary.Ledgers, func(a, b ledgerDelays) int { return cmp.Compare(b.TotalMs, a.TotalMs) })
	slices.SortStableFunc(summary.Links, func(a, b linkDelays) int { return cmp.Compare(b.TotalMs, a.TotalMs) })
	return summary
}

type timedInterval struct {
	breakdown.Interval
	endedAt time.Time
}

// listMissing returns the names of the ledgers that none of intervals has.
func listMissing(current *registry.Registry, intervals ...timedInterval) (names []string) {
	for _, ledger := range current.Records().Ledgers {
		hasLedger := func(interval timedInterval) bool { _, isFound := interval.Ledgers[ledger.ID]; return isFound }
		if !slices.ContainsFunc(intervals, hasLedger) {
			names = append(names, ledger.Name)
		}
	}
	return names
}

// overheadHistory is never modified.
type overheadHistory struct {
	// intervals are those within overheadWindow, and current is their summary.
	intervals []timedInterval
	current   overheadSummary
	points    []overheadSummary
}

// addInterval returns the history after an interval that ended at now.
func (h overheadHistory) addInterval(current *registry.Registry, interval breakdown.Interval, now time.Time) overheadHistory {
	h.intervals = slices.DeleteFunc(append(slices.Clone(h.intervals), timedInterval{interval, now}),
		func(old timedInterval) bool { return now.Sub(old.endedAt) >= overheadWindow })
	merged := breakdown.NewInterval()
	for _, recent := range h.intervals {
		merged.Add(recent.Interval)
	}
	h.current = summarizeInterval(current, merged, now)
	h.current.Missing = listMissing(current, keepLast(h.intervals, 2)...) // One late answer is no fault.
	h.points = slices.DeleteFunc(slices.Clone(h.points), func(old overheadSummary) bool { return now.Sub(old.Time) > plotWindow })
	if len(interval.Ledgers) > 0 {
		point := summarizeInterval(current, interval, now)
		point.Missing = listMissing(current, keepLast(h.intervals, 1)...)
		point.Ledgers = slices.Clone(point.Ledgers[:min(len(point.Ledgers), 1)])
		point.Links = slices.Clone(point.Links[:min(len(point.Links), 1)])
		h.points = append(h.points, point)
	}
	return h
}

func (s *server) fetchOverhead(_ context.Context, previous overheadHistory) (overheadHistory, error) {
	current := s.network.Registry()
	return previous.addInterval(current, s.monitor.Poll(s.lifetime, current), time.Now()), nil
}

type overheadView struct {
	overheadSummary
	// IsMeasuring is set until there is a second poll to compare with the first.
	IsMeasuring bool              `json:"measuring,omitempty"`
	Points      []overheadSummary `json:"points,omitempty"`
	// Problems has the first findings with one of loadCauses. OtherProblemCount counts the others that need attention.
	Problems          []health.Finding `json:"problems,omitempty"`
	OtherProblemCount int              `json:"other_problem_count"`
	IsDiagnosing      bool             `json:"diagnosing,omitempty"`
}

// getOverhead leaves out the points, the findings, the ledgers and the links if the query has "brief".
func (s *server) getOverhead(r *http.Request) (any, error) {
	refreshAll(s.lifetime, &s.overhead)
	history := s.overhead.getResult().Value
	view := overheadView{overheadSummary: history.current, IsMeasuring: len(history.intervals) < 2}
	if r.URL.Query().Has("brief") {
		view.Ledgers, view.Links = nil, nil
		return view, nil
	}
	current, err := s.loadSnapshot()
	if err != nil {
		return nil, err
	}
	view.Points, view.IsDiagnosing = history.points, current.view.IsDiagnosing
	for _, finding := range current.problems {
		if slices.Contains(loadCauses, finding.Cause) && len(view.Problems) < maxFrontPageProblems {
			view.Problems = append(view.Problems, finding)
		} else if finding.Condition != health.OK {
			view.OtherProblemCount++
		}
	}
	return view, nil
}
