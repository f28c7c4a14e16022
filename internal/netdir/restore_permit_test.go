package netdir

import (
	"os/exec"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestRestorePermitSurvivesNeitherACopyNorItsUse(t *testing.T) {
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
	if err := Directory(root+"/original").SaveRestorePermit("a", 1, false); err != nil {
		t.Fatal(err)
	}
	runShell("cp -a original copy; mkdir -p linked/run; ln original/run/* linked/run; chmod -R g+w original")
	requirePermit("copy", 1, false)
	requirePermit("original", 2, false)
	requirePermit("original", 1, true)
	requirePermit("original", 1, false)
	requirePermit("linked", 1, false)

	runShell("cp -a original spent")
	for name, expected := range map[string]bool{"original": true, "spent": true, "copy": false, "linked": false} {
		if hasRestore := Directory(root+"/"+name).HasRestore("a", 1); hasRestore != expected {
			t.Errorf("HasRestore in %s is %t, expected %t", name, hasRestore, expected)
		}
	}
	for _, incarnation := range []ir.Incarnation{2, 3} {
		if err := Directory(root+"/original").SaveRestorePermit("a", incarnation, false); err != nil {
			t.Fatal(err)
		}
	}
	requirePermit("original", 2, false)
	requirePermit("original", 3, true)
}

func TestSpentRestorePermitStaysSpentAndEndsWhenItIsApplied(t *testing.T) {
	t.Parallel()
	directory := Directory(t.TempDir())
	requireState := func(err error, expectsRestore bool) {
		t.Helper()
		isValid, hasRestore := directory.HasRestorePermit("a", 1), directory.HasRestore("a", 1)
		if err != nil || isValid || hasRestore != expectsRestore {
			t.Fatalf("the error is %v, HasRestorePermit is %t and HasRestore is %t, expected nil, false and %t", err, isValid, hasRestore, expectsRestore)
		}
	}
	requireState(directory.SaveRestorePermit("a", 1, true), true)
	requireState(directory.SaveRestorePermit("a", 1, false), true)
	requireState(directory.MarkRestoreApplied("a", 1), false)
	requireState(directory.SaveRestorePermit("a", 1, false), false)
	requireState(directory.SaveRestorePermit("a", 2, false), true)
}
