// Package longtest leaves a slow test out of the default run, which must take less than 10 minutes on 2 cores.
// `go test -tags long` includes it, as CI does. A file that has only slow tests uses the build tag itself.
package longtest

import "testing"

// SkipUnlessEnabled skips the test unless the build has the tag long.
func SkipUnlessEnabled(t testing.TB) {
	t.Helper()
	if !isEnabled {
		t.Skip("a long test: run it with -tags long")
	}
}
