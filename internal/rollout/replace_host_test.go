package rollout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

var testReplacement = HostReplacement{Old: "node0", New: topology.Host{Name: "spare", Address: "127.0.0.9"}}

func (n *fakeNetwork) moveHost(replacement HostReplacement) error {
	_, err := n.runChange(func(o *Operator) error { return o.moveHost(n.t.Context(), replacement) })
	return err
}

// requireHostMoved checks that exactly the processes of node0 have moved, and sign with new keys that the directory has.
func (n *fakeNetwork) requireHostMoved(before *registry.Registry) {
	n.t.Helper()
	after := n.registries["b"]
	for _, keySet := range after.Records().KeySets {
		previous := before.GetKeySet(keySet.Name)
		for index, member := range keySet.Members {
			isMoved := before.GetProcess(member).Host == "node0"
			hasNewKey := keySet.GetEpoch(keySet.Active).Keys[index] != previous.GetEpoch(previous.Active).Keys[index]
			if hasNewKey != isMoved || netdir.LacksActiveKey(after, member, n.directory.ListSigningKeys(member)) {
				n.t.Errorf("%s has a new key: %t, expected %t and a private key", member, hasNewKey, isMoved)
			}
		}
	}
	if hasProcesses(after, "node0") || len(listStagedKeySets(after)) > 0 {
		n.t.Errorf("node0 has processes, or the key sets %v are staged", listStagedKeySets(after))
	}
}

func TestHostReplacementContinuesAfterItsFirstRevision(t *testing.T) {
	n := newFakeNetwork(t, 4)
	before := n.registries["b"]
	_, err := n.runChange(func(o *Operator) error {
		replacement := testReplacement
		moved, err := o.planMoves(&replacement)
		requireNoError(t, err)
		return o.moveProcesses(t.Context(), moved)
	})
	requireNoError(t, err)
	for range 2 {
		requireNoError(t, n.moveHost(testReplacement))
	}
	if n.requireHostMoved(before); n.registries["b"].Revision() != 2 {
		t.Errorf("the revision is %d, expected 2", n.registries["b"].Revision())
	}
	hosts, err := (&Operator{Config: Config{Directory: n.directory}, current: before}).loadHosts()
	requireNoError(t, err)
	if len(hosts) != 4 || !slices.Contains(hosts, topology.Host{Name: "spare", Address: "127.0.0.9", Cores: 1}) {
		t.Errorf("the hosts file has %v, expected spare in place of node0", hosts)
	}
}

func TestHostReplacementKeepsTheStagedEpochOfARotation(t *testing.T) {
	n := newFakeNetwork(t, 4)
	_, err := n.rotate(Activation{})
	requireNoError(t, err)
	requireCode(t, n.moveHost(testReplacement), ir.CodeInvalidArgument)
	n.requireEpochs("active staged")
	n.resume(true)
	before := n.registries["b"]
	requireNoError(t, n.moveHost(testReplacement))
	n.requireHostMoved(before)
}

func TestHostReplacementRefusesAnInvalidTarget(t *testing.T) {
	n := newFakeNetwork(t, 4)
	for _, replacement := range []HostReplacement{
		{Old: "unknown", New: testReplacement.New},
		{Old: "node0", New: testReplacement.New, AlsoLost: []string{"unknown"}},
		{Old: "node0", New: topology.Host{Name: "node0"}},
		{Old: "node0", New: topology.Host{Name: "node1"}},
		{Old: "node0", New: topology.Host{Name: "spare", Address: "127.0.0.2"}},
		{Old: "node0", New: topology.Host{Name: "spare", Address: "127.0.0.9:7000"}},
		{Old: "node0", New: topology.Host{Name: "spare", Address: "127.0.0.9", Cores: -1}},
		{Old: "node0", New: topology.Host{Name: "../spare", Address: "127.0.0.9"}},
		{Old: "node0", New: topology.Host{Name: topology.LocalHost, Address: "127.0.0.9"}},
	} {
		if err := n.moveHost(replacement); ir.GetCode(err) != ir.CodeInvalidArgument || n.registries["a"].Revision() > 0 {
			t.Fatalf("%+v gives %v, expected a refusal before any revision", replacement, err)
		}
	}
	requireNoError(t, n.moveHost(HostReplacement{Old: "node0", New: topology.Host{Name: "spare", Address: "127.0.0.1"}}))
}

