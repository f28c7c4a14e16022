package stage

import (
	"reflect"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestOnlyTimeAfterFinalityCounts(t *testing.T) {
	var recorder Recorder
	recorder.RecordApply(7, BlockTimes{FinalAt: 100, CommittedAt: 20, PreparedAt: 130, AppliedAt: 135})
	expected := []Span{{Stage: Prepare, BlockTime: 7, Duration: 30}, {Stage: Apply, BlockTime: 7, Duration: 5}}
	if spans, _ := recorder.ListSpans(0); !reflect.DeepEqual(spans, expected) {
		t.Errorf("got %v, expected %v", spans, expected)
	}
	if commit := recorder.Histograms[Commit]; commit.BucketCounts[0] != 1 || commit.SumSeconds != 0 {
		t.Errorf("the histogram of Commit is %v, expected one value of 0", commit)
	}
}

func TestListSpansReturnsTheRetainedOnes(t *testing.T) {
	const spanCount = MaxSpanCount + 10
	var recorder Recorder
	for blockTime := range ir.Time(spanCount) {
		recorder.RecordSigning(blockTime, 0)
	}
	for cursor, first := range map[uint64]ir.Time{0: 10, 11: 11, spanCount - 1: spanCount - 1, spanCount + 1: 10} {
		spans, next := recorder.ListSpans(cursor)
		if next != spanCount || len(spans) != int(spanCount-first) || spans[0].BlockTime != first {
			t.Errorf("cursor %d: got %d spans and the next cursor %d, expected those from %d",
				cursor, len(spans), next, first)
		}
	}
}

func TestPageRoundTrip(t *testing.T) {
	page := Page{LeaderName: "a-r1", NextCursor: 9, Spans: []Span{
		{Stage: BlockWait, BlockTime: 5000, Duration: 3 * time.Millisecond, Origin: Origin{Link: 2, EarliestAt: 4990}},
		{Stage: BlockWait, BlockTime: 5000},
	}}
	page.Overhead.Observe(130 * time.Millisecond)
	encoded := page.Encode()
	if decoded, err := DecodePage(encoded); err != nil || !reflect.DeepEqual(decoded, page) {
		t.Errorf("got %v and the error %v, expected %v", decoded, err, page)
	}
	for length := range encoded {
		if _, err := DecodePage(encoded[:length]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
}
