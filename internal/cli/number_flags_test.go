package cli

import (
	"strings"
	"testing"
)

func TestNumberFlagsAreReadAsMeant(t *testing.T) {
	t.Setenv("HOPGATE_DIR", t.TempDir())
	for typed, plain := range map[string]string{
		"topology generate --seed 010": "topology generate --seed 10",
		"topology generate --seed 00":  "topology generate --seed 0",
		"init --block-interval 7d12h":  "init --block-interval 180h",
	} {
		expectedStatus, expected := runLine(t, plain)
		if status, output := runLine(t, typed); status != expectedStatus || output != expected {
			t.Errorf("%q has the status %d and the output %.200q, expected %d and %.200q", typed, status, output, expectedStatus, expected)
		}
	}
}

func TestPolicyNamesOnlyKnownProtocols(t *testing.T) {
	t.Setenv("HOPGATE_DIR", t.TempDir())
	if status, output := runLine(t, "init"); status != exitSuccess {
		t.Fatal(output)
	}
	const route = "route --from hub --to beta --protocols "
	_, expected := runLine(t, route+"light_client")
	if status, output := runLine(t, route+"Light-Client"); status != exitSuccess || output != expected {
		t.Errorf("Light-Client gives the status %d and %q, expected %q", status, output, expected)
	}
	if status, output := runLine(t, route+"quorum,light_client"); status == exitSuccess || !strings.Contains(output, `unknown protocol "quorum"`) {
		t.Errorf("an unknown protocol gives the status %d and %q, expected an error that names it", status, output)
	}
}
