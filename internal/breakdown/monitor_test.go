package breakdown

import (
	"maps"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
)

// newPage returns a page of a replica that has applied executionCount messages with 30 ms of overhead.
func newPage(leaderName string, executionCount int, spans ...stage.Span) stage.Page {
	page := stage.Page{LeaderName: leaderName, Spans: spans}
	for range executionCount {
		page.Overhead.Observe(30 * time.Millisecond)
	}
	return page
}

func TestMonitorCountsOnlyPagesThatContinueTheLeaders(t *testing.T) {
	const absent = -1
	monitor, now := NewMonitor(nil), time.UnixMilli(int64(testStart))
	for _, step := range []struct {
		name, replicaName, leaderName string
		delay                         time.Duration
		executionCount, expectedCount int
	}{
		{"the first page", "r1", "r1", PollInterval, 100, absent},
		{"the next page", "r1", "r1", PollInterval, 107, 7},
		{"no execution", "r1", "r1", PollInterval, 107, 0},
		{"the last page of a leader", "r1", "r2", PollInterval, 110, 3},
		{"a follower", "r1", "", PollInterval, 120, absent},
		{"a new leader", "r2", "r2", PollInterval, 130, absent},
		{"another leader", "r3", "r3", PollInterval, 140, absent},
		{"a restarted process", "r3", "r3", PollInterval, 5, absent},
		{"a pause of the polls", "r3", "r3", time.Hour, 50, absent},
		{"the page after the pause", "r3", "r3", PollInterval, 52, 2},
	} {
		now = now.Add(step.delay)
		monitor.addPage(1, step.replicaName, newPage(step.leaderName, step.executionCount), now)
		count := absent
		if ledger, isFound := monitor.closeInterval(getTestRegistry(), now).Ledgers[1]; isFound {
			count = int(ledger.Overhead.GetCount())
		}
		if count != step.expectedCount {
			t.Errorf("%s: the interval has %d executions, expected %d", step.name, count, step.expectedCount)
		}
	}
	monitor.addPage(1, "r3", newPage("r3", 60), now.Add(time.Second))
	monitor.discardOutdated(now.Add(time.Hour))
	if interval := monitor.closeInterval(getTestRegistry(), now.Add(time.Hour)); len(interval.Ledgers) > 0 {
		t.Errorf("the interval has a late answer from an hour before: %+v", interval.Ledgers)
	}
}

func TestMonitorDividesBatchesByStage(t *testing.T) {
	const optimisticLink, sender, receiver = 4, 2, 3
	current, monitor, now := getTestRegistry(), NewMonitor(nil), time.UnixMilli(int64(testStart))
	addSpans := func(ledger ir.LedgerID, spans ...stage.Span) {
		monitor.addPage(ledger, "r1", newPage("r1", 0, spans...), now)
	}
	// The receiver's block is 100 ms after the end of the window.
	newDelivery := func(sentAt ir.Time) stage.Span {
		origin := stage.NewOrigin(current.GetProfile(optimisticLink), sentAt)
		return stage.Span{Stage: stage.BlockWait, BlockTime: origin.EarliestAt + 100, Duration: 10 * time.Millisecond, Origin: origin}
	}
	expectMeans := func(name string, delays Delays, expected map[string]float64) {
		t.Helper()
		if means := delays.GetMeans(); !maps.Equal(means, expected) {
			t.Errorf("%s: got %v, expected %v", name, means, expected)
		}
	}
	addSpans(sender)
	addSpans(receiver)
	addSpans(receiver, newDelivery(testStart), newDelivery(testStart+1))
	first := monitor.closeInterval(current, now)
	expectMeans("the receiver", first.Ledgers[receiver].Delays, map[string]float64{"block_wait": 10})
	expectMeans("the link before the sender's page", first.Links[optimisticLink], nil)

	addSpans(sender, // It lacks the block of the second batch.
		stage.Span{Stage: stage.Commit, BlockTime: testStart, Duration: 8 * time.Millisecond},
		stage.Span{Stage: stage.Apply, BlockTime: testStart, Duration: 2 * time.Millisecond},
		stage.Span{Stage: stage.Signing, BlockTime: testStart, Duration: 20 * time.Millisecond},
		stage.Span{Stage: stage.Apply, BlockTime: testStart + 70, Duration: 4 * time.Millisecond})
	second := monitor.closeInterval(current, now)
	expectMeans("the sender", second.Ledgers[sender].Delays, map[string]float64{"commit": 4, "prepare": 0, "apply": 3, "signing": 20})
	expectMeans("the link", second.Links[optimisticLink], map[string]float64{
		"commit": 4, "prepare": 0, "apply": 1, "signing": 10, "relay": 30, "unknown": 45, "block_wait": 10,
	})

	monitor.closeInterval(current, now.Add((testFinality + testWindow + maxBatchDelay + 1).Std()))
	if count := len(monitor.spans[sender].blocks); count != 1 {
		t.Errorf("the monitor retains %d of the sender's blocks, expected only the newer one", count)
	}
}

// BenchmarkLeaderPage is a leader's work for one poll of a hub at the peak.
func BenchmarkLeaderPage(b *testing.B) {
	var recorder stage.Recorder
	for index := range ir.Time(stage.MaxSpanCount / 5) {
		recorder.RecordSigning(testStart+index, 20*time.Millisecond)
	}
	for b.Loop() {
		var page stage.Page
		page.Spans, page.NextCursor = recorder.ListSpans(0)
		b.ReportMetric(float64(len(page.Encode())), "page-bytes")
	}
}
