package rollout

import (
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestRevocationRefusesAThresholdThatLetsAHostStopTheGroup(t *testing.T) {
	n := newFakeNetwork(t, 4)
	_, err := n.runChange(func(o *Operator) error {
		links := []topology.Link{{Between: []string{"a", "b"}, Protocol: "committee"}}
		requireNoError(t, o.Extend(t.Context(), nil, links, Activation{}))
		keySets := o.Registry().Records().KeySets
		committee := []*registry.KeySet{&keySets[len(keySets)-1]}
		err := o.Revoke(t.Context(), committee, Revocation{Threshold: 6})
		if err == nil || !strings.Contains(err.Error(), "threshold above 5") {
			t.Fatalf("the error is %v, expected a refusal of the threshold", err)
		}
		return o.Revoke(t.Context(), committee, Revocation{Threshold: 5})
	})
	requireNoError(t, err)
}

func TestAddressOfSeveralHostsIsRefusedForAnother(t *testing.T) {
	n := newFakeNetwork(t, 4)
	hosts := []byte("hosts: [{name: renamed, address: 127.0.0.4, cores: 1}]")
	requireNoError(t, os.WriteFile(n.directory.GetHostsPath(), hosts, 0o600))
	_, err := n.runChange(func(o *Operator) error {
		for target, expected := range map[Target]ir.Code{
			{Host: "other", Address: "127.0.0.4"}:     ir.CodeInvalidArgument,
			{Host: "renamed", Address: "127.0.0.4"}:   ir.CodeInvalidArgument,
			{Host: "renamed"}:                         ir.CodeInvalidArgument,
			{Host: "renamed", AllowsSharedHost: true}: "",
			{Host: "node3", Address: "127.0.0.4"}:     "",
		} {
			_, err := o.resolveTarget(o.Registry().GetProcess("a-r1"), target)
			requireCode(t, err, expected)
		}
		return nil
	})
	requireNoError(t, err)
}

func TestUnanimousThresholdIsRefusedOnSeveralHosts(t *testing.T) {
	for hostCount, expected := range map[int]ir.Code{0: "", 4: ir.CodeInvalidArgument} {
		_, err := newFakeNetwork(t, hostCount).runChange(func(o *Operator) error {
			return o.Rotate(t.Context(), selectValidators(o), 4, Activation{})
		})
		requireCode(t, err, expected)
	}
}

func TestAddedLedgerSkipsAnAliasOfAHostWithProcesses(t *testing.T) {
	n := newFakeNetwork(t, 4)
	hosts := []byte("hosts: [{name: alias, address: 127.0.0.4, cores: 1}]")
	requireNoError(t, os.WriteFile(n.directory.GetHostsPath(), hosts, 0o600))
	_, err := n.runChange(func(o *Operator) error {
		return o.Extend(t.Context(), []topology.Ledger{{Name: "c", Replicas: 4}}, nil, Activation{})
	})
	requireNoError(t, err)
	for _, process := range n.registries["a"].Records().Processes {
		if process.Host == "alias" {
			t.Errorf("%s is on host alias, expected no process there", process.Name)
		}
	}
}
