package rollout

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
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
		return o.moveProcesses(t.Context(), replacement, moved)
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
