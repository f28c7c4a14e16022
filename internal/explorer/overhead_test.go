package explorer

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/breakdown"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestOverheadHasTheBoundsOfItsPercentiles(t *testing.T) {
	var histogram stage.Histogram
	if figures := describeOverhead(histogram); figures != nil {
		t.Errorf("an empty histogram gives %+v, expected nil", figures)
	}
	for range 99 {
		histogram.Observe(125 * time.Millisecond)
	}
	for _, expected := range [][2]int64{{100, 150}, {60_000, 0}} {
		histogram.Observe(2 * time.Minute)
		if figures := describeOverhead(histogram); figures.P50Ms != [2]int64{100, 150} || figures.P99Ms != expected {
			t.Errorf("got %+v, expected a p50 of 100 to 150 ms and the p99 %v", figures, expected)
		}
	}
}

func TestOverheadHistoryKeepsOnlyRecentMeasurements(t *testing.T) {
	network := testnet.Init(t, testnet.Options{})
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	current, now := sdk.Registry(), time.Now()
	var history overheadHistory
	// addInterval adds one execution with 250 ms of overhead on each of the ledgers.
	addInterval := func(delay time.Duration, ledgerNames ...string) {
		interval := breakdown.NewInterval()
		for _, name := range ledgerNames {
			var measured breakdown.LedgerInterval
			measured.Overhead.Observe(250 * time.Millisecond)
			interval.Ledgers[current.GetLedgerByName(name).ID] = measured
		}
		now = now.Add(delay)
		history = history.addInterval(current, interval, now)
	}
	for range 200 {
		addInterval(2*time.Second, "alpha", "hub")
	}
	if figures := history.current.Overhead; figures.MessageCount != 10 || figures.MeanMs != 250 || len(history.points) != 151 {
		t.Errorf("got %+v and %d points, expected 10 messages of 250 ms and 151 points", figures, len(history.points))
	}
	for _, expected := range []bool{false, true} {
		addInterval(2*time.Second, "alpha")
		point := history.points[len(history.points)-1]
		if slices.Contains(history.current.Missing, "hub") != expected || !slices.Contains(point.Missing, "hub") {
			t.Errorf("the figures omit %v and the point %v, expected hub in the point, and in the figures: %t",
				history.current.Missing, point.Missing, expected)
		}
	}
	if addInterval(time.Hour); history.current.Overhead != nil || len(history.points) > 0 {
		t.Errorf("an hour later the figures are %+v with %d points, expected none", history.current.Overhead, len(history.points))
	}
}
