package rollout

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/registry"
)

func TestRulesAreNotActivatedBesideAgentsOfAnEarlierRelease(t *testing.T) {
	n := newFakeNetwork(t, 4)
	n.agentRegistry, n.agentRulesVersion, n.replicaRulesVersion = n.registries["a"], registry.RulesVersion, registry.RulesVersion+1
	_, err := n.runChange(func(o *Operator) error { return o.ActivateRules(t.Context(), registry.RulesVersion+1) })
	if err == nil || !strings.Contains(err.Error(), "relayer-") {
		t.Fatalf("the error is %v, expected it to name a relayer", err)
	}
	n.requireAgreement(0)
}
