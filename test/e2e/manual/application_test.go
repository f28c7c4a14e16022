package manual_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const applicationRepository = "../../.."

// applicationBlockPattern matches a fenced code block, and the file name on the line before it if there is one.
var applicationBlockPattern = regexp.MustCompile("(?ms)(?:^`([\\w.]+)`:\n\n)?^ *```(\\w+)\n(.*?)^ *```$")

// applicationDocument has the code blocks of a page of the manual.
type applicationDocument struct {
	// files maps the name of each Go block to its contents.
	files   map[string]string
	scripts []string
	// yaml is the last YAML block.
	yaml string
}

func readApplicationDocument(t *testing.T, repository, name string) applicationDocument {
	t.Helper()
	document := applicationDocument{files: map[string]string{}}
	for _, match := range applicationBlockPattern.FindAllStringSubmatch(testnet.ReadFile(t, repository, "docs", name), -1) {
		switch match[2] {
		case "go":
			document.files[match[1]] = match[3]
		case "yaml":
			document.yaml = match[3]
		case "sh", "bash", "shell", "console":
			document.scripts = append(document.scripts, match[3])
		}
	}
	return document
}

// runApplicationScript runs a bash script that must succeed, and returns its output.
func runApplicationScript(t *testing.T, directory, script string, environment ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "bash", "-euc", script)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v in %s from:\n%s\noutput:\n%s", err, directory, script, output)
	}
	return string(output)
}

func TestApplicationTutorialMatchesExample(t *testing.T) {
	t.Parallel()
	files := readApplicationDocument(t, applicationRepository, "guide/tutorial.md").files
	paths, _ := filepath.Glob(filepath.Join(applicationRepository, "examples", "booking", "*.go"))
	if len(paths) == 0 || len(paths) != len(files) {
		t.Fatalf("the tutorial has %d Go files, and the example has %v", len(files), paths)
	}
	for _, path := range paths {
		if files[filepath.Base(path)] != testnet.ReadFile(t, path) {
			t.Errorf("%s differs from its block in docs/guide/tutorial.md", path)
		}
	}
}

// Each subtest starts with the commands of its section in docs/guide/applications.md.
func TestApplicationsThroughCommandLine(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	scripts := readApplicationDocument(t, applicationRepository, "guide/applications.md").scripts
	if len(scripts) != 2 {
		t.Fatalf("docs/guide/applications.md has %d shell blocks, expected one per application", len(scripts))
	}
	environment := []string{"PATH=" + filepath.Dir(network.Executable), "HOPGATE_DIR=" + string(network.Directory), "HOPGATE_CLIENT="}

	t.Run("lending", func(t *testing.T) {
		output := runApplicationScript(t, t.TempDir(), scripts[0], environment...)
		testnet.RequireSubstrings(t, output, "sent alpha/beta/lending/1: executed\n200\n", "sent beta/alpha/lending/1: executed", `"state": "released"`)

		result := network.Run("call", "--json", "--ledger", "alpha", "--app", "lending", "--wait",
			"--input", `{"method":"borrow","ledger":"beta","collateral":10,"amount":200}`)
		var refused struct {
			Output   lending.Position
			Outcomes []client.Status
		}
		if err := json.Unmarshal([]byte(result.Stdout), &refused); err != nil || result.ExitCode != 1 {
			t.Fatalf("the call whose message has an application error ended with %+v: %v", result, err)
		}
		if refused.Output.Loan != "alpha/2" || len(refused.Outcomes) != 1 || refused.Outcomes[0].Verdict != "application_error" {
			t.Fatalf("the call without enough collateral printed %+v", refused)
		}
		testnet.WaitUntil(t, "the collateral is refunded", func() bool {
			return testnet.QueryApplication[lending.Position](network, "alpha", "lending", `{"method":"position","loan":"alpha/2"}`).State == lending.PositionRefunded
		})
		for ledger, expected := range map[string]lending.Totals{"alpha": {Supply: 1000, Balances: 1000}, "beta": {Supply: 5000, Pool: 5000}} {
			if totals := testnet.QueryApplication[lending.Totals](network, ledger, "lending", `{"method":"totals"}`); totals != expected {
				t.Errorf("the totals of %s are %+v, expected %+v", ledger, totals, expected)
			}
		}
	})

	t.Run("governance", func(t *testing.T) {
		testnet.RequireSubstrings(t, runApplicationScript(t, t.TempDir(), scripts[1], environment...), "sent hub/rollup/governance/2: executed", `"value": "5"`, `"state": "passed"`)
		var report governance.Report
		testnet.WaitUntil(t, "the fan-out is complete", func() bool {
			report = testnet.QueryApplication[governance.Report](network, "hub", "governance", `{"method":"proposal","proposal":1}`)
			return report.CompleteCount == 5
		})
		for _, progress := range report.FanOut {
			if indices := testnet.QueryApplication[[]int](network, progress.Ledger, "governance", `{"method":"executed","home":"hub","proposal":1}`); !slices.Equal(indices, []int{0, 1}) {
				t.Errorf("%s executed the actions %v, expected [0 1]", progress.Ledger, indices)
			}
		}
	})
}
