//go:build long

package explorer_test

import (
	"bytes"
	"cmp"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

const browserScript = "../../../internal/explorer/web/test/browser.mjs"

// TestBrowser runs browserScript against networks of the demo preset.
func TestBrowser(t *testing.T) {
	if os.Getenv("HOPGATE_BROWSER_TEST") == "" {
		t.Skip("set HOPGATE_BROWSER_TEST=1; the test needs Node.js, chromium on PATH, and `npm ci` in internal/explorer/web")
	}
	script, err := os.ReadFile(browserScript)
	if err != nil {
		t.Fatal(err)
	}
	caseNames := []string{""}
	for _, match := range regexp.MustCompile(`\btestOnOwnNetwork\(\s*"([^"]+)"`).FindAllSubmatch(script, -1) {
		caseNames = append(caseNames, string(match[1]))
	}
	for _, caseName := range caseNames {
		t.Run(cmp.Or(caseName, "cases without faults"), func(t *testing.T) {
			t.Parallel()
			runBrowserCase(t, caseName)
		})
	}
}

// runBrowserCase runs one case of testOnOwnNetwork, or all the others if caseName is empty.
func runBrowserCase(t *testing.T, caseName string) {
	network := testnet.Start(t, testnet.Options{InitFlags: []string{"--challenge-window", "10s"}})
	browser := exec.CommandContext(t.Context(), "node", "--test-reporter=spec", browserScript)
	browser.Env = append(os.Environ(),
		"HOPGATE_BINARY="+network.Executable, "HOPGATE_DIR="+string(network.Directory), "HOPGATE_BROWSER_CASE="+caseName)
	output, err := browser.CombinedOutput()
	progress, failures, _ := bytes.Cut(output, []byte("failing tests:"))
	t.Logf("%s", progress)
	if err != nil || !bytes.Contains(progress, []byte("✔ "+caseName)) {
		t.Errorf("browser.mjs: %v%s", err, failures)
	}
}
