//go:build long

package explorer_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

const publicHost = "explorer.example"

func startExplorer(t *testing.T, network *testnet.Network, flags ...string) *url.URL {
	command := network.NewCommand(
		t.Context(),
		append([]string{"explorer", "--json", "--listen", "127.0.0.1:0"}, flags...)...)
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The test's context kills it.
	var banner struct{ URL string }
	if err := json.NewDecoder(stdout).Decode(&banner); err != nil {
		t.Fatal(err)
	}
	address, err := url.Parse(banner.URL)
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// expectResponse sends a request for publicHost to address, which is a proxy's. A body makes it a POST from origin.
func expectResponse(
	t *testing.T,
	address *url.URL,
	origin, body string,
	expectedStatus int,
	expectedText string,
) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address.String(), strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	if request.Host = publicHost; body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Origin", origin)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus || !strings.Contains(string(text), expectedText) {
		t.Errorf("%s %s: got %d %.300s with error %v, expected %d with %q",
			request.Method, address, response.StatusCode, text, err, expectedStatus, expectedText)
	}
	return string(text)
}

func TestBehindReverseProxy(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`})
	network.MustRun("send", "--from", "A", "--to", "B", "--payload", "text", "--wait")
	proof := network.MustRun("proof", "A/B/inbox/1")
	backend := startExplorer(t, network, "--allow-host", publicHost)
	for _, test := range []struct {
		prefix    string
		keepsHost bool
	}{{"", true}, {"", false}, {"/tools/hopgate", true}, {"/tools/hopgate", false}} {
		forward := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
			if request.SetURL(backend); test.keepsHost {
				request.Out.Host = request.In.Host
			}
		}}
		proxy := httptest.NewServer(http.StripPrefix(test.prefix, forward))
		defer proxy.Close()
		root, _ := url.Parse(proxy.URL + test.prefix + "/")
		for path, status := range map[string]int{
			"": http.StatusOK, "ledger/A": http.StatusOK, "message/A/B/inbox/1": http.StatusOK,
			"no/page/": http.StatusNotFound,
		} {
			page, _ := root.Parse(path)
			html := expectResponse(t, page, "", "", status, "assets/app.js")
			for _, match := range regexp.MustCompile(`(?:href|src)="([^"]*)"`).FindAllStringSubmatch(html, -1) {
				target, _ := page.Parse(match[1])
				expectResponse(t, target, "", "", http.StatusOK, "")
			}
		}
		message, _ := root.Parse("api/message?id=A/B/inbox/1")
		expectResponse(t, message, "", "", http.StatusOK, `"status":"executed"`)
		expectResponse(
			t,
			root.JoinPath("api/verify"),
			"http://"+publicHost,
			proof,
			http.StatusOK,
			`"verdict":"executed"`,
		)
		expectResponse(t, root.JoinPath("api/verify"), "http://other.example", proof, http.StatusForbidden, "")
	}
}

func TestAddressOtherThanLoopbackIsRefused(t *testing.T) {
	network := testnet.Init(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 0}, {name: B, replicas: 4, finality_delay_ms: 0}]
links: [{between: [A, B], protocol: light_client}]
`})
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		result := network.Run("explorer", "--listen", address, "--allow-other-users")
		if result.ExitCode != 2 || !strings.Contains(result.Stderr, "expected a loopback address") {
			t.Errorf("--listen %s gave %+v, expected a usage error", address, result)
		}
	}
}
