package topology_test

import "testing"

func TestLedgersOfOneRelayerShareTheirSignerGroups(t *testing.T) {
	current := buildPreset(t, "fallowmere", newOptions(1)).Registry
	type assignment struct{ relayer, role string }
	keySetNames := map[assignment]string{}
	for _, ledger := range current.Records().Ledgers {
		for _, profile := range current.GetOutbound(ledger.ID) {
			for role, keySet := range profile.KeySets {
				key := assignment{relayer: ledger.Relayers[0], role: role}
				if expected, ok := keySetNames[key]; ok && keySet.Name != expected {
					t.Errorf("%s has the key set %s, expected %s as for %v", ledger.Name, keySet.Name, expected, key)
				}
				keySetNames[key] = keySet.Name
			}
		}
	}
}