func TestHostReplacementSplitsKeySetsThatExceedARevision(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := newFakeNetwork(t, 4)
	for _, name := range []string{"a-validators", "b-validators"} {
		_, err := n.runChange(func(o *Operator) error {
			keySet := *o.current.GetKeySet(name)
			keySet.Epochs = slices.Repeat(keySet.Epochs, maxKeySetBytes/400)
			keySet.Active = uint32(len(keySet.Epochs))
			return o.Revise(t.Context(), "test", registry.Records{KeySets: []registry.KeySet{keySet}})
		})
		requireNoError(t, err)
	}
	before := n.registries["b"]
	requireNoError(t, n.moveHost(testReplacement))
	if n.requireHostMoved(before); n.registries["b"].Revision() < before.Revision()+4 {
		t.Errorf("the revision is %d, expected at least 4 after %d", n.registries["b"].Revision(), before.Revision())
	}
}

func TestOneAgentMovesUnlessItRunsOrWouldJoinItsStandby(t *testing.T) {
	n := newFakeNetwork(t, 4)
	relayers := n.registries["a"].GetLedgerByName("a").Relayers
	move := func(target Target) error {
		_, err := n.runChange(func(o *Operator) error { return o.ReplaceReplica(t.Context(), relayers[0], target, Activation{}) })
		return err
	}
	spare := Target{Host: "spare", Address: "127.0.0.9"}
	n.agentRegistry = n.registries["a"]
	requireCode(t, move(spare), ir.CodeInvalidArgument)
	n.agentRegistry = nil
	requireCode(t, move(Target{}), ir.CodeInvalidArgument)
	requireCode(t, move(Target{Host: n.registries["a"].GetProcess(relayers[1]).Host}), ir.CodeInvalidArgument)
	requireNoError(t, move(spare))
	if moved := n.registries["b"].GetProcess(relayers[0]); moved.Host != "spare" || netdir.MapReplacementGenerations(n.registries["b"])[moved.Name] != 1 {
		t.Errorf("the record is %+v, expected a replacement on host spare", moved)
	}
}

func TestHostOfTheReferenceNetworkMovesInTwoRevisions(t *testing.T) {
	description, err := topology.GetPreset("fallowmere")
	requireNoError(t, err)
	options := topology.Options{Protocols: standard.NewSet()}
	for index := range 4 {
		options.Hosts = append(options.Hosts, topology.Host{Name: fmt.Sprint("node", index), Address: fmt.Sprint("127.0.0.", index+1), Cores: 1})
	}
	options.Random = rand.NewChaCha8([32]byte{})
	built, err := topology.Build(description, options)
	requireNoError(t, err)
	o, replacement := &Operator{Config: Config{Directory: netdir.Directory(t.TempDir())}, current: built.Registry}, testReplacement
	moved, err := o.planMoves(&replacement)
	requireNoError(t, err)
	if batch := selectBatch(built.Registry, moved); len(moved) < 60 || len(batch) != len(moved) {
		t.Errorf("the first revision moves %d of %d processes, expected all of at least 60", len(batch), len(moved))
	}
}

func TestAddedLedgerDoesNotReportAReplacedHostAsSilent(t *testing.T) {
	n := newFakeNetwork(t, 4)
	requireNoError(t, n.moveHost(testReplacement))
	_, err := n.runChange(func(o *Operator) error {
		o.Logf = func(format string, arguments ...any) {
			if line := fmt.Sprintf(format, arguments...); strings.Contains(line, testReplacement.Old) {
				t.Errorf("the log has %q, expected no mention of the replaced host", line)
			}
		}
		return o.Extend(t.Context(), []topology.Ledger{{Name: "c", Replicas: 4}}, nil, Activation{})
	})
	requireNoError(t, err)
}
