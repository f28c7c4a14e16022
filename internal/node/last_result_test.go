package node

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apps/lending"
)

// replicaStart is one process of a replica. It crashes unless isClosed.
type replicaStart struct {
	build, bootID                                 string
	hasMajority, isRefused, staysBehind, isClosed bool
}

func TestOnlyAnUncheckedReplayByAnotherBuildIsRefused(t *testing.T) {
	crashed := replicaStart{build: "A", bootID: "1"}
	refused := replicaStart{build: "B", bootID: "2", isRefused: true, isClosed: true}
	for name, starts := range map[string][]replicaStart{
		"crash":                        {crashed, {build: "B", bootID: "1"}},
		"clean stop and reboot":        {{build: "A", bootID: "1", isClosed: true}, {build: "B", bootID: "2"}},
		"built-in applications":        {{bootID: "1"}, {build: "B", bootID: "2"}},
		"power loss":                   {crashed, refused, refused, {build: "A", bootID: "2"}, {build: "B", bootID: "2"}},
		"power loss beside a majority": {crashed, {build: "B", bootID: "2", hasMajority: true}, {build: "B", bootID: "3"}},
		"stop during the replay":       {crashed, {build: "A", bootID: "2", staysBehind: true, isClosed: true}, refused},
	} {
		directory := t.TempDir()
		for index, start := range starts {
			result, err := openLastResultFiles(filepath.Join(directory, "result"), filepath.Join(directory, "build"), start.build, start.bootID)
			if err != nil {
				t.Fatal(err)
			}
			err = result.AdoptBuild(!start.hasMajority)
			if (err != nil) != start.isRefused || err != nil && !strings.Contains(err.Error(), "SHA-256 A") {
				t.Fatalf("%s: start %d gave the error %v, expected a refusal: %t", name, index, err, start.isRefused)
			}
			if err == nil && !start.staysBehind {
				result.MarkComplete()
			}
			if start.isClosed {
				if err := result.Close(); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

func TestOnlyABuildWithCustomApplicationsHasAHash(t *testing.T) {
	builtIn := []app.Application{inbox.Application{}, lending.Application{}, governance.Application{}}
	if build, err := hashCustomBuild(builtIn); build != "" || err != nil {
		t.Errorf("built-in applications gave %q and %v, expected no hash", build, err)
	}
	type customApplication struct{ inbox.Application }
	for _, custom := range []app.Application{customApplication{}, &customApplication{}} {
		if build, err := hashCustomBuild(append(builtIn, custom)); len(build) != 64 || err != nil {
			t.Errorf("%T gave %q and %v, expected a SHA-256", custom, build, err)
		}
	}
}
