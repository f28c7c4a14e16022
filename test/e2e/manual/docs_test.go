package manual_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// readmePage is the README's path relative to docs/.
const readmePage = "../README.md"

// pagePlan says how TestDocumentedScripts runs a page's shell blocks. A page without a plan, and
// every line that its plan does not exclude, runs on a started demo network in .hopgate.
type pagePlan struct {
	// skipReason says why no block of the page runs in this test.
	skipReason string
	// excludedLines maps the prefix of a line that cannot run to the reason.
	excludedLines map[string]string
	// replacements maps a text of the blocks to the text that runs instead.
	replacements map[string]string
	// setup creates the files that the page assumes. $PAGE_YAML has the page's YAML block.
	setup            string
	requiredPrograms []string
	expectedOutput   []string
}

const (
	reasonOtherMachine = "it needs another machine"
	reasonBenchmark    = "its blocks are long benchmarks"
	reasonGoTest       = "it runs the tests themselves"
)

var pagePlans = map[string]pagePlan{
	readmePage: {
		excludedLines:  map[string]string{"go test": reasonGoTest, "go install": "TestInstall runs it"},
		replacements:   map[string]string{"go run ./cmd/hopgate": "hopgate"},
		expectedOutput: []string{"removed their data", "executed", "hello"},
	},
	"reference/api.md":        {requiredPrograms: []string{"jq", "curl"}, expectedOutput: []string{`"executed"`}},
	"guide/applications.md":   {skipReason: "TestApplicationsThroughCommandLine runs its blocks"},
	"operate/benchmarking.md": {excludedLines: map[string]string{"hopgate bench --rate 30000": reasonOtherMachine, "hopgate bench merge": reasonOtherMachine}},
	"reference/budgets.md":    {excludedLines: map[string]string{"go test": reasonGoTest}},
	"operate/deployment.md": {
		excludedLines: map[string]string{
			"hopgate up --dir /var/lib/hopgate": reasonOtherMachine,
			"hopgate run hub-r1":                "it needs a container; TestProcessesRunAsInContainers runs it",
			"hopgate ledger first-start":        reasonOtherMachine,
			"cp /var/lib/hopgate/systemd":       "it needs systemd",
			"systemctl":                         "it needs systemd",
		},
		replacements: map[string]string{
			"--preset fallowmere": "--preset demo",
			// The network for several machines is created beside the demo network, and never started.
			"hopgate init": "export HOPGATE_DIR=several-machines; hopgate init",
		},
		setup: `echo "$PAGE_YAML" > hosts.yaml; hopgate topology generate --ledgers 3 --hubs 1 > topology.json`,
	},
	"operate/monitoring.md": {setup: `ln -s "$REPOSITORY/monitoring" .`},
	"operate/operations.md": {setup: "hopgate ledger add delta --replicas 4 --finality-delay 100ms --link beta:light_client", excludedLines: map[string]string{
		"hopgate host":                          reasonOtherMachine,
		"hopgate down --dir /var/lib/hopgate":   reasonOtherMachine,
		"hopgate replica replace hub-r2 --host": reasonOtherMachine,
		"hopgate bundle --host host-7":          reasonOtherMachine,
		"hopgate up --dir /var/lib/hopgate":     reasonOtherMachine,
	}},
	"operate/rollouts.md": {excludedLines: map[string]string{"rsync": reasonOtherMachine}},
	"guide/outcomes.md": {excludedLines: map[string]string{
		"hopgate resolve": "it needs an unknown outcome; TestPrunedDigestsLeaveOutcomesUnknownUntilResolved runs it",
	}, replacements: map[string]string{
		"hopgate verify proof.json --id alpha/hub/inbox/5 --digest DIGEST": `hopgate send --json --wait --from alpha --to hub --payload x > sent.json
			hopgate proof "$(jq -r .id sent.json)" > proof.json
			hopgate verify proof.json --id "$(jq -r .id sent.json)" --digest "$(jq -r .digest sent.json)"`,
	}},
	"reference/performance.md": {skipReason: reasonBenchmark},
	"reference/promises.md": {
		replacements:   map[string]string{"go build -o promises": `go build -C "$REPOSITORY" -buildvcs=false -o "$PWD/promises"`},
		expectedOutput: []string{`"clean"`},
	},
	"operate/scaling.md":     {skipReason: reasonBenchmark},
	"internals/scenarios.md": {skipReason: reasonBenchmark},
	"guide/services.md": {
		replacements:   map[string]string{"go build -o payments": `go build -C "$REPOSITORY" -buildvcs=false -o "$PWD/payments"`},
		expectedOutput: []string{`"balance":42`, "deleted group accounts"},
	},
	"internals/simulator.md": {excludedLines: map[string]string{"go test": reasonGoTest, "test/compatibility/": reasonGoTest}},
	"guide/tutorial.md":      {skipReason: "TestInstall runs its blocks"},
}

