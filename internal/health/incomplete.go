package health

import (
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/registry"
)

// diagnoseIncompleteLists returns a finding for each list that ledger did not return whole, although it has
// returned its overview.
func (d *diagnosis) diagnoseIncompleteLists(ledger *registry.Ledger) (findings []Finding) {
	addFinding := func(kind Kind, listName string, err error) {
		if err != nil {
			problem := newProblem(CauseListIncomplete, "the list of the %s of %s is incomplete: %v", listName, ledger.Name, err)
			findings = append(findings, Finding{
				Kind: kind, Name: ledger.Name, Condition: Unknown, Ledgers: []string{ledger.Name},
				Problem: *problem.setRemedy("repeat the command"),
			})
		}
	}
	addFinding(KindEvidence, "refusals", d.Ledgers[ledger.Name].RefusalsErr)
	addFinding(KindChannel, "stalled and closed channels", d.Ledgers[ledger.Name].ChannelsErr)
	return findings
}

// CountUnlistedRefusals returns how many of the refusals that overview counts are not in refusals, which is the
// whole log and was read later. The result is too low by those that the log has gained in between.
func CountUnlistedRefusals(overview *client.Overview, refusals []client.Refusal) (count uint64) {
	for _, codeCount := range overview.GetRefusals() {
		count += codeCount
	}
	for _, refusal := range refusals {
		count -= min(count, refusal.Count)
	}
	return count
}
