package mutation_test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/sim/mutation"
)

// maxSeedCount bounds the seeds that may pass before one catches a planted bug.
const maxSeedCount = 600

var isEnabled = flag.Bool("mutation.run", false, "build the simulator with each planted bug and require a seed to catch it")

func getModuleRoot(t *testing.T) string {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func TestEveryEditMatchesTheSource(t *testing.T) {
	for _, planted := range mutation.List() {
		if _, err := planted.WriteOverlay(getModuleRoot(t), t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}

func TestOutdatedEditIsAnError(t *testing.T) {
	outdated := mutation.Mutation{Name: "outdated", Edits: []mutation.Edit{{Path: "go.mod", Old: "no such text"}}}
	if _, err := outdated.WriteOverlay(getModuleRoot(t), t.TempDir()); err == nil || !strings.Contains(err.Error(), "0 occurrences") {
		t.Errorf("WriteOverlay returned %v, expected an error about 0 occurrences", err)
	}
}

func TestSimulatorCatchesPlantedBugs(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -mutation.run")
	}
	for _, planted := range mutation.List() {
		t.Run(planted.Name, func(t *testing.T) {
			t.Parallel()
			overlay, err := planted.WriteOverlay(getModuleRoot(t), t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-cpu=2", "-run=^TestSeeds$", "./internal/sim",
				fmt.Sprint("-sim.count=", maxSeedCount), "-sim.until="+string(planted.Check))
			command.Dir = getModuleRoot(t)
			output, err := command.CombinedOutput()
			caught := regexp.MustCompile(`seed \d+ failed ` + string(planted.Check) + ` at .{1,200}`).Find(output)
			if err == nil || caught == nil {
				t.Fatalf("none of %d seeds failed the check %s; go test ended with %v:\n%.4000s", maxSeedCount, planted.Check, err, output)
			}
			t.Logf("%s", caught)
		})
	}
}
