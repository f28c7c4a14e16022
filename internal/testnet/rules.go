package testnet

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

var rulesVersionPattern = regexp.MustCompile(`"rules_version": *[0-9]+`)

// StartWithRules is Start for a network whose ledgers begin at rulesVersion.
func StartWithRules(t testing.TB, options Options, rulesVersion uint32) *Network {
	t.Helper()
	n := Init(t, options)
	path := filepath.Join(string(n.Directory), "manifest.json")
	manifest, err := os.ReadFile(path)
	n.RequireNoError(err)
	if !rulesVersionPattern.Match(manifest) {
		t.Fatalf("%s has no rules_version", path)
	}
	manifest = rulesVersionPattern.ReplaceAll(manifest, fmt.Appendf(nil, `"rules_version": %d`, rulesVersion))
	n.RequireNoError(os.WriteFile(path, manifest, 0o600))
	n.MustRun("up")
	return n
}
