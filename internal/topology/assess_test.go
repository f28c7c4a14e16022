package topology_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
)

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
