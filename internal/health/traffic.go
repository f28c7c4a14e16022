package health

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// maxOutcomeDelay is how long after the round trip of its path an outcome is overdue.
const maxOutcomeDelay = 3 * time.Second

// newStreamFinding returns a stuck finding whose Messages are those of a stream.
func newStreamFinding(kind Kind, source, destination, application string) Finding {
	filter := client.MessageFilter{Source: source, Destination: destination, Application: application}
	return Finding{
		Kind: kind, Name: source + "/" + destination + "/" + application, Condition: Stuck,
		Ledgers: []string{source, destination}, Messages: &MessageQuery{MessageFilter: filter},
	}
}

// formatMessageID returns the ID of the message with sequence in the stream of query, or "" for sequence 0.
func (d *diagnosis) formatMessageID(query *MessageQuery, sequence uint64) string {
	ends, err := d.Registry.ResolveLedgers([]string{query.Source, query.Destination})
	if sequence == 0 || err != nil {
		return ""
	}
	stream := ir.Stream{Source: ends[0], Destination: ends[1], Application: query.Application}
	return d.Registry.FormatMessageID(ir.MessageID{Stream: stream, Sequence: sequence})
}

func (d *diagnosis) diagnoseStreams(source *registry.Ledger) (findings []Finding) {
	for _, stream := range d.Ledgers[source.Name].Overview.GetStreams() {
		findings = append(findings, d.diagnoseOutcomes(source, stream)...)
		if client.IsStreamOverdue(stream) || d.isLateBehindStops(source, stream) {
			finding := newStreamFinding(KindStream, source.Name, stream.Destination, stream.Application)
			finding.Since = cmp.Or(stream.OverdueSince, stream.OldestTime).AsTime()
			finding.Problem = *d.explainStream(source, stream).
				addPrefix("%s unsettled: ", formatMessageCount(stream.Unsettled))
			findings = append(findings, finding)
		}
	}
	return findings
}

// isLateBehindStops reports whether the stream's oldest message is late, and source knows of a stopped link on each
// path. It withholds new messages then. Those have no timeout, so the stream need not have OverdueSince.
func (d *diagnosis) isLateBehindStops(source *registry.Ledger, stream *hopgatev1.Stream) bool {
	isStopped := map[ir.LinkID]bool{}
	for _, entry := range d.Ledgers[source.Name].Overview.GetAvoidedLinks() {
		if entry.Cause == ir.LinkUnreachable.String() || entry.Cause == ir.LinkStalled.String() {
			isStopped[ir.LinkID(entry.GetLink().GetId())] = true
		}
	}
	request, ok := d.newRouteRequest(source, stream)
	if !ok || len(isStopped) == 0 || stream.Unsettled <= stream.NeedsResolution {
		return false
	}
	countStops := func(route routing.Route) (stopCount int) {
		for _, link := range route.Path.Links() {
			if isStopped[link] {
				stopCount++
			}
		}
		return stopCount
	}
	route, ok := routing.FindAlternate(d.Registry, request, math.MaxInt64, countStops)
	return ok && countStops(route) > 0 && d.Time.Sub(stream.OldestTime.AsTime()) > 2*route.Floor.Std()+maxOutcomeDelay
}

// newRouteRequest returns the request for the paths that the stream's application allows, or false for an unknown destination.
func (d *diagnosis) newRouteRequest(source *registry.Ledger, stream *hopgatev1.Stream) (routing.Request, bool) {
	destination := d.Registry.GetLedgerByName(stream.Destination)
	if destination == nil {
		return routing.Request{}, false
	}
	request := routing.Request{Source: source.ID, Destination: destination.ID}
	if application := d.Registry.GetApplication(stream.Application); application != nil {
		request.Policies = []*ir.Policy{&application.Policy}
	}
	return request, true
}

// explainStream returns the cause for which a stream is overdue or has no path.
func (d *diagnosis) explainStream(source *registry.Ledger, stream *hopgatev1.Stream) *Problem {
	if problem := d.ledgerFaults[stream.Destination]; problem != nil {
		return problem
	}
	if stream.NoPath != "" {
		return newProblem(CauseNoPath, "%s", stream.NoPath).
			setRemedy("resume the paused links or ledgers, add a link, or relax the policy; " +
				"otherwise the messages expire")
	}
	for _, state := range d.Ledgers[stream.Destination].Overview.GetApplications() {
		if state.Name == stream.Application && state.DeferredCount > 0 {
			return d.describeDeferral(stream.Destination, state)
		}
	}
	return cmp.Or(
		describeFullHistory(d.Ledgers[stream.Destination].Overview),
		d.findPathFault(source, stream),
		newProblem(CauseOverdue, "outcomes are overdue and the source retries").
			setRemedy("list the messages, which shows where each one waits"),
	)
}

// findPathFault returns the first fault on the stream's preferred path or on its way back, or nil.
func (d *diagnosis) findPathFault(source *registry.Ledger, stream *hopgatev1.Stream) *Problem {
	request, ok := d.newRouteRequest(source, stream)
	if !ok || len(d.linkFaults)+len(d.silentPeers) == 0 {
		return nil
	}
	route, _ := routing.FindPreferred(d.Registry, request) // After an error the path is empty.
	for _, link := range route.Path.Links() {
		if problem := cmp.Or(d.linkFaults[link], d.linkFaults[link.Reverse()]); problem != nil {
			return problem.addPrefix("on the preferred path, ")
		}
	}
	// A stream is overdue before its link counts as stalled, and only a stalled link reports a partition.
	for _, link := range route.Path.Links() {
		if problem := d.findAgentFault(d.Registry.GetProfile(link), true); problem != nil {
			return problem.addPrefix("on the preferred path, at %s, ", d.Registry.FormatLink(link))
		}
	}
	return nil
}

