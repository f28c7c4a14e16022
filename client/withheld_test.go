package client

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func TestWithheldMessageIsAtItsSource(t *testing.T) {
	for traced, expected := range map[Blocker]Blocker{BlockedByFinality: BlockedByRetry, BlockedByUnreachable: BlockedByUnreachable} {
		status := &Status{At: "hub", BlockedBy: traced, Reason: "the trace", Hops: []Hop{{Link: Link{From: "alpha"}, Passed: true}, {}}}
		status.explainOverdue(&hopgatev1.SourceStatus{Withheld: true, OverdueAt: timestamppb.New(time.Unix(1, 0))}, time.Unix(2, 0))
		if status.At != "alpha" || status.Hops[0].Passed || status.BlockedBy != expected || !status.Late ||
			!strings.HasPrefix(status.Reason, "the source holds it back") || strings.Contains(status.Reason, "the trace") != (traced == expected) {
			t.Errorf("a trace that is blocked by %s gives %+v, expected a late message at alpha that is blocked by %s", traced, status, expected)
		}
	}
}
