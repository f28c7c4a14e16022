package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// minFailureAge is how long a relayer's error must last to count as a cause. An election is shorter.
const minFailureAge = 5 * time.Second

// maxReleaseLag is how long a cursor may take to return beyond the finality delays. Relayers send one about every 5 s.
const maxReleaseLag = 15 * time.Second

// diagnoseLinks returns a finding for each link out of sender, and fills linkFaults.
func (d *diagnosis) diagnoseLinks(sender *registry.Ledger) (findings []Finding) {
	profiles := slices.Clone(d.Registry.GetOutbound(sender.ID))
	for _, outbound := range d.Ledgers[sender.Name].Overview.GetOutbound() {
		if profile := d.Registry.GetProfile(ir.LinkID(outbound.Link.Id)); profile != nil && outbound.Link.Settlement {
			profiles = append(profiles, profile)
		}
	}
	for _, profile := range profiles {
		if !profile.Link.Removed {
			findings = append(findings, d.diagnoseLink(profile))
		}
	}
	return findings
}

func (d *diagnosis) diagnoseLink(profile *registry.Profile) Finding {
	outbound := client.FindOutboundLink(d.Ledgers[profile.From.Name].Overview, profile.ID)
	inbound := client.FindInboundLink(d.Ledgers[profile.To.Name].Overview, profile.ID)
	ends := []string{profile.From.Name, profile.To.Name}
	finding := Finding{
		Kind: KindLink, Name: d.Registry.FormatLink(profile.ID), Condition: Degraded, Ledgers: ends, Link: profile.ID,
		AvoidedBy: d.avoidances[profile.ID].sources,
	}
	isAccepted := inbound.GetCursor()+1 >= outbound.GetNext()
	isReleasing := outbound.GetStalled() && inbound != nil &&
		d.estimateReleaseLag(outbound, inbound) < maxReleaseLag+profile.To.FinalityDelay.Std()+profile.From.FinalityDelay.Std()
	isStalled := outbound.GetStalled() && (!isAccepted || !isReleasing) // Late batches may only wait for the next cursor.
	var problem *Problem
	switch {
	case inbound.GetBlocked() != "":
		finding.Condition, problem = Stuck, describeFreeze(profile, inbound.Blocked)
		if inbound.BlockedSince != nil {
			finding.Since = inbound.BlockedSince.AsTime()
		}
	case profile.Link.Paused:
		problem = newProblem(CausePaused, "the link between %s and %s is paused", ends[0], ends[1]).
			setRemedy("run %s", fmt.Sprint("link resume ", profile.Link.ID))
	default:
		problem = cmp.Or(
			d.ledgerFaults[ends[1]],
			d.ledgerFaults[ends[0]],
			d.findAgentFault(profile, isStalled),
			d.findRelayerFailure(profile),
			d.findWatcherFailure(profile),
		)
	}
	if isStalled {
		if inbound.GetWindowEnd() != nil && isReleasing {
			problem = cmp.Or(problem, d.findExtendedWindow(profile, inbound.WindowEnd.AsTime()))
		}
		problem = cmp.Or(problem, d.diagnoseSlowDisks(profile.To), d.diagnoseSlowDisks(profile.From),
			describeLateRelay(profile, isAccepted))
	}
	if problem == nil {
		finding.Condition = OK
		if refusal := cmp.Or(d.diagnoseAccess(ends[0]), d.diagnoseAccess(ends[1])); refusal != nil {
			finding.Condition, finding.Problem = Unknown, *refusal
		} else if congestion := d.diagnoseCongestion(ends[0], profile.ID); congestion != nil {
			finding.Condition, finding.Problem = Degraded, *congestion
		} else if finding.AvoidedBy != nil {
			d.avoidances[profile.ID].describeAvoidance(profile, &finding)
		}
		return finding
	}
	d.linkFaults[profile.ID], finding.Problem = problem, *problem
	finding.Messages = &MessageQuery{MessageFilter: client.MessageFilter{Via: ends}}
	if isStalled && problem.Cause != CauseWindowExtended {
		finding.Condition, finding.Since = Stuck, outbound.OldestTime.AsTime()
		finding.Problem = *problem.addPrefix("%s (%d bytes) waiting: ",
			formatCount(outbound.Next-outbound.First, "batch", "batches"), outbound.Bytes)
	}
	return finding
}

// estimateReleaseLag returns for how long the receiver has accepted batches that the sender still holds, if they were
// sent at an even rate.
func (d *diagnosis) estimateReleaseLag(outbound *hopgatev1.OutboundLink, inbound *hopgatev1.InboundLink) time.Duration {
	if inbound.Cursor < outbound.First {
		return 0
	}
	newestTime := d.Time
	if outbound.NewestTime != nil {
		newestTime = outbound.NewestTime.AsTime()
	}
	acceptedShare := float64(inbound.Cursor+1-outbound.First) / float64(max(outbound.Next-outbound.First, 1))
	return max(time.Duration(acceptedShare*float64(newestTime.Sub(outbound.OldestTime.AsTime()))), d.Time.Sub(inbound.AcceptedAt.AsTime()))
}

