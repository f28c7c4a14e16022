package chaos

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// initNetwork writes the demo preset's directory. No test here starts it or opens a connection.
func initNetwork(t *testing.T) netdir.Directory {
	t.Helper()
	description, err := topology.GetPreset(topology.PresetDemo)
	requireNoError(t, err)
	directory := netdir.Directory(t.TempDir())
	_, err = deploy.Init(directory, description, topology.Options{Protocols: standard.NewSet(), Applications: []string{client.DefaultApplication}})
	requireNoError(t, err)
	return directory
}

func openInjector(t *testing.T) *Injector {
	t.Helper()
	injector, err := Open(initNetwork(t), Options{})
	requireNoError(t, err)
	t.Cleanup(injector.Close)
	return injector
}

func TestOpenRefusesNetworksThatAreNotLocal(t *testing.T) {
	directory := initNetwork(t)
	manifest, err := directory.LoadManifest()
	requireNoError(t, err)
	first := &manifest.Processes[0]
	address := first.Address
	first.Address = "host.invalid:7000"
	requireNoError(t, directory.SaveManifest(manifest))
	if _, err := Open(directory, Options{}); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("a process off loopback gave %v", err)
	}
	first.Address = address
	requireNoError(t, directory.SaveManifest(manifest))
	requireNoError(t, os.RemoveAll(directory.GetProcessDirectory(first.Name)))
	if _, err := Open(directory, Options{}); ir.GetCode(err) != ir.CodeUnauthorized {
		t.Errorf("missing keys gave %v", err)
	}
}

func TestOverlappingPartitionsEndIndependently(t *testing.T) {
	injector := openInjector(t)
	both, err := injector.Partition(t.Context(), []string{"hub-r1"}, []string{"hub-r2", "hub-r3"}, DirectionBoth)
	requireNoError(t, err)
	_, err = injector.Partition(t.Context(), []string{"hub-r1"}, []string{"hub-r2"}, DirectionOutbound)
	requireNoError(t, err)
	requireNoError(t, both.Undo(t.Context()))

	path := injector.directory.GetBlockedPath("hub-r1")
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	var blocked netdir.BlockedPeers
	requireNoError(t, json.Unmarshal(contents, &blocked))
	if len(blocked.Inbound) > 0 || !slices.Equal(blocked.Outbound, []string{"hub-r2"}) {
		t.Errorf("the blocked peers are %+v", blocked)
	}
	requireNoError(t, injector.Heal())
	if _, err := os.Stat(path); err == nil {
		t.Errorf("%s exists after Heal", path)
	}
}

func TestScheduleIsSeededAndDamagesOneReplicaPerStep(t *testing.T) {
	injector := openInjector(t)
	options := ScheduleOptions{Seed: 7, Duration: 10 * time.Minute, Interval: time.Second, MaxFaultDuration: time.Second}
	steps := planSchedule(injector.registry, options)
	if !reflect.DeepEqual(steps, planSchedule(injector.registry, options)) {
		t.Error("one seed gave two schedules")
	}
	if options.Seed++; reflect.DeepEqual(steps, planSchedule(injector.registry, options)) {
		t.Error("two seeds gave one schedule")
	}
	for _, action := range ListActions() {
		if !slices.ContainsFunc(steps[:20], func(planned step) bool { return planned.action == action }) {
			t.Errorf("the first 20 steps have no %s", action)
		}
	}
	for _, planned := range steps {
		target := planned.target
		isOneReplica := len(target.Ledgers) == 0 && len(target.Names)+len(target.LeadersOf) == 1 &&
			(len(target.Names) == 0 || slices.Contains(planned.profile.Validators.Members, target.Names[0]))
		if planned.action.needsMinority() && !isOneReplica {
			t.Errorf("%s on %s has the target %+v", planned.action, planned.ledger, target)
		}
	}
}

func TestCorruptionChangesUsedBytes(t *testing.T) {
	directory := t.TempDir()
	path, original := filepath.Join(directory, "segment"), append([]byte("records"), make([]byte, 4096)...)
	for seed := range uint64(50) {
		requireNoError(t, os.WriteFile(path, original, 0o600))
		requireNoError(t, corruptDirectory(directory, rand.New(rand.NewPCG(seed, 0))))
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		if len(contents) != len(original) || bytes.HasPrefix(contents, []byte("records")) {
			t.Errorf("seed %d left %d bytes that start with %q", seed, len(contents), contents[:7])
		}
	}
}
