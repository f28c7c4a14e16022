package cli_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/cli"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

func TestExitStatuses(t *testing.T) {
	t.Setenv("HOPGATE_DIR", t.TempDir())
	for _, test := range []struct {
		arguments string
		status    int
		output    string
	}{
		{"", 0, "Usage"},
		{"version --json", 0, `"rules_version":`},
		{"completion bash", 0, "bash completion"},
		{"topology generate --ledgers 3 --hubs 1 --json", 0, `{"ledgers":[{"name":"hub-00"`},
		{"ps", 1, "has no network"},
		{"down", 1, "has no network"},
		{"up hub-r1", 1, "has no network"},
		{"init --topology missing.yaml", 1, "missing.yaml"},
		{"init --topology /dev/zero", 1, "8388608 bytes"},
		{"verify /dev/null --manifest /dev/zero", 1, "too_large"},
		{"bench merge /dev/zero", 1, "too_large"},
		{"demo --base-port 80", 2, "--base-port is 80"},
		{"demo --base-port 65500", 1, "choose another --base-port"},
		{"bogus", 2, "unknown command"},
		{"certificate bogus", 2, "unknown command"},
		{"ps --bogus", 2, "unknown flag"},
		{"ps extra", 2, "extra"},
		{"init --preset bogus", 2, "expected demo or fallowmere"},
		{"init --preset demo --topology x", 2, "topology"},
		{"init --challenge-window -1s", 2, "--challenge-window is -1s"},
		{"restart", 2, "--rolling"},
		{"bundle", 2, "host"},
	} {
		var stdout, stderr bytes.Buffer
		status := cli.Run(t.Context(), &command.Context{Stdout: &stdout, Stderr: &stderr}, strings.Fields(test.arguments))
		used, unused := &stdout, &stderr
		if test.status != 0 {
			used, unused = unused, used
		}
		if status != test.status || !strings.Contains(used.String(), test.output) || unused.Len() > 0 {
			t.Errorf("%q: status %d, stdout %.200q, stderr %q; expected %d and %q", test.arguments, status, &stdout, &stderr, test.status, test.output)
		}
	}
}
