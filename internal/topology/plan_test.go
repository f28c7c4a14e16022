package topology_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

const plannedTopology = `ledgers:
  - {name: a, replicas: 4}
  - {name: b, replicas: 5, rate_limit: 9}
links:
  - {between: [a, b], protocol: optimistic}
  - {between: [a, b], protocol: committee}
clients:
  - {name: shop}
applications:
  - {name: inbox, policy: {max_hops: 2}}
`

func planText(t *testing.T, current *registry.Registry, text string) (*topology.Plan, error) {
	t.Helper()
	edited, err := topology.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return topology.NewPlan(current, edited, newOptions(2))
}

func TestExportBuildsTheSameNetworkAndPlansNothing(t *testing.T) {
	for _, preset := range []string{topology.PresetDemo, topology.PresetFallowmere} {
		network := buildPreset(t, preset, newOptions(1))
		encoded, err := topology.Format(topology.Export(network.Registry, newOptions(1)))
		if err != nil {
			t.Fatal(err)
		}
		rebuilt, err := buildText(string(encoded))
		if err != nil || !reflect.DeepEqual(rebuilt.Manifest, network.Manifest) {
			t.Errorf("the export of %s builds another manifest: %v", preset, err)
		}
		if plan, err := planText(t, network.Registry, string(encoded)); err != nil || len(plan.Steps) > 0 {
			t.Errorf("the export of %s plans %+v, %v, expected no step", preset, plan, err)
		}
	}
}

func TestPlanOfEachEdit(t *testing.T) {
	network, err := buildText(plannedTopology)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ old, replacement, steps, omissions, problem string }{
		{old: "[a, b], protocol: optimistic", replacement: "[b, a], protocol: Optimistic, challenge_window_ms: 600000"},
		{old: "committee", replacement: "committee, signers: {attestor: {size: 7, threshold: 5}}"},
		{old: "replicas: 5", replacement: "replicas: 5, block_interval_ms: 70"},
		{old: "replicas: 5", replacement: "replicas: 5, block_interval_ms: 80", problem: "cannot change from 5, 0 and 70"},
		{old: "links:", replacement: "  - {name: c, replicas: 4}\nlinks:", steps: "add ledger c"},
		{old: ", rate_limit: 9", steps: "change the settings of ledger b"},
		{old: "committee", replacement: "committee, rate_limit: 5", steps: "change the rate limit of link 4 (a-b, committee) from 0 to 5"},
		{old: "optimistic", replacement: "optimistic, challenge_window_ms: 5", steps: "add link a-b (optimistic)", omissions: "remove link 2 (a-b, optimistic)"},
		{old: "shop", replacement: "shop, role: reader", steps: "give client shop the role reader"},
		{old: "shop", replacement: "bank", steps: "add client bank with the role writer", omissions: "revoke client shop"},
		{old: "max_hops: 2", replacement: "max_hops: 3", steps: "change the policy of application inbox"},
		{old: "  - {name: inbox, policy: {max_hops: 2}}\n", omissions: "lift the policy of application inbox"},
		{old: "replicas: 5", replacement: "replicas: 7", problem: `line 3: ledger "b": replicas`},
		{old: "shop", replacement: "Shop", problem: `line 8: client "Shop": the network spells it "shop"`},
		{old: "max_hops: 2", replacement: "excluded_ledgers: [c]", problem: `line 10: application "inbox": unknown ledger "c"`},
		{old: "protocol: committee", replacement: "protocol: optimistic, challenge_window_ms: 600000", problem: "line 6: link"},
		{old: plannedTopology, replacement: "ledgers: [{name: a, replicas: 4}]", problem: "hopgate ledger retire b"},
	} {
		plan, err := planText(t, network.Registry, strings.Replace(plannedTopology, test.old, test.replacement, 1))
		if test.problem != "" || err != nil {
			if err == nil || test.problem == "" || !strings.Contains(err.Error(), test.problem) {
				t.Errorf("%q: the error is %v, expected %q", test.replacement, err, test.problem)
			}
			continue
		}
		if strings.Join(plan.Steps, "") != test.steps+test.omissions || strings.Join(plan.Omissions, "") != test.omissions {
			t.Errorf("%q: the steps are %q with the omissions %q, expected %q and %q", test.replacement, plan.Steps, plan.Omissions, test.steps, test.omissions)
		}
	}
}

// `profile rotate --threshold` can give two links of one pair the same description.
func TestLinksWithEqualDescriptionsAreOneItem(t *testing.T) {
	network, err := buildText(strings.Replace(plannedTopology, "optimistic", "committee, signers: {attestor: {size: 7, threshold: 6}}", 1))
	if err != nil {
		t.Fatal(err)
	}
	manifest := network.Manifest
	for index := range manifest.KeySets {
		if epoch := &manifest.KeySets[index].Epochs[0]; epoch.Threshold == 6 {
			epoch.Threshold = 5
		}
	}
	current, err := registry.New(manifest)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := topology.Format(topology.Export(current, newOptions(1)))
	if err != nil {
		t.Fatal(err)
	}
	if plan, err := planText(t, current, string(encoded)); err != nil || len(plan.Steps) > 0 {
		t.Errorf("the export plans %+v, %v, expected no step", plan, err)
	}
}

func TestAssessmentNamesSmallHostsAndFatalLosses(t *testing.T) {
	assess := func(hosts []topology.Host) *topology.Assessment {
		options := newOptions(1)
		options.Hosts = hosts
		return topology.AssessHosts(buildPreset(t, topology.PresetFallowmere, options).Registry.Records(), hosts)
	}
	expected := []string{"The loss of any one host stops nothing.", "The loss of any one site stops nothing."}
	if lines := assess(newHosts(64, 8)).Describe(); !slices.Equal(lines, expected) {
		t.Errorf("64 hosts in 8 sites give %q, expected %q", lines, expected)
	}
	small := assess(newHosts(4, 1))
	if len(small.SmallHosts) != 4 || len(small.HostLosses) > 0 || !slices.Contains(small.SiteLosses["0"], "hub-a-validators") {
		t.Errorf("4 hosts in one site give %+v, expected 4 small hosts and a site whose loss stops hub-a", small)
	}
}

func TestNewLinkHasTheFilesSignersAndNotTheNetworks(t *testing.T) {
	text := strings.Replace(plannedTopology, "committee", "committee, signers: {attestor: {size: 4, threshold: 3}}", 1)
	network, err := buildText(text)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := planText(t, network.Registry, strings.Replace(text, "links:", "  - {name: c, replicas: 4}\nlinks:\n  - {between: [a, c], protocol: committee}", 1))
	if err != nil {
		t.Fatal(err)
	}
	extension, err := topology.Extend(network.Registry, plan.Ledgers, plan.Links, newOptions(3))
	if err != nil || !slices.ContainsFunc(extension.Records.KeySets, func(keySet registry.KeySet) bool { return len(keySet.Members) == 7 }) {
		t.Errorf("the extension adds no committee of the default size 7: %v", err)
	}
}
