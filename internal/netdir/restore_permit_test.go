package netdir

import (
	"os"
	"os/exec"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestRestorePermitSurvivesNeitherACopyNorItsUse(t *testing.T) {
	t.Parallel()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	requirePermit := func(directory Directory, incarnation ir.Incarnation, expected bool) {
		t.Helper()
		if isValid, err := directory.HasRestorePermit("a-r1", incarnation); isValid != expected || err != nil {
			t.Fatalf("HasRestorePermit(%d) is %t, %v; expected %t", incarnation, isValid, err, expected)
		}
	}
	original, copied := Directory(t.TempDir()), Directory(t.TempDir())
	requirePermit(original, 1, false)
	requireNoError(original.SaveRestorePermit("a-r1", 1))
	requireNoError(exec.CommandContext(t.Context(), "cp", "-a", string(original)+"/.", string(copied)).Run())
	requirePermit(original, 1, true)
	requirePermit(original, 2, false)
	requirePermit(copied, 1, false)

	requireNoError(original.ConsumeRestorePermit("a-r1"))
	requireNoError(os.Rename(copied.getRestorePermitPath("a-r1"), original.getRestorePermitPath("a-r1")))
	requirePermit(original, 1, false)
}
