package deploy

import (
	"os"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// certificateHolder is a process or client whose credentials are in directory.
type certificateHolder struct {
	identity  keys.Identity
	directory string
	host      string
}

// RenewCertificates replaces the TLS certificates and keys of the processes and clients called
// names, or of all if names is empty, and returns their number. Processes that run from directory
// use the new certificate from their next handshake.
func RenewCertificates(directory netdir.Directory, names []string, validity time.Duration) (int, error) {
	current, err := directory.LoadRegistry()
	if err != nil {
		return 0, err
	}
	authority, err := directory.LoadAuthority()
	if err != nil {
		return 0, err
	}
	holders := []certificateHolder{{keys.Identity{
		Name: netdir.OperatorTool,
		Kind: keys.KindProcess,
	}, directory.GetProcessDirectory(netdir.OperatorTool), ""}}
	for _, process := range current.GetAllRecords().Processes {
		holders = append(holders, certificateHolder{
			identity:  netdir.GetProcessIdentity(&process),
			directory: directory.GetProcessDirectory(process.Name),
			host:      netdir.GetHost(process.Address),
		})
	}
	for _, client := range current.Records().Clients {
		if _, err := os.Stat(directory.GetClientDirectory(client.Name)); err == nil && !client.Revoked {
			holders = append(holders, certificateHolder{
				identity:  netdir.GetClientIdentity(&client),
				directory: directory.GetClientDirectory(client.Name),
				host:      "",
			})
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(holders, func(holder certificateHolder) bool { return holder.identity.Name == name }) {
			return 0, ir.Errorf(ir.CodeInvalidArgument, "no process or unrevoked client in %s is called %q; `hopgate ps` shows the processes", directory, name)
		}
	}
	holders = slices.DeleteFunc(holders, func(holder certificateHolder) bool {
		return len(names) > 0 && !slices.Contains(names, holder.identity.Name)
	})
	return len(holders), forEach(holders, func(holder certificateHolder) error {
		return netdir.IssueCertificate(authority, holder.directory, holder.identity, validity, holder.host)
	})
}

// ReissueRevokedCertificates replaces the certificates of processes that current has revoked, as a copy of the
// operator's directory has them after another copy made the revocation. It returns the processes' names.
func ReissueRevokedCertificates(directory netdir.Directory, current *registry.Registry) (names []string, err error) {
	for _, process := range current.GetAllRecords().Processes {
		if process.Generation == 0 {
			continue
		}
		generation, ok := keys.ReadGeneration(directory.GetProcessDirectory(process.Name))
		if ok && generation < process.Generation {
			names = append(names, process.Name)
		}
	}
	if len(names) > 0 {
		_, err = RenewCertificates(directory, names, keys.DefaultValidity)
	}
	return names, err
}