func describeFreeze(profile *registry.Profile, reason string) *Problem {
	keySet := cmp.Or(profile.KeySets[optimistic.RoleProposer], profile.Validators)
	return newProblem(CauseLinkFrozen, "%s", reason).setRemedy("replace the keys with %s, then run %s",
		"profile revoke "+keySet.Name, fmt.Sprint("link unfreeze ", profile.Link.ID))
}

// findExtendedWindow returns nil unless the window of the link's overdue batch, which ends at windowEnd, explains it.
func (d *diagnosis) findExtendedWindow(profile *registry.Profile, windowEnd time.Time) *Problem {
	if d.Time.After(windowEnd.Add(profile.To.FinalityDelay.Std() + minFailureAge)) {
		return nil
	}
	problem := newProblem(CauseWindowExtended,
		"an outage of %s or of the watchers, or a late claim, has extended the challenge window to %s",
		profile.To.Name, windowEnd.UTC().Format(time.RFC3339))
	problem.Remedy = "wait for the end of the window"
	return problem
}

func describeLateRelay(profile *registry.Profile, isAccepted bool) *Problem {
	reason := "no relayer reports an error, so the link is catching up or overloaded"
	if isAccepted {
		reason = "the receiver has accepted them, but its cursor has not come back"
	}
	problem := newProblem(CauseRelayLate, "%s", reason)
	problem.Remedy = "if the count does not fall, check the CPU and the logs of " + formatNames(profile.GetRelayers())
	return problem
}

// findAgentFault returns the problem of a group of agents that has too few working members for the link, or nil.
// Agents work around most partitions, so those count only if the link isStalled.
func (d *diagnosis) findAgentFault(profile *registry.Profile, isStalled bool) *Problem {
	var peers []string
	if isStalled {
		peers = slices.Concat(d.listMembers(profile.From), d.listMembers(profile.To), profile.GetRelayers())
	}
	checkGroup := func(role string, members []string, requiredCount int) *Problem {
		var first *Problem
		workingCount := len(members)
		for _, name := range members {
			if problem := d.findOutage(name, peers); problem != nil {
				first = cmp.Or(first, problem)
				workingCount--
			}
		}
		if first == nil || workingCount >= requiredCount {
			return nil
		}
		return first.addPrefix("the link needs %d of its %d %ss and has %d: ",
			requiredCount, len(members), role, workingCount)
	}
	problem := checkGroup(registry.RoleRelayer, profile.GetRelayers(), 1)
	for _, role := range slices.Sorted(maps.Keys(profile.KeySets)) {
		keySet := profile.KeySets[role]
		problem = cmp.Or(problem, checkGroup(role, keySet.Members, keySet.GetEpoch(keySet.Active).Threshold))
	}
	return problem
}

// findRelayerFailure returns the lasting error that one of the link's relayers reports, or nil.
func (d *diagnosis) findRelayerFailure(profile *registry.Profile) *Problem {
	for _, name := range profile.GetRelayers() {
		if failure := d.findLinkFailure(profile, name); failure != nil {
			return describeRelayerFailure(profile, name, *failure)
		}
	}
	return nil
}

// findLinkFailure returns the lasting error that the process name reports for the link, or nil.
func (d *diagnosis) findLinkFailure(profile *registry.Profile, name string) *probe.LinkFailure {
	for _, failure := range d.Processes[name].LinkFailures {
		if failure.Link == profile.ID && failure.Age >= minFailureAge && failure.Error != nil {
			return &failure
		}
	}
	return nil
}

// findWatcherFailure returns a problem if fewer watchers than the link's threshold have no lasting error, or nil.
func (d *diagnosis) findWatcherFailure(profile *registry.Profile) *Problem {
	keySet := profile.KeySets[optimistic.RoleWatcher]
	if keySet == nil {
		return nil
	}
	workingCount := len(keySet.Members)
	for _, name := range keySet.Members {
		failure := d.findLinkFailure(profile, name)
		if failure == nil {
			continue
		}
		if workingCount--; workingCount < keySet.GetEpoch(keySet.Active).Threshold {
			problem := newProblem(CauseWatchersFailing, "%s reports %v", name, failure.Error)
			problem.Remedy = "remove the cause that the error names; see the logs of " + formatNames(keySet.Members)
			return problem
		}
	}
	return nil
}

func describeRelayerFailure(profile *registry.Profile, relayer string, failure probe.LinkFailure) *Problem {
	if !failure.IsRefusal {
		return newProblem(CauseEvidenceMissing, "%s gets no signatures for the batches: %v", relayer, failure.Error).
			setRemedy("install the current keys on the signers' hosts, then run %s", "registry resume --keys-installed")
	}
	problem := newProblem(CauseBatchesRefused, "%s refuses the batches that %s delivers: %v",
		profile.To.Name, relayer, failure.Error)
	switch failure.Error.Code {
	case ir.CodeUnknownLink, ir.CodeUnknownEpoch, ir.CodeInactiveProfile:
		return problem.setRemedy("give every ledger the newest revision with %s", "registry resume")
	}
	problem.Remedy = "remove the cause that " + profile.To.Name + " names; the relayer keeps trying"
	return problem
}
