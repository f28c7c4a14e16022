package explorer

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestOnlyAListOfChannelsReadsAllClosedOnes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const channelCount = health.RoutineClosedChannels + 500
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	var lines strings.Builder
	for index := range channelCount {
		fmt.Fprintf(&lines, `{"source":"alpha","destination":"beta","payload":"x","channel":"c%d","ordered":true,"timeout_ms":3000}`+"\n", index)
	}
	network.MustRun("chaos", "halt", "alpha", "beta")
	network.MustRun("send", "--batch", testnet.WriteFile(t, "batch.jsonl", lines.String()))
	testnet.WaitUntil(t, "health --json lists every channel", func() bool {
		return strings.Count(network.Run("health", "--json").Stdout, `"cause":"channel_closed"`) == channelCount
	})
	testnet.WaitUntil(t, "health counts only the first channels", func() bool {
		result := network.Run("health")
		return strings.Contains(result.Stderr, "closed channels: over 10000;") && strings.Contains(result.Stdout, "`hopgate health --all`")
	})
	handler := openHandler(t, network)
	for path, expectedCount := range map[string]int{"problems": health.RoutineClosedChannels + 1, "problems?kind=channel": channelCount} {
		testnet.WaitUntil(t, fmt.Sprint(path, " counts ", expectedCount, " rows of channels"), func() bool {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest("GET", "http://localhost/api/"+path, nil))
			return strings.Contains(response.Body.String(), fmt.Sprint(`"channel":`, expectedCount))
		})
	}
}

func TestListOfChannelsWarnsOfOmissionsUnderAnyFilter(t *testing.T) {
	omission := health.Finding{Kind: health.KindChannel, Name: "alpha", Condition: health.OK, Problem: health.Problem{
		Cause: health.CauseListIncomplete, Reason: "alpha has more", Remedy: "list them all",
	}}
	problems, future := []health.Finding{omission}, time.Now().Add(time.Hour)
	s := &server{lifetime: t.Context(), snapshot: &snapshot{problems: problems, createdAt: future}}
	s.allProblems.value, s.allProblems.startedAt, s.allProblems.updatedAt = problems, future, future
	response, err := s.listProblems(httptest.NewRequest("GET", "http://localhost/api/problems?kind=channel&q=absent", nil))
	list, _ := response.(listView[health.Finding])
	if err != nil || list.Total != 0 || !slices.Equal(list.Warnings, []string{"alpha has more; list them all"}) {
		t.Errorf("got %+v and error %v, expected no row and a warning of the omission", list, err)
	}
}