// scriptRewrites apply to every page. They shorten loads, and keep a background job's exit status.
var scriptRewrites = map[*regexp.Regexp]string{
	regexp.MustCompile(`-duration \w+`): "-duration 2s",
	regexp.MustCompile(`-rate \d+`):     "-rate 100",
	regexp.MustCompile(`(?m)^wait$`):    "wait $$!",
}

// listPages returns the README and then the pages of docs/, relative to docs/.
func listPages(t *testing.T) []string {
	paths, err := fs.Glob(os.DirFS(filepath.Join(applicationRepository, "docs")), "*/*.md")
	if err != nil || len(paths) == 0 {
		t.Fatalf("docs/ has no pages: %v", err)
	}
	return append([]string{readmePage}, paths...)
}

// buildScript joins the blocks and applies the plan. An entry of the plan that matches nothing fails the test.
func (p *pagePlan) buildScript(t *testing.T, blocks []string) string {
	script := strings.ReplaceAll(strings.Join(blocks, ""), "\\\n", " ")
	for prefix := range p.excludedLines {
		pattern := regexp.MustCompile(`(?m)^ *` + regexp.QuoteMeta(prefix) + `.*\n`)
		if !pattern.MatchString(script) {
			t.Errorf("no line starts with %q; update pagePlans", prefix)
		}
		script = pattern.ReplaceAllString(script, "")
	}
	for text, replacement := range p.replacements {
		if !strings.Contains(script, text) {
			t.Errorf("no line has %q; update pagePlans", text)
		}
		script = strings.ReplaceAll(script, text, replacement)
	}
	for pattern, replacement := range scriptRewrites {
		script = pattern.ReplaceAllString(script, replacement)
	}
	if strings.Contains(script, " &\n") {
		script += "wait $!\n"
	}
	return script
}

// TestDocumentedScripts runs each page's shell blocks in order. The pages share one network.
func TestDocumentedScripts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := testnet.Init(t, testnet.Options{})
	repository, err := filepath.Abs(applicationRepository)
	if err != nil {
		t.Fatal(err)
	}
	hasMessages := false
	for _, page := range listPages(t) {
		plan, document := pagePlans[page], readApplicationDocument(t, repository, page)
		if plan.skipReason != "" {
			continue
		}
		script := plan.buildScript(t, document.scripts)
		if script == "" {
			continue
		}
		// Processes keep the path by which a page started them, so directory outlives the subtest.
		directory := t.TempDir()
		t.Run(filepath.Base(page), func(t *testing.T) {
			for _, program := range plan.requiredPrograms {
				if _, err := exec.LookPath(program); err != nil {
					t.Skip(err)
				}
			}
			if err := os.Symlink(string(network.Directory), filepath.Join(directory, ".hopgate")); err != nil {
				t.Fatal(err)
			}
			environment := []string{
				"PATH=" + filepath.Dir(network.Executable) + string(os.PathListSeparator) + os.Getenv("PATH"),
				"HOPGATE_DIR=", "HOPGATE_CLIENT=", "no_proxy=127.0.0.1", "REPOSITORY=" + repository, "PAGE_YAML=" + document.yaml,
			}
			// The README starts from a network that has never run. The other pages assume a first message.
			if page != readmePage {
				runApplicationScript(t, directory, "hopgate up\n"+plan.setup, environment...)
				if !hasMessages {
					runApplicationScript(t, directory, "for ledger in hub rollup; do hopgate send --from alpha --to $ledger --payload hello --wait; done", environment...)
					hasMessages = true
				}
			}
			output := runApplicationScript(t, directory, "set -o pipefail\n"+script, environment...)
			t.Log(output)
			testnet.RequireSubstrings(t, output, plan.expectedOutput...)
		})
	}
}
