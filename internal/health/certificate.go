package health

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// readUnprobedExpiries returns Observation.UnprobedCertificateExpiries.
func readUnprobedExpiries(directory netdir.Directory, current *registry.Registry) map[string]time.Time {
	expiries := map[string]time.Time{}
	addExpiry := func(name, path string) {
		if expiry := readCertificateExpiry(path); !expiry.IsZero() {
			expiries[name] = expiry
		}
	}
	for _, record := range current.Records().Clients {
		if !record.Revoked {
			addExpiry(record.Name, directory.GetClientDirectory(record.Name))
		}
	}
	for name, ledger := range netdir.MapReplicasToLedgers(current) {
		if ledger.Phase == registry.PhaseRetired && directory.IsOperator() { // A host may keep those of a stopped ledger.
			addExpiry(name, directory.GetProcessDirectory(name))
		}
	}
	return expiries
}

// diagnoseUnprobedCertificates returns one finding for the unprobed certificates that have expired, and one for those
// that soon do.
func (d *diagnosis) diagnoseUnprobedCertificates() (findings []Finding) {
	expiries, namesByCause := d.UnprobedCertificateExpiries, map[Cause][]string{}
	for _, name := range slices.Sorted(maps.Keys(expiries)) {
		if expiries[name].Before(d.Time) {
			namesByCause[CauseCertificateExpired] = append(namesByCause[CauseCertificateExpired], name)
		} else if expiries[name].Sub(d.Time) < expiryWarningPeriod {
			namesByCause[CauseCertificateExpiring] = append(namesByCause[CauseCertificateExpiring], name)
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(namesByCause)) {
		names, state := namesByCause[cause], "expire soon"
		if cause == CauseCertificateExpired {
			state = "have expired"
		}
		first := slices.MinFunc(names, func(a, b string) int { return expiries[a].Compare(expiries[b]) })
		problem := newProblem(cause, "the TLS certificates of %s %s, the first on %s", formatNames(names), state, formatDate(expiries[first])).
			setRemedy("run %s in the operator's directory, and replace the bundles that have them", "certificate renew "+strings.Join(names, " "))
		findings = append(findings, Finding{Kind: KindRegistry, Name: "certificates", Condition: Degraded, Problem: *problem})
	}
	return findings
}
