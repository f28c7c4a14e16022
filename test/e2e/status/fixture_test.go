//go:build long

package status_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/explorer"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// triangleTopology has the links 2 (a, b), 4 (b, c) and 6 (a, c).
const triangleTopology = `
ledgers:
- {name: a, replicas: 4, finality_delay_ms: 50}
- {name: b, replicas: 4, finality_delay_ms: 50}
- {name: c, replicas: 4, finality_delay_ms: 50}
links:
- {between: [a, b], protocol: light_client}
- {between: [b, c], protocol: light_client}
- {between: [a, c], protocol: light_client}`

// fixture is a running network and its explorer.
type fixture struct {
	*testnet.Network
	t               *testing.T
	sdk             *client.Client
	explorer        http.Handler
	backupDirectory string
}

func startFixture(t *testing.T, topology string) *fixture {
	t.Helper()
	f := &fixture{Network: testnet.Start(t, testnet.Options{Topology: topology}), t: t, backupDirectory: t.TempDir()}
	sdk, err := client.Open(string(f.Directory), client.Options{})
	f.RequireNoError(err)
	t.Cleanup(sdk.Close)
	observer, err := health.NewObserver(f.Directory, sdk)
	f.RequireNoError(err)
	f.sdk, f.explorer = sdk, explorer.NewHandler(t.Context(), observer, nil)
	return f
}

func (f *fixture) runCommand(line string) string {
	f.t.Helper()
	return strings.TrimSpace(f.MustRun(strings.Fields(line)...))
}

func (f *fixture) expectOutput(line string, expectedExitCode int, expectedText string) {
	f.t.Helper()
	result := f.Run(strings.Fields(line)...)
	if result.ExitCode != expectedExitCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		f.t.Errorf("%s: the result is %+v, expected exit code %d and %q", line, result, expectedExitCode, expectedText)
	}
}

func (f *fixture) waitForOutput(line, expectedText string) {
	f.t.Helper()
	testnet.WaitUntil(f.t, line+" prints "+expectedText, func() bool {
		return strings.Contains(f.Run(strings.Fields(line)...).Stdout, expectedText)
	})
}

// copyReplicas stops ledger, and replaces its replicas' directories under target by those under source.
func (f *fixture) copyReplicas(ledger, source, target string) {
	f.t.Helper()
	f.MustRun("down", ledger)
	for number := 1; number <= 4; number++ {
		name := fmt.Sprintf("%s-r%d", ledger, number)
		f.RequireNoError(os.RemoveAll(filepath.Join(target, name)))
		f.RequireNoError(os.CopyFS(filepath.Join(target, name), os.DirFS(filepath.Join(source, name))))
	}
}

func (f *fixture) backUpLedger(ledger string) {
	f.copyReplicas(ledger, filepath.Join(string(f.Directory), "data"), f.backupDirectory)
	f.MustRun("up", ledger)
}

func (f *fixture) restoreLedger(ledger string) {
	f.copyReplicas(ledger, f.backupDirectory, filepath.Join(string(f.Directory), "data"))
	f.MustRun("ledger", "restore", ledger)
	f.MustRun("up", ledger)
}

// readExplorer returns the body of the explorer's response for path.
func (f *fixture) readExplorer(path string) string {
	response := httptest.NewRecorder()
	f.explorer.ServeHTTP(response, httptest.NewRequestWithContext(f.t.Context(), "GET", "http://localhost"+path, nil))
	return response.Body.String()
}

// messageView is the explorer's description of a message.
type messageView struct {
	client.Status
	Hops []struct {
		client.Hop
		WindowMs int `json:"window_ms"`
	} `json:"hops"`
}

func (f *fixture) readMessage(id string) (view messageView) {
	f.t.Helper()
	body := f.readExplorer("/api/message?id=" + id)
	if json.Unmarshal([]byte(body), &view) != nil || view.ID != id {
		f.t.Fatalf("the explorer's response is %s, expected the status of %s", body, id)
	}
	return view
}
