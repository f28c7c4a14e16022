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

func TestBinariesOfARetiredLedgerAreCheckedWhileItRuns(t *testing.T) {
	n := newFakeNetwork(t, 4)
	if err := n.retire("b", Retirement{}); err != nil {
		t.Fatal(err)
	}
	n.replicaRulesVersion, n.ledgerRulesVersions = registry.RulesVersion+1, map[string]uint32{"b": registry.RulesVersion}
	checkRules := func(o *Operator) error { return o.checkRulesSupport(t.Context(), registry.RulesVersion+1, nil) }
	if _, err := n.runChange(checkRules); err == nil || !strings.Contains(err.Error(), "`hopgate down b`") {
		t.Fatalf("the error is %v, expected it to name the retired ledger b", err)
	}
	n.isDown["b"] = true
	if _, err := n.runChange(checkRules); err != nil {
		t.Fatalf("with b stopped the error is %v, expected none", err)
	}
}
