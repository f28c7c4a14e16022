package health

import (
	"fmt"
	"slices"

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
				Problem: *problem.setRemedy("lower the load if it is high, finish any upgrade of its replicas, and repeat the command"),
			})
		}
	}
	addFinding(KindEvidence, "refusals", d.Ledgers[ledger.Name].RefusalsErr)
	addFinding(KindChannel, "stalled and closed channels", d.Ledgers[ledger.Name].ChannelsErr)
	addFinding(KindRegistry, "revisions", d.Ledgers[ledger.Name].RevisionsErr)
	if observed := d.Ledgers[ledger.Name]; observed.ChannelsErr == nil && len(observed.Overview.GetNextChannelToken()) > 0 {
		problem := newProblem(CauseListIncomplete, "%s has more closed channels than the %d that were read", ledger.Name, len(observed.Overview.ClosedChannels))
		findings = append(findings, Finding{
			Kind: KindChannel, Name: ledger.Name, Condition: OK, Ledgers: []string{ledger.Name},
			Problem: *problem.setRemedy("`hopgate health --all` and the explorer's page of channels list them all"),
		})
	}
	return findings
}

// OmitsClosedChannels reports whether f says that the observation has reached its limit of closed channels.
func (f Finding) OmitsClosedChannels() bool {
	return f.Cause == CauseListIncomplete && f.Condition == OK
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

// DescribeUnlistedRefusals returns the warning for a CountUnlistedRefusals above 0, or "".
func DescribeUnlistedRefusals(overview *client.Overview, refusals []client.Refusal) string {
	if count := CountUnlistedRefusals(overview, refusals); count > 0 {
		return fmt.Sprintf("the list lacks %d refusals; %s keeps only its newest entries, and a sample of those that "+
			"a client can repeat at will", count, overview.Ledger)
	}
	return ""
}

// DescribeUnknownSenders returns a warning if failures may have messages of another client than that of filter, or "".
func DescribeUnknownSenders(filter client.MessageFilter, failures []client.FailedMessage) string {
	if filter.Sender != "" && slices.ContainsFunc(failures, func(f client.FailedMessage) bool { return f.Sender == "" && f.Caller == "" }) {
		return fmt.Sprintf("the list includes messages whose client is not recorded, which may not be those of %s: "+
			"the source has pruned them, or settled them below rules version 4", filter.Sender)
	}
	return ""
}
