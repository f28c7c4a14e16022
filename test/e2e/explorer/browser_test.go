//go:build long

package explorer_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// TestBrowser runs internal/explorer/web/test/browser.mjs against the demo preset.
func TestBrowser(t *testing.T) {
	if os.Getenv("HOPGATE_BROWSER_TEST") == "" {
		t.Skip("set HOPGATE_BROWSER_TEST=1; the test needs Node.js, chromium on PATH, and `npm ci` in internal/explorer/web")
	}
	network := testnet.Start(t, testnet.Options{InitFlags: []string{"--challenge-window", "10s"}})
	browser := exec.CommandContext(t.Context(), "node", "--test-reporter=spec", "../../../internal/explorer/web/test/browser.mjs")
	browser.Env = append(os.Environ(), "HOPGATE_BINARY="+network.Executable, "HOPGATE_DIR="+string(network.Directory))
	output, err := browser.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatalf("web/test/browser.mjs: %v", err)
	}
}
