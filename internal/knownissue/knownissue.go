// Package knownissue marks a test as an expected failure. README.md lists the issues with their tests.
package knownissue

import "testing"

// Expect skips a test that shows a known issue, and fails it once the issue no longer occurs.
func Expect(t testing.TB, hasOccurred bool, description string) {
	t.Helper()
	if !hasOccurred {
		t.Fatalf("the known issue did not occur, so make this a regular test: %s", description)
	}
	t.Skipf("expected failure: %s", description)
}

// ExpectRace is Expect for an issue that depends on timing, so a run without it passes.
func ExpectRace(t testing.TB, hasOccurred bool, description string) {
	t.Helper()
	if hasOccurred {
		t.Skipf("expected failure: %s", description)
	}
	t.Logf("the known issue did not occur in this run: %s", description)
}
