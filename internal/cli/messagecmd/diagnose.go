package messagecmd

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

type condition string

const (
	conditionOK condition = "ok"
	// conditionDegraded needs attention, but delays no message.
	conditionDegraded condition = "degraded"
	conditionStuck    condition = "stuck"
)

const (
	kindLedger = "ledger"
	// maxApplyLag is the lag above which a replica counts as degraded.
	maxApplyLag = 3 * time.Second
)

// finding is the condition of a ledger, a link, a stream or a channel.
type finding struct {
	Kind      string    `json:"kind"`
	Name      string    `json:"name"`
	Condition condition `json:"status"`
	Since     time.Time `json:"since,omitzero"`
	Reason    string    `json:"reason"`
}

// diagnoseNetwork returns a finding for every ledger and link, and for each stuck stream and channel.
func diagnoseNetwork(current *registry.Registry, probes map[ir.LedgerID]*ledgerProbe) []finding {
	var ledgers, links, traffic []finding
	for _, ledger := range current.Records().Ledgers {
		probe := probes[ledger.ID]
		ledgers = append(ledgers, diagnoseLedger(current, &ledger, probe))
		profiles := slices.DeleteFunc(slices.Clone(current.GetOutbound(ledger.ID)), func(profile *registry.Profile) bool {
			return profile.Link.Removed
		})
		for _, outbound := range probe.overview.GetOutbound() {
			if profile := current.GetProfile(ir.LinkID(outbound.Link.Id)); profile != nil && outbound.Link.Settlement {
				profiles = append(profiles, profile)
			}
		}
		for _, profile := range profiles {
			links = append(links, diagnoseLink(current, profile, probe, probes[profile.To.ID]))
		}
		traffic = append(traffic, diagnoseTraffic(ledger.Name, probe)...)
	}
	return slices.Concat(ledgers, links, traffic)
}

func diagnoseLedger(current *registry.Registry, ledger *registry.Ledger, probe *ledgerProbe) finding {
	var problems []string
	leader, answerCount := "unknown", 0
	for _, replica := range probe.replicas {
		switch {
		case replica.Err != nil:
			problems = append(problems, replica.Name+" does not answer")
			continue
		case replica.Recovering:
			problems = append(problems, replica.Name+" is recovering")
		case replica.ApplyLag > maxApplyLag:
			problems = append(problems, fmt.Sprintf("%s applies blocks %v late", replica.Name, replica.ApplyLag))
		}
		answerCount++
		if replica.IsLeader {
			leader = replica.Name
		}
	}
	result := finding{Kind: kindLedger, Name: ledger.Name, Condition: conditionOK}
	switch {
	case ir.GetCode(probe.err) == ir.CodeUnauthorized:
		result.Condition, result.Reason = conditionStuck, probe.err.Error()
		return result
	case probe.err != nil && answerCount == 0:
		result.Condition = conditionStuck
		result.Reason = "no replica answers; `hopgate up` starts them"
		return result
	case probe.err != nil:
		result.Condition, result.Reason = conditionStuck, strings.Join(append([]string{"no quorum serves reads"}, problems...), "; ")+"; `hopgate up` starts stopped replicas"
		return result
	case ledger.Paused:
		problems = append(problems, "the ledger is paused")
	case probe.overview.Revision < current.Revision():
		problems = append(problems, fmt.Sprintf("the ledger has registry revision %d of %d", probe.overview.Revision, current.Revision()))
	}
	summary := fmt.Sprintf("%d of %d replicas answer, leader %s, height %d", answerCount, len(probe.replicas), leader, probe.overview.Height)
	result.Reason = strings.Join(append(problems, summary), "; ")
	if len(problems) > 0 {
		result.Condition = conditionDegraded
	}
	return result
}

func diagnoseLink(current *registry.Registry, profile *registry.Profile, sender, receiver *ledgerProbe) finding {
	outbound := client.FindOutboundLink(sender.overview, profile.ID)
	inbound := client.FindInboundLink(receiver.overview, profile.ID)
	var cause string
	switch {
	case inbound.GetBlocked() != "":
		cause = inbound.Blocked
	case profile.Link.Paused:
		cause = "the link is paused"
	case profile.To.Paused:
		cause = profile.To.Name + " is paused"
	case receiver.err != nil:
		cause = profile.To.Name + " does not answer"
	case sender.err != nil:
		cause = profile.From.Name + " does not answer"
	}
	result := finding{Kind: "link", Name: current.FormatLink(profile.ID), Condition: conditionOK, Reason: cause}
	switch {
	case outbound.GetStalled():
		if cause == "" && inbound.GetCursor()+1 >= outbound.Next {
			cause = "the receiver has accepted them, but no relayer brings its cursor back; `hopgate ps` shows the relayers"
		}
		cause = cmp.Or(cause, "the relayers or the protocol's agents are down or late; `hopgate ps` shows them and `hopgate refusals` shows refused evidence")
		result.Condition, result.Since = conditionStuck, outbound.OldestTime.AsTime()
		result.Reason = fmt.Sprintf("%d batches (%d bytes) wait: %s", outbound.Next-outbound.First, outbound.Bytes, cause)
	case inbound.GetBlocked() != "":
		result.Condition = conditionStuck
		if inbound.BlockedSince != nil {
			result.Since = inbound.BlockedSince.AsTime()
		}
	case cause != "":
		result.Condition = conditionDegraded
	}
	return result
}

func diagnoseTraffic(ledgerName string, probe *ledgerProbe) (findings []finding) {
	for _, stream := range probe.overview.GetStreams() {
		if !client.IsStreamStuck(stream) {
			continue
		}
		findings = append(findings, finding{
			Kind: "stream", Name: ledgerName + "/" + stream.Destination + "/" + stream.Application, Condition: conditionStuck,
			Since: cmp.Or(stream.OverdueSince, stream.OldestTime).AsTime(),
			Reason: fmt.Sprintf("%d unsettled messages: %s; `hopgate messages --ledger %s --overdue` lists them",
				stream.Unsettled, cmp.Or(stream.NoPath, "outcomes are overdue and the source retries"), ledgerName),
		})
	}
	for _, channel := range probe.overview.GetStalledChannels() {
		findings = append(findings, finding{
			Kind:      "channel",
			Name:      channel.Source + "/" + ledgerName + "/" + channel.Application + " " + channel.Channel,
			Condition: conditionStuck,
			Since:     channel.Since.AsTime(),
			Reason:    fmt.Sprintf("%d messages of sender %q wait for message %d of the channel, which the source retries", channel.Waiting, channel.Sender, channel.WaitsFor),
		})
	}
	return findings
}
