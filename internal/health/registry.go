package health

import (
	"math"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/registry"
)

// diagnoseVersions returns a finding for the rules, and for each application, of which the replicas' binaries
// have a newer version than the registry. Its condition is OK, so that `health --strict` can precede an activation.
func (d *diagnosis) diagnoseVersions() (findings []Finding) {
	checkVersion := func(name string, active uint32, command string, getLinked func(probe.Replica) uint32) {
		linked := uint32(math.MaxUint32)
		for process, observed := range d.Processes {
			if d.ledgersByReplica[process] != nil && observed.Err == nil {
				linked = min(linked, getLinked(observed.Replica))
			}
		}
		if linked > active && linked != math.MaxUint32 {
			problem := newProblem(CauseVersionInactive, "version %d is active, and the replicas' binary has version %d",
				active, linked).setRemedy("once every host has this binary, run %s", command)
			findings = append(findings, Finding{Kind: KindRegistry, Name: name, Condition: OK, Problem: *problem})
		}
	}
	rulesVersion := uint32(math.MaxUint32)
	for _, ledger := range d.Registry.Records().Ledgers {
		rulesVersion = min(rulesVersion, max(ledger.RulesVersion, registry.MinRulesVersion))
	}
	checkVersion("rules", rulesVersion, "registry activate-rules",
		func(replica probe.Replica) uint32 { return replica.RulesVersion })
	for _, application := range d.Registry.Records().Applications {
		checkVersion("application "+application.Name, application.GetVersion(), "application upgrade "+application.Name,
			func(replica probe.Replica) uint32 { return replica.ApplicationVersions[application.Name] })
	}
	return findings
}

// diagnosePendingLinks returns a finding while added links wait for their activation. Its condition is OK, as in diagnoseVersions.
func (d *diagnosis) diagnosePendingLinks() []Finding {
	var names []string
	for _, link := range d.Registry.Records().Links {
		if link.Pending && !link.Removed {
			names = append(names, d.Registry.FormatLink(link.ID))
		}
	}
	if len(names) == 0 {
		return nil
	}
	problem := newProblem(CauseActivationPending, "added and not activated: %s; a send without another path fails with no_path", formatNames(names)).
		setRemedy("once every host has its new keys and runs its new processes, run %s in the operator's directory",
			"registry resume --keys-installed")
	return []Finding{{Kind: KindRegistry, Name: "links", Condition: OK, Problem: *problem}}
}

// diagnoseHandover returns a finding while a rotation of the operator keys lacks its confirmation.
func (d *diagnosis) diagnoseHandover() []Finding {
	if !d.Registry.HasProvisionalHandover() {
		return nil
	}
	problem := newProblem(CauseRotationUnconfirmed, "the replaced operator keys can still move the sequencer, which stops ledgers").
		setRemedy("while the sequencer and another ledger answer, run %s", "registry resume")
	return []Finding{{Kind: KindRegistry, Name: "operators", Condition: Degraded, Problem: *problem}}
}

// diagnoseOperatorCertificate returns a finding if the certificate of netdir.OperatorTool has expired, or soon does.
func (d *diagnosis) diagnoseOperatorCertificate() []Finding {
	expiry, cause, verb := d.OperatorCertificateExpiry, CauseCertificateExpiring, "expires"
	if expiry.IsZero() || expiry.Sub(d.Time) >= expiryWarningPeriod {
		return nil
	}
	if expiry.Before(d.Time) {
		cause, verb = CauseCertificateExpired, "expired"
	}
	problem := newProblem(cause, "the TLS certificate of the operator's commands %s on %s", verb, formatDate(expiry)).
		setRemedy("run %s", "certificate renew "+netdir.OperatorTool)
	return []Finding{{Kind: KindProcess, Name: netdir.OperatorTool, Condition: Degraded, Problem: *problem}}
}

// diagnosePlacement returns a finding for each ledger that the failure of one host would stop.
func (d *diagnosis) diagnosePlacement() (findings []Finding) {
	for _, ledger := range d.Registry.Records().Ledgers {
		validators := d.Registry.GetValidators(ledger.ID)
		host, members := netdir.FindSharedHost(d.Registry, validators, validators.GetEpoch(validators.Active).Threshold)
		if host != "" {
			problem := newProblem(CauseSharedHost, "host %s holds %s, so its failure would stop ledger %s",
				host, formatNames(members), ledger.Name)
			problem.Remedy = "stop one, and move it with `hopgate replica replace " + members[0] + " --host HOST`"
			findings = append(findings,
				Finding{Kind: KindRegistry, Name: validators.Name, Condition: Degraded, Problem: *problem})
		}
	}
	return findings
}

// listRulesSymptoms reports a process whose binary lacks the active rules, because it was down at their activation.
func (d *diagnosis) listRulesSymptoms(observed *ProcessObservation) []processSymptom {
	// An agent reports its rules from version 4 on.
	if ledger := d.Registry.GetSequencer(); observed.Version != 0 && ledger.HasRulesV4() && observed.RulesVersion < ledger.RulesVersion {
		return []processSymptom{{cause: CauseMixedReleases, detail: "runs a binary that lacks the registry's rules version"}}
	}
	return nil
}