func (d *diagnosis) diagnoseApplications(ledger *registry.Ledger) (findings []Finding) {
	overview := d.Ledgers[ledger.Name].Overview
	for _, state := range overview.GetApplications() {
		finding := Finding{
			Kind:      KindApplication,
			Name:      ledger.Name + "/" + state.Name,
			Condition: Stuck,
			Ledgers:   []string{ledger.Name},
		}
		switch {
		case state.MigrationError != "" || state.DeferredCount+state.DeferredCallbackCount > 0:
			finding.Problem = *d.describeDeferral(ledger.Name, state)
		case state.Version < state.TargetVersion:
			finding.Condition = OK
			finding.Problem = *newProblem(CauseMigrating, "migrates from version %d to %d; %d keys are done",
				state.Version, state.TargetVersion, state.MigratedKeys)
		default:
			continue
		}
		if state.DeferredSince != nil {
			finding.Since = state.DeferredSince.AsTime()
		}
		isOwn := func(stream *hopgatev1.DeferredStream) bool { return stream.Application == state.Name }
		if index := slices.IndexFunc(overview.DeferredStreams, isOwn); index >= 0 {
			first := overview.DeferredStreams[index]
			finding.Messages = newStreamFinding(KindStream, first.Source, ledger.Name, state.Name).Messages
			finding.MessageID = d.formatMessageID(finding.Messages, first.FirstSequence)
			finding.Messages.Source = ""
		}
		findings = append(findings, finding)
	}
	return findings
}

func (d *diagnosis) describeDeferral(ledgerName string, state *hopgatev1.ApplicationState) *Problem {
	if state.MigrationError != "" {
		return newProblem(CauseMigrationFailed, "the migration of %s on %s from version %d to %d has stopped: %s",
			state.Name, ledgerName, state.Version, state.TargetVersion, state.MigrationError).
			setRemedy(fmt.Sprintf("repair that key with a call, or install a version %d with CorrectedMigrations[%d] "+
				"and the failed Migrate unchanged; then run %%s", state.TargetVersion+1, state.Version+1),
				"application upgrade "+state.Name)
	}
	deferred := formatMessageCount(state.DeferredCount)
	if state.DeferredCallbackCount > 0 {
		deferred += " and " + formatCount(state.DeferredCallbackCount, "outcome callback", "outcome callbacks")
	}
	problem := newProblem(CauseDeferred, "%s on %s defers %s: %s",
		state.Name, ledgerName, deferred, state.DeferralReason)
	problem.Remedy = "remove the cause that the application names; the messages then execute"
	if state.Name == inbox.Name {
		problem.Remedy = "consume the entries, and release them with " +
			"`hopgate inbox --ledger " + ledgerName + " --commit CURSOR`"
		if group := findSlowestGroup(d.Ledgers[ledgerName].Overview); group != nil {
			problem = problem.addPrefix("%s; ", describeGroupLag(group))
			problem.Remedy = formatGroupRemedy(ledgerName, group)
		}
	}
	return problem
}

// diagnoseChannels returns the stalled channels into ledger, and the closed ones out of it.
func (d *diagnosis) diagnoseChannels(ledger *registry.Ledger) (findings []Finding) {
	overview := d.Ledgers[ledger.Name].Overview
	setChannel := func(finding *Finding, sender, channel string, sequence uint64) {
		finding.Name += " " + channel
		finding.Messages.Sender, finding.Messages.Channel = sender, channel
		finding.MessageID = d.formatMessageID(finding.Messages, sequence)
	}
	for _, channel := range overview.GetStalledChannels() {
		finding := newStreamFinding(KindChannel, channel.Source, ledger.Name, channel.Application)
		setChannel(&finding, channel.Sender, channel.Channel, channel.BlockerSequence)
		finding.Since = channel.Since.AsTime()
		finding.Problem = *newProblem(CauseChannelStalled, "%s waiting for %s, which the source retries",
			formatMessageCount(channel.Waiting), cmp.Or(finding.MessageID, "the channel's oldest undecided message")).
			setRemedy("repair what that message waits for; cancelling it instead closes the channel")
		findings = append(findings, finding)
	}
	for _, channel := range overview.GetClosedChannels() {
		if destination := d.Registry.GetLedgerByName(channel.Destination); destination != nil && destination.Phase == registry.PhaseRetired {
			continue
		}
		finding := newStreamFinding(KindChannel, ledger.Name, channel.Destination, channel.Application)
		setChannel(&finding, channel.Sender, channel.Channel, channel.FailedSequence)
		finding.Condition, finding.Messages.Failed, finding.Messages.MinSequence = OK, true, channel.FailedSequence
		finding.Problem = *newProblem(CauseChannelClosed, "closed because %s failed",
			cmp.Or(finding.MessageID, "a message")).
			setRemedy("send the failed messages again, on a new channel or after `hopgate channel delete`")
		if channel.Sender == "" {
			finding.Remedy = "the application owns the channel, and may have resent on another; " +
				"once it needs no repair, remove this one with `hopgate channel delete --sender=`"
		}
		// A restore closes only clients' channels, and records no failed message.
		if channel.FailedSequence == 0 && channel.Sender != "" && ledger.Incarnation > 0 {
			finding.Problem = *newProblem(CauseChannelClosed,
				"closed, and the restore of %s may have lost messages of it", ledger.Name).
				setRemedy("send the lost and failed messages again, on a new channel or after `hopgate channel delete`")
		}
		findings = append(findings, finding)
	}
	return findings
}
