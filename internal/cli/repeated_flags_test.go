package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/cli/command"
)

func runLine(t *testing.T, line string) (exitStatus int, output string) {
	var buffer bytes.Buffer
	exitStatus = Run(t.Context(), &command.Context{Stdout: &buffer, Stderr: &buffer}, strings.Fields(line))
	return exitStatus, buffer.String()
}

func TestFlagWithTwoValuesIsAUsageErrorThatNamesIt(t *testing.T) {
	t.Setenv("HOPGATE_DIR", t.TempDir())
	for line, name := range map[string]string{
		"send --from A --to B --payload x --payload y":                  "payload",
		"send --from A --to B --payload x --ordered --ordered=false":    "ordered",
		"--dir first ps --dir=second":                                   "dir",
		"ledger set A --rate-limit 1 --rate-limit 2":                    "rate-limit",
		"ledger add A --finality-delay 1s --finality-delay 2s":          "finality-delay",
		"link add A B --signers attestor=2/3 --signers attestor=5/7":    "signers attestor",
		"link add A B --protocol x --signers attestor=2/3,attestor=5/7": "signers attestor",
	} {
		if status, output := runLine(t, line); status != exitUsage || !strings.Contains(output, "--"+name+" has two") {
			t.Errorf("%q has the status %d and the output %q, expected a usage error", line, status, output)
		}
	}
}

func TestRepeatedListFlagsAccumulate(t *testing.T) {
	t.Setenv("HOPGATE_DIR", t.TempDir())
	if status, output := runLine(t, "init"); status != exitSuccess {
		t.Fatal(output)
	}
	const route = "route --from alpha --from alpha --to beta "
	for repeated, joined := range map[string]string{
		"--exclude hub --exclude bypass":                                        "--exclude hub,bypass",
		"--protocols committee --protocols light_client --protocols optimistic": "",
	} {
		_, expected := runLine(t, route+joined)
		if status, output := runLine(t, route+repeated); status == exitUsage || output != expected {
			t.Errorf("%q has the status %d and the output %q, expected %q", repeated, status, output, expected)
		}
	}
}
