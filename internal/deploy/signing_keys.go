package deploy

import (
	"context"
	"errors"
	"os"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

var errKeyMissing = errors.New("it lacks its active signing key, so install its host's bundle")

// FetchSigningKeys returns the probe.Report.SigningKeys of process. It returns nil if the process gives no report
// to any client of directory.
func FetchSigningKeys(ctx context.Context, directory netdir.Directory, process *registry.Process) []ir.PublicKey {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+probe.PingTimeout)
	defer cancel()
	clients, _ := os.ReadDir(directory.GetClientDirectory("")) // A directory may have no clients.
	for _, entry := range clients {
		secrets, err := directory.LoadClient(entry.Name())
		if err != nil {
			continue
		}
		result := probe.Fetch(ctx, process.Address, secrets.Credentials.ClientConfig(process.Name))
		if result.Err == nil || !result.IsConnected {
			return result.SigningKeys
		}
	}
	return nil
}
