package health

import (
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Relayers repeat batches in one short burst after a leader change or a takeover. More than this is a fault.
const (
	maxRepeatDuration   = 2 * probe.BurstGap
	maxRepeatsPerSecond = 20
)

// IsForgery reports whether a refusal with code, on a link, is of evidence that no correct process makes.
// Revocations, policy changes and races between relayers cause the other codes too.
func IsForgery(code ir.Code) bool {
	switch code {
	case ir.CodeMalformed, ir.CodeWrongEndpoint, ir.CodeBelowThreshold, ir.CodeInvalidSignature, ir.CodeBrokenChain,
		ir.CodeIncompleteChain, ir.CodeInvalidOutcome:
		return true
	}
	return false
}

// diagnoseEvidence returns the findings about what receiver has refused within Window.
func (d *diagnosis) diagnoseEvidence(receiver *registry.Ledger) (findings []Finding) {
	addFinding := func(since time.Time, problem *Problem) {
		findings = append(findings, Finding{
			Kind: KindEvidence, Name: receiver.Name, Condition: Degraded, Since: since, Problem: *problem,
			Ledgers: []string{receiver.Name},
		})
	}
	submitters := map[string]bool{}
	for _, name := range d.listMembers(receiver) {
		for _, burst := range d.Processes[name].Refusals {
			duration := burst.FirstAge - burst.LastAge
			rate := float64(burst.Count) / duration.Seconds()
			switch {
			case IsForgery(burst.Code) && burst.LastAge < d.Window:
				submitters[burst.Peer] = true
			case burst.Code == ir.CodeDuplicateBatch && burst.LastAge < probe.BurstGap &&
				duration > maxRepeatDuration && rate > maxRepeatsPerSecond:
				addFinding(d.Time.Add(-burst.FirstAge), d.addSubmitterRemedy(burst.Peer, newProblem(CauseRepeatedBatches,
					"%s submits %.0f batches per second that %s has already accepted; they are dropped and only cost CPU",
					burst.Peer, rate, receiver.Name)))
			}
		}
	}
	var forgeries []client.Refusal
	challenges := map[client.Link]time.Time{}
	for _, refusal := range d.Ledgers[receiver.Name].Refusals {
		switch {
		case refusal.Link == nil || d.Time.Sub(refusal.Time) > d.Window:
		case IsForgery(refusal.Code):
			forgeries = append(forgeries, refusal)
		case refusal.Code == ir.CodeClaimChallenged:
			challenges[*refusal.Link] = refusal.Time
		}
	}
	if len(forgeries) > 0 {
		addFinding(forgeries[0].Time, d.describeForgeries(receiver, forgeries, slices.Sorted(maps.Keys(submitters))))
	}
	for _, inbound := range d.Ledgers[receiver.Name].Overview.GetInbound() {
		link, profile := inbound.Link, d.Registry.GetProfile(ir.LinkID(inbound.Link.Id))
		at, isChallenged := challenges[client.Link{From: link.From, To: link.To, Protocol: link.Protocol}]
		// A challenge alone may be a watcher's error. Only the sender's certificate proves a claim false.
		if isChallenged && inbound.Counters["lies"] > 0 && profile != nil {
			problem := describeFreeze(profile, "a proposer of "+d.Registry.FormatLink(profile.ID)+
				" signed a false claim; a watcher challenged it, and nothing from it was executed")
			problem.Cause = CauseFalseClaim
			addFinding(at, problem)
		}
	}
	return findings
}

func (d *diagnosis) describeForgeries(receiver *registry.Ledger, forgeries []client.Refusal, submitters []string) *Problem {
	var count uint64
	codes, senders := map[string]bool{}, map[string]bool{}
	for _, refusal := range forgeries {
		count += refusal.Count
		codes[string(refusal.Code)], senders[refusal.Link.From] = true, true
	}
	problem := newProblem(CauseForgery, "%s refused %s in the name of %s (%s), and executed none",
		receiver.Name, formatCount(count, "forgery", "forgeries"),
		formatNames(slices.Sorted(maps.Keys(senders))), formatNames(slices.Sorted(maps.Keys(codes))))
	if len(submitters) > 0 {
		problem.Reason += "; submitted by " + formatNames(submitters)
		return d.addSubmitterRemedy(submitters[0], problem)
	}
	// No replica remembers refusing a submission, so the batches around the forged packets had valid signatures.
	link := forgeries[len(forgeries)-1].Link
	return problem.setRemedy("if the link's keys signed them, as `hopgate refusals --ledger "+receiver.Name+"` shows, run %s",
		"profile revoke --link "+link.From+","+link.To)
}

func (d *diagnosis) addSubmitterRemedy(submitter string, problem *Problem) *Problem {
	if d.Registry.GetProcess(submitter) == nil {
		return problem.setRemedy("stop the command that uses the credentials of " + netdir.OperatorTool +
			" in the operator's directory")
	}
	return problem.setRemedy("run %s and, in case its credentials are stolen, %s",
		"down "+submitter, "certificate revoke "+submitter)
}
