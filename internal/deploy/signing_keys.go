package deploy

import (
	"context"
	"errors"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

var errKeyMissing = errors.New("it lacks its active signing key, so install its host's bundle")

// FetchSigningKeys returns the probe.Report.SigningKeys of process. It returns nil if the process gives no report
// to netdir.DefaultClient of directory.
func FetchSigningKeys(ctx context.Context, directory netdir.Directory, process *registry.Process) []ir.PublicKey {
	secrets, err := directory.LoadClient(netdir.DefaultClient)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+probe.PingTimeout)
	defer cancel()
	return probe.Fetch(ctx, process.Address, secrets.Credentials.ClientConfig(process.Name)).SigningKeys
}

// lacksActiveKey reports whether process is a replica that lacks its signing key of the active epoch.
func (l *launcher) lacksActiveKey(ctx context.Context, process *registry.Process) bool {
	if process.Role != registry.RoleReplica {
		return false
	}
	status, err := l.probe.getStatus(ctx, process)
	return err == nil && status.LacksKey
}
