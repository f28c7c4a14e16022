package health

import (
	"cmp"
	"maps"
	"slices"
	"strings"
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
	var forgedSubmissions []probe.RefusalBurst
	for _, name := range d.listMembers(receiver) {
		for _, burst := range d.Processes[name].Refusals {
			duration := burst.FirstAge - burst.LastAge
			rate := float64(burst.Count) / duration.Seconds()
			switch {
			case IsForgery(burst.Code) && burst.LastAge < d.Window:
				forgedSubmissions = append(forgedSubmissions, burst)
			case burst.Code == ir.CodeDuplicateBatch && burst.LastAge < probe.BurstGap &&
				duration > maxRepeatDuration && rate > maxRepeatsPerSecond+d.getRacingRate(burst.Submitter, receiver):
				problem := newProblem(CauseRepeatedBatches, "%s submits %.0f batches per second that %s has already "+
					"accepted; they are dropped and only cost CPU", burst.Name, rate, receiver.Name)
				addFinding(d.Time.Add(-burst.FirstAge), d.addSubmitterRemedy(burst.Submitter, problem))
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
		addFinding(forgeries[0].Time, d.describeForgeries(receiver, forgeries, forgedSubmissions))
	}
	for _, inbound := range d.Ledgers[receiver.Name].Overview.GetInbound() {
		link, profile := inbound.Link, d.Registry.GetProfile(ir.LinkID(inbound.Link.Id))
		at, isChallenged := challenges[client.Link{From: link.From, To: link.To, Protocol: link.Protocol}]
		// A challenge alone may be a watcher's error. Only the sender's certificate proves a claim false.
		if inbound.FalseClaimAt != nil {
			at = inbound.FalseClaimAt.AsTime()
		}
		if isChallenged && inbound.Counters["lies"] > 0 && d.Time.Sub(at) <= d.Window && profile != nil {
			problem := describeFreeze(profile, "a proposer of "+d.Registry.FormatLink(profile.ID)+
				" signed a false claim; a watcher challenged it, and nothing from it was executed")
			problem.Cause = CauseFalseClaim
			addFinding(at, problem)
		}
	}
	return findings
}

// getRacingRate returns the batches per second that submitter can lose to the other relayers of its links into receiver.
// A link's primary and standby both deliver while each is often the faster, and a link has a batch per block.
func (d *diagnosis) getRacingRate(submitter probe.Submitter, receiver *registry.Ledger) (rate float64) {
	for _, sender := range d.Registry.Records().Ledgers {
		for _, profile := range d.Registry.GetOutbound(sender.ID) {
			if profile.To.ID == receiver.ID && !submitter.IsClient && slices.Contains(profile.GetRelayers(), submitter.Name) {
				rate += 1 / cmp.Or(sender.BlockInterval, registry.DefaultBlockInterval).Std().Seconds()
			}
		}
	}
	return rate
}

func (d *diagnosis) describeForgeries(
	receiver *registry.Ledger, forgeries []client.Refusal, submissions []probe.RefusalBurst,
) *Problem {
	var count uint64
	codes, senders := map[string]bool{}, map[string]bool{}
	for _, refusal := range forgeries {
		count += refusal.Count
		codes[string(refusal.Code)], senders[refusal.Link.From] = true, true
	}
	countText := formatCount(count, "forgery", "forgeries")
	if oldest := d.Ledgers[receiver.Name].Refusals[0]; oldest.Index > 1 && d.Time.Sub(oldest.Time) <= d.Window {
		countText = "at least " + countText // The log has dropped entries of the window.
	}
	problem := newProblem(CauseForgery, "%s refused %s in the name of %s (%s), and executed none",
		receiver.Name, countText,
		formatNames(slices.Sorted(maps.Keys(senders))), formatNames(slices.Sorted(maps.Keys(codes))))
	submitters, submittedCodes := map[string]bool{}, map[ir.Code]bool{}
	for _, burst := range submissions {
		submitters[burst.Name], submittedCodes[burst.Code] = true, true
	}
	if len(submissions) > 0 {
		problem.Reason += "; submitted by " + formatNames(slices.Sorted(maps.Keys(submitters)))
		latest := slices.MinFunc(submissions, func(a, b probe.RefusalBurst) int {
			return cmp.Compare(a.LastAge, b.LastAge)
		})
		d.addSubmitterRemedy(latest.Submitter, problem)
	}
	// A forgery that no submission was refused for was inside a batch with valid signatures, unless a restart has
	// erased that count.
	lacksSubmission := func(r client.Refusal) bool { return !submittedCodes[r.Code] }
	if index := slices.IndexFunc(forgeries, lacksSubmission); index >= 0 {
		link := forgeries[index].Link
		revocation := new(Problem).setRemedy("if the link's keys signed a forged packet, run %s",
			"profile revoke --link "+link.From+","+link.To)
		problem.Remedy = strings.TrimPrefix(problem.Remedy+"; "+revocation.Remedy, "; ")
		problem.Commands = append(problem.Commands, revocation.Commands...)
	}
	return problem
}

func (d *diagnosis) addSubmitterRemedy(submitter probe.Submitter, problem *Problem) *Problem {
	if submitter.IsClient {
		return problem.setRemedy("stop that client's program, or run %s", "client revoke "+submitter.Name)
	}
	if d.Registry.GetProcess(submitter.Name) == nil {
		return problem.setRemedy("stop the command that uses the credentials of " + netdir.OperatorTool +
			" in the operator's directory")
	}
	return problem.setRemedy("run %s and, in case its credentials are stolen, %s",
		"down "+submitter.Name, "certificate revoke "+submitter.Name)
}
