package explorer

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/virtualtime"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func TestHandlerWithStoppedNetwork(t *testing.T) {
	handler := openHandler(t, testnet.Init(t, testnet.Options{}), "explorer.example")
	for _, test := range []struct {
		method, url, fetchSite string
		expectedStatus         int
		expectedText           string
	}{
		{"GET", "http://localhost:1/message/alpha/beta/inbox/1", "", http.StatusOK, "/assets/app.js"},
		{"GET", "http://[::1]:1/api/network", "", http.StatusOK, `"name":"rollup"`},
		{"GET", "http://Explorer.Example/api/problems?ledger=hub", "", http.StatusOK,
			`"missing":["alpha","hub","beta","gamma","rollup","bypass"]`},
		{"GET", "http://other.example/api/network", "", http.StatusForbidden, "--allow-host"},
		{"GET", "http://localhost.other.example/", "", http.StatusForbidden, "--allow-host"},
		{"GET", "http://127.0.0.1/api/ledger?name=absent", "", http.StatusNotFound, "unknown_ledger"},
		{"GET", "http://127.0.0.1/api/refusals?ledger=absent", "", http.StatusNotFound, "unknown_ledger"},
		{"GET", "http://127.0.0.1/api/message?id=alpha", "", http.StatusBadRequest, "invalid_argument"},
		{"GET", "http://127.0.0.1/api/message?id=alpha/beta/inbox/1", "", http.StatusServiceUnavailable, "does not answer"},
		{"GET", "http://127.0.0.1/api/messages?via=hub,absent", "", http.StatusNotFound, "unknown_ledger"},
		{"GET", "http://127.0.0.1/api/messages?ledger=hub", "", http.StatusOK, `"missing":["hub"]`},
		{"GET", "http://127.0.0.1/api/messages?cursor=hub/!", "", http.StatusBadRequest, "cursor"},
		{"GET", "http://127.0.0.1/api/refusals?cursor=-1", "", http.StatusBadRequest, "cursor"},
		{"GET", "http://127.0.0.1/api/all?since=yesterday", "", http.StatusBadRequest, "expected a duration before now"},
		{"GET", "http://127.0.0.1/no/such/page", "", http.StatusNotFound, `"./../../assets/app.js"`},
		{"POST", "http://127.0.0.1/api/network", "", http.StatusMethodNotAllowed, ""},
		{"POST", "http://127.0.0.1/api/verify", "same-origin", http.StatusOK, `"error":{"code":"malformed"`},
		{"POST", "http://127.0.0.1/api/verify", "cross-site", http.StatusForbidden, ""},
	} {
		request, response := httptest.NewRequest(test.method, test.url, nil), httptest.NewRecorder()
		request.Header.Set("Sec-Fetch-Site", test.fetchSite)
		handler.ServeHTTP(response, request)
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
			t.Errorf("%s %s: got %d %s, expected %d with %q", test.method, test.url, response.Code, response.Body, test.expectedStatus, test.expectedText)
		}
		if policy := response.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none';") {
			t.Errorf("%s %s: Content-Security-Policy is %q", test.method, test.url, policy)
		}
	}
}

func TestViewersShareOneFetch(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var fetchCount atomic.Int64
		shared := &cache[int64]{fetch: func(context.Context, int64) (int64, error) {
			time.Sleep(responseTimeout / 2)
			return fetchCount.Add(1), nil
		}}
		for expected := int64(1); expected <= 2; expected++ {
			var viewers sync.WaitGroup
			for range 50 {
				viewers.Go(func() { refreshAll(t.Context(), shared) })
			}
			viewers.Wait()
			refreshAll(t.Context(), shared)
			if actual := shared.getResult(); actual != (result[int64]{Value: expected}) {
				t.Fatalf("result is %+v, expected the value %d", actual, expected)
			}
			time.Sleep(time.Hour)
			if actual := shared.getResult(); fetchCount.Load() != expected || !actual.IsLoading {
				t.Fatalf("after an hour without viewers: %d fetches and %+v, expected %d fetches and no value", fetchCount.Load(), actual, expected)
			}
		}
	})
}

// TestSilentLedger runs on a fake clock.
func TestSilentLedger(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		silent := &cache[int]{fetch: func(ctx context.Context, _ int) (int, error) {
			<-ctx.Done()
			return 0, errors.New("silent")
		}}
		for _, expected := range []struct {
			delay  time.Duration
			result result[int]
		}{{responseTimeout, result[int]{IsLoading: true}}, {0, result[int]{Error: "silent"}}} {
			start := time.Now()
			refreshAll(t.Context(), silent)
			if delay, actual := time.Since(start), silent.getResult(); delay != expected.delay || actual != expected.result {
				t.Errorf("got %+v after %v, expected %+v after %v", actual, delay, expected.result, expected.delay)
			}
			time.Sleep(2 * fetchTimeout)
		}
	})
}

func TestRates(t *testing.T) {
	newSample := func(second int64, saved uint64) sample {
		return sample{&client.Overview{Totals: &hopgatev1.Totals{Saved: saved}}, time.Unix(second, 0)}
	}
	getSaved := func(overview *client.Overview) uint64 { return overview.Totals.Saved }
	if rate := (samples{newSample(1, 100)}).getRate(getSaved); rate != nil {
		t.Errorf("the rate of one sample is %v, expected none", *rate)
	}
	if rate := *(samples{newSample(1, 100), newSample(2, 100), newSample(5, 300)}).getRate(getSaved); rate != 50 {
		t.Errorf("the rate is %v, expected 50", rate)
	}
	if rate := *(samples{newSample(1, 100), newSample(2, 90)}).getRate(getSaved); rate != 0 {
		t.Errorf("the rate of a decreasing counter is %v, expected 0", rate)
	}
}

func TestMain(m *testing.M) { testnet.Main(m) }
