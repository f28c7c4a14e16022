package node

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/registry"
)

// describeInstallation adds what the process's directory and binary have to report. It reads files, so it must
// not run on the actor's thread.
func (n *node) describeInstallation(report *probe.Report) {
	report.SigningKeys, report.IsDiskFull = n.Directory.ListSigningKeys(n.Name), n.Directory.IsDiskFull(n.Name)
	if err := n.credentials.CheckFile(); err != nil {
		report.CertificateError = err.Error()
	}
	if n.process.Role == registry.RoleReplica {
		report.Replica.RulesVersion, report.Replica.ApplicationVersions = registry.RulesVersion, map[string]uint32{}
		for name, versions := range app.GetVersionRanges(n.Applications) {
			report.Replica.ApplicationVersions[name] = versions.Last
		}
	}
}
