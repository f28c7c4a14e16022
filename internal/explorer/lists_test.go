package explorer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestRepeatsDoNotHideForgeries(t *testing.T) {
	results := map[string]result[refusalLog]{"silent": {Error: "no answer"}}
	for offset, name := range []string{"A", "B"} {
		refusals := make([]client.Refusal, 1000)
		for index := range refusals {
			refusals[index] = client.Refusal{
				Index: uint64(
					index + 1,
				),
				Time: time.Unix(int64(2*index+offset), 0),
				Code: ir.CodeDuplicateBatch,
				Link: &client.Link{},
			}
		}
		refusals[0].Code = ir.CodeInvalidSignature
		results[name] = result[refusalLog]{Value: refusalLog{entries: refusals}}
	}
	forgeries := buildRefusalList(results, listRequest{}, codeForgeries)
	if len(forgeries.Rows) != 2 || forgeries.Total != 2 || forgeries.Next != "" ||
		forgeries.Counts[string(ir.CodeDuplicateBatch)] != 1998 ||
		!slices.Equal(forgeries.Missing, []string{"silent"}) {
		t.Errorf("the list of forgeries is %+v", forgeries)
	}
	expectedTime := int64(1999)
	for cursor := "0"; cursor != ""; {
		offset, _ := strconv.Atoi(cursor)
		page := buildRefusalList(results, listRequest{offset: offset}, "")
		for _, row := range page.Rows {
			if row.Time.Unix() != expectedTime {
				t.Fatalf("a row of the page at %d has the time %d, expected %d", offset, row.Time.Unix(), expectedTime)
			}
			expectedTime--
		}
		cursor = page.Next
	}
	if expectedTime != -1 {
		t.Errorf("the pages lack %d refusals", expectedTime+1)
	}
}

func TestRefusalsAreFoundByCodeAndCountedWithTheirRepeats(t *testing.T) {
	refusal := client.Refusal{Code: ir.CodeInvalidSignature, Link: &client.Link{}, Count: 7}
	results := map[string]result[refusalLog]{"A": {Value: refusalLog{entries: []client.Refusal{refusal, refusal}}}}
	for _, text := range []textFilter{"", "invalid_signature", "invalid signature"} {
		list := buildRefusalList(results, listRequest{textFilter: text}, "")
		if list.Total != 2 || list.Counts[codeForgeries] != 14 || list.Counts[string(refusal.Code)] != 14 {
			t.Errorf("the list for %q is %+v, expected 14 refusals in 2 rows", text, list)
		}
	}
}

func openHandler(t *testing.T, network *testnet.Network, allowedHosts ...string) http.Handler {
	sdk, err := client.Open(string(network.Directory), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sdk.Close)
	observer, err := health.NewObserver(network.Directory, sdk)
	if err != nil {
		t.Fatal(err)
	}
	return NewHandler(t.Context(), observer, allowedHosts)
}

func readPage(t *testing.T, handler http.Handler, path, cursor string) (page listView[struct{ ID string }]) {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest("GET", "http://localhost"+path+"&cursor="+url.QueryEscape(cursor), nil))
	if json.Unmarshal(response.Body.Bytes(), &page) != nil || response.Code != http.StatusOK || len(page.Rows) > pageLength {
		t.Fatalf("%s at cursor %q: got %d with %d rows: %.200s", path, cursor, response.Code, len(page.Rows), response.Body)
	}
	return page
}

// readAllPages returns the IDs in the list at path, which has a query.
func readAllPages(t *testing.T, handler http.Handler, path string) (ids []string) {
	for cursor := ""; ; {
		page := readPage(t, handler, path, cursor)
		if len(page.Missing) > 0 {
			t.Errorf("%s at cursor %q omits the ledgers %v", path, cursor, page.Missing)
		}
		for _, row := range page.Rows {
			ids = append(ids, row.ID)
		}
		if cursor = page.Next; cursor == "" {
			return ids
		}
	}
}

func TestPagesHaveEachMatchOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`})
	network.MustRun("chaos", "halt", "A", "B")
	var batch strings.Builder
	var allIDs, rareIDs []string
	for _, ends := range [][2]string{{"A", "B"}, {"B", "A"}} {
		for sequence := 1; sequence <= 1500; sequence++ {
			id, channel := fmt.Sprintf("%s/%s/inbox/%d", ends[0], ends[1], sequence), "common"
			// The dense run at the end meets a scan that has grown long.
			if allIDs = append(allIDs, id); sequence%400 == 0 || sequence > 1380 {
				rareIDs, channel = append(rareIDs, id), "rare"
			}
			fmt.Fprintf(
				&batch,
				`{"source":%q,"destination":%q,"payload":"","channel":%q}`+"\n",
				ends[0],
				ends[1],
				channel,
			)
		}
	}
	if result := network.RunWithInput(batch.String(), "send", "--batch", "-"); result.ExitCode != 0 {
		t.Fatal(result.Stderr)
	}
	handler := openHandler(t, network)
	// A response omits a ledger whose first overview takes longer than responseTimeout.
	testnet.WaitUntil(t, "the overviews of both ledgers are cached", func() bool {
		return len(readPage(t, handler, "/api/messages?app=lending", "").Missing) == 0
	})
	expectIDs := func(path string, expected []string) {
		t.Helper()
		if actual := readAllPages(t, handler, path); !slices.Equal(actual, expected) {
			t.Errorf("%s has %d IDs, expected %d: %.300s", path, len(actual), len(expected), fmt.Sprint(actual))
		}
	}
	expectIDs("/api/messages?", allIDs)
	expectIDs("/api/messages?to=A", allIDs[1500:])
	expectIDs("/api/messages?channel=rare&via=B,A", rareIDs)
	expectIDs("/api/messages?app=lending", nil)

	network.MustRun("chaos", "heal")
	testnet.WaitUntil(t, "every message is settled", func() bool { return network.MustRun("messages", "--json") == "" })
	decided, expected := readAllPages(t, handler, "/api/decisions?ledger=B&q=RARE"), rareIDs[:len(rareIDs)/2]
	slices.Sort(decided)
	if slices.Sort(expected); !slices.Equal(decided, expected) {
		t.Errorf("the decisions are %v, expected %v", decided, expected)
	}
}

func TestRefusalListSaysThatOlderEntriesArePruned(t *testing.T) {
	for firstIndex, expected := range map[uint64]bool{1: false, 2: true} {
		results := map[string]result[refusalLog]{"a": {Value: refusalLog{entries: []client.Refusal{{Index: firstIndex}}}}}
		if list := buildRefusalList(results, listRequest{}, ""); list.IsPruned != expected {
			t.Errorf("IsPruned is %t for the first index %d, expected %t", list.IsPruned, firstIndex, expected)
		}
	}
}

func TestRefusalListSaysHowManyEntriesTheLogLacks(t *testing.T) {
	entries := []client.Refusal{{Index: 1, Count: 2}}
	for refusalCount, expected := range map[uint64]int{2: 0, 9: 1} {
		overview := &client.Overview{Ledger: "a", Refusals: map[string]uint64{"backlog_full": refusalCount}}
		results := map[string]result[refusalLog]{"a": {Value: newRefusalLog(overview, entries)}}
		warnings := buildRefusalList(results, listRequest{}, "").Warnings
		if len(warnings) != expected || expected > 0 && !strings.Contains(warnings[0], "lacks 7 refusals; a keeps") {
			t.Errorf("the warnings for 2 of %d refusals are %q, expected %d", refusalCount, warnings, expected)
		}
	}
}
