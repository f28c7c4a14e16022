package netdir

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestRestorePermitSurvivesNeitherACopyNorItsUseNorADay(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	runShell := func(script string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Dir = root
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, output)
		}
	}
	requirePermit := func(name string, incarnation ir.Incarnation, expected bool) {
		t.Helper()
		directory := Directory(root + "/" + name)
		isValid := directory.HasRestorePermit("a", incarnation)
		if isConsumed, err := directory.ConsumeRestorePermit("a", incarnation); isValid != expected || isConsumed != expected || err != nil {
			t.Fatalf("permit %d in %s: valid %t, consumed %t, %v; expected %t", incarnation, name, isValid, isConsumed, err, expected)
		}
	}
	if err := Directory(root+"/original").SaveRestorePermit("a", 1); err != nil {
		t.Fatal(err)
	}
	runShell("cp -a original copy; mkdir -p linked/run; ln original/run/* linked/run; chmod -R g+w original")
	requirePermit("copy", 1, false)
	requirePermit("original", 2, false)
	requirePermit("original", 1, true)
	requirePermit("original", 1, false)
	requirePermit("linked", 1, false)

	for age, expected := range map[time.Duration]bool{23 * time.Hour: true, 25 * time.Hour: false} {
		directory := Directory(root + "/original")
		err := directory.SaveRestorePermit("a", 2)
		if err = errors.Join(err, os.Chtimes(directory.getRestorePermitPath("a", 2), time.Time{}, time.Now().Add(-age))); err != nil {
			t.Fatal(err)
		}
		requirePermit("original", 2, expected)
	}
}
