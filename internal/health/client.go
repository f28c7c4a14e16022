package health

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const overloadRemedy = "end some of this client's connections or requests, or select another client with --client"

// diagnoseClients returns a finding for each reason for which ledger refuses the sends of some clients.
func (d *diagnosis) diagnoseClients(ledger *registry.Ledger) (findings []Finding) {
	addFinding := func(name string, problem *Problem) {
		if !slices.ContainsFunc(findings, func(other Finding) bool { return other.Reason == problem.Reason }) {
			findings = append(findings, Finding{
				Kind: KindClient, Name: name, Condition: OK, Problem: *problem, Ledgers: []string{ledger.Name},
			})
		}
	}
	for _, name := range d.listMembers(ledger) {
		for _, burst := range d.Processes[name].Refusals {
			isShare := burst.Code == ir.CodeBacklogFull || burst.Code == ir.CodeRateLimited
			if isShare && burst.IsClient && burst.LastAge < d.Window {
				problem := newProblem(CauseShareExhausted, "%s has refused writes of %s with %s",
					ledger.Name, burst.Name, burst.Code)
				problem.Remedy = "let its messages settle, lower its rate, or raise the limit with `hopgate ledger set`"
				if burst.Code == ir.CodeBacklogFull {
					problem.Remedy += "; no setting raises two limits: if its error names idempotency keys, send with another client " +
						"until they expire, and if its error names ordered channels, remove closed ones with `hopgate channel delete`"
				}
				addFinding(burst.Name, problem)
			}
		}
	}
	restore := d.Ledgers[ledger.Name].Overview.GetRestore()
	if owners := restore.GetUnreconciledOwners(); len(owners) > 0 {
		problem := newProblem(CauseUnreconciled, "%s was restored, and refuses the ordered sends of %s",
			ledger.Name, formatNames(owners))
		problem.Remedy = "stop each sender, and run `hopgate ledger reconcile " + ledger.Name +
			" --channels` with --sender CLIENT or --app NAME"
		addFinding(ledger.Name+" senders", problem)
	}
	if clients := restore.GetUnreconciledKeyClients(); len(clients) > 0 {
		problem := newProblem(CauseUnreconciled,
			"%s was restored, and refuses the new free-text idempotency keys and the earlier SDKs of %s", ledger.Name, formatNames(clients))
		problem.Remedy = "once a client repeats no write from before the restore, run `hopgate ledger reconcile " + ledger.Name +
			" --keys` with --sender CLIENT"
		addFinding(ledger.Name+" keys", problem)
	}
	return findings
}

// isClientRefusal reports whether err is a replica's refusal of the observing client.
func isClientRefusal(err error) bool {
	return ir.GetCode(err) == ir.CodeUnauthorized || ir.GetCode(err) == ir.CodeOverloaded
}

// diagnoseAccess returns the refusal for which the ledger called name could not be read, or nil.
func (d *diagnosis) diagnoseAccess(name string) *Problem {
	observed := d.Ledgers[name]
	if observed.Err == nil {
		return nil
	}
	if ir.GetCode(observed.Err) == ir.CodeUnauthorized {
		return newProblem(CauseUnauthorized, "%s refuses this client: %v", name, observed.Err).
			setRemedy("select another client with --client")
	}
	var refusal error
	answerCount := 0
	for _, replica := range observed.Replicas {
		if ir.GetCode(replica.Err) == ir.CodeOverloaded {
			refusal = replica.Err
		} else if replica.Err != nil {
			continue
		}
		answerCount++
	}
	if refusal == nil || answerCount <= len(observed.Replicas)/2 {
		return nil
	}
	return newProblem(CauseOverloaded, "%s refuses this client: %v", name, refusal).setRemedy(overloadRemedy)
}
