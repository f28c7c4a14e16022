package typescript_test

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/sim/mutation"
	"github.com/fallowmere/hopgate/verifier"
)

var removesRules = flag.Bool("rules", false, "remove each rule from both verifiers; needs a compiled sdk/typescript")

// vector is an element of testdata/vectors/proofs.json.
type vector struct {
	Name, Rule, Code, Text string
	Hop                    int
	// Binary and Known are in base64.
	Binary   string
	Known    []string
	Expected verifier.Expectation
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// getModulePath returns the absolute form of path, which is relative to the module's root.
func getModulePath(t *testing.T, path string) string {
	absolute, err := filepath.Abs(filepath.Join("../../..", path))
	requireNoError(t, err)
	return absolute
}

func loadVectors(t *testing.T) map[string]vector {
	contents, err := os.ReadFile(getModulePath(t, "testdata/vectors/proofs.json"))
	requireNoError(t, err)
	var vectors []vector
	requireNoError(t, json.Unmarshal(contents, &vectors))
	vectorsByName := map[string]vector{}
	for _, element := range vectors {
		vectorsByName[element.Name] = element
	}
	if len(vectorsByName) != len(vectors) {
		t.Fatalf("%d vectors have %d different names", len(vectors), len(vectorsByName))
	}
	return vectorsByName
}

// selectEdits returns the edits of the files with extension.
func (r removal) selectEdits(extension string) mutation.Mutation {
	return mutation.Mutation{Name: r.vectorName, Edits: slices.DeleteFunc(slices.Clone(r.edits),
		func(edit mutation.Edit) bool { return filepath.Ext(edit.Path) != extension })}
}

func TestEveryRuleOfTheSpecificationHasACase(t *testing.T) {
	specification, err := os.ReadFile(getModulePath(t, "docs/reference/specification.md"))
	requireNoError(t, err)
	vectors, removals := loadVectors(t), listRemovals()
	var rules []string
	rulePattern := regexp.MustCompile(`(?m)^\| *([A-Z]+\d+) *\|`)
	for _, match := range rulePattern.FindAllStringSubmatch(string(specification), -1) {
		rules = append(rules, match[1])
		if !slices.ContainsFunc(removals, func(r removal) bool { return vectors[r.vectorName].Rule == match[1] }) {
			t.Errorf("rule %s needs a case in internal/forge/forgetest and its removal in removals_test.go", match[1])
		}
	}
	for _, element := range vectors {
		if element.Code != "" && !slices.Contains(rules, element.Rule) {
			t.Errorf("vector %s names rule %q, which the specification lacks", element.Name, element.Rule)
		}
	}
	for _, removed := range removals {
		if _, err := removed.selectEdits(".go").WriteOverlay(getModulePath(t, "."), t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}

// runGoWithout returns the result for tested of the Go verifier without a check.
func runGoWithout(t *testing.T, removed removal, tested vector) string {
	overlay, err := removed.selectEdits(".go").WriteOverlay(getModulePath(t, "."), t.TempDir())
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1",
		"-run=^TestPublishedVectors$/^current$/^"+tested.Name+"$", getModulePath(t, "verifier"))
	output, err := command.CombinedOutput()
	match := regexp.MustCompile(`the result is "(.*?)"`).FindSubmatch(output)
	if match == nil {
		t.Fatalf("the vector's result did not change; go test ended with %v:\n%.4000s", err, output)
	}
	return string(match[1])
}

// runTypeScriptWithout returns the result for tested of a copy of the TypeScript verifier without a check.
func runTypeScriptWithout(t *testing.T, removed removal, tested vector) string {
	const compiled = "sdk/typescript/dist"
	root := t.TempDir()
	requireNoError(t, os.CopyFS(filepath.Join(root, compiled), os.DirFS(getModulePath(t, compiled))))
	for _, path := range []string{"testdata", "sdk/typescript/node_modules", "sdk/typescript/package.json"} {
		requireNoError(t, os.Symlink(getModulePath(t, path), filepath.Join(root, path)))
	}
	sources, err := removed.selectEdits(".js").EditSources(root)
	requireNoError(t, err)
	for path, source := range sources {
		requireNoError(t, os.WriteFile(path, []byte(source), 0o600))
	}
	proof := cmp.Or(tested.Binary, base64.StdEncoding.EncodeToString([]byte(tested.Text)))
	expected, err := json.Marshal(tested.Expected)
	requireNoError(t, err)
	input := strings.NewReader(strings.Join(append([]string{proof}, tested.Known...), " ") + "\t" + string(expected))
	result, _, _ := strings.Cut(string(runNode(t, filepath.Join(root, compiled, "test/verify-lines.js"), input)), "\t")
	return result
}

func TestRemovingARuleAcceptsItsCase(t *testing.T) {
	skipUnless(t, *removesRules, "test")
	vectors := loadVectors(t)
	runners := map[string]func(*testing.T, removal, vector) string{
		"go": runGoWithout, "typescript": runTypeScriptWithout,
	}
	for _, removed := range listRemovals() {
		tested := vectors[removed.vectorName]
		for language, runWithout := range runners {
			t.Run(tested.Rule+"/"+removed.vectorName+"/"+language, func(t *testing.T) {
				t.Parallel()
				result := runWithout(t, removed, tested)
				if result == fmt.Sprint(tested.Code, " ", tested.Hop) ||
					strings.HasPrefix(result, "valid") == removed.isRedundant {
					t.Errorf("the result without the check is %q, and isRedundant is %t", result, removed.isRedundant)
				}
			})
		}
	}
}
