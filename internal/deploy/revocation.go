package deploy

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// checkCertificate fails if the directory's revisions revoke the certificate of the process called name.
func (l *launcher) checkCertificate(name string) error {
	process := l.refreshRegistry().GetProcess(name)
	generation, ok := keys.ReadGeneration(l.directory.GetProcessDirectory(name))
	if !ok || generation >= process.Generation {
		return nil
	}
	return cmp.Or(l.checkNotMoved(name), newRevocationError(process))
}

// checkCertificateWithPeers fails if a replica of ledger refuses the certificate of the process called name. Such a
// process cannot fetch the revision that revokes it.
func (l *launcher) checkCertificateWithPeers(ctx context.Context, name string, ledger *registry.Ledger) error {
	credentials, err := l.directory.LoadProcessCredentials(name)
	if err != nil {
		return err
	}
	current := l.refreshRegistry()
	return forEach(current.GetValidators(ledger.ID).Members, func(member string) error {
		_, err := (&prober{credentials}).getStatus(ctx, current.GetProcess(member))
		if response, ok := errors.AsType[*responseError](err); ok && response.statusCode == http.StatusForbidden {
			return newRevocationError(current.GetProcess(name))
		}
		return nil
	})
}

func newRevocationError(process *registry.Process) error {
	return ir.Errorf(ir.CodeUnauthorized, "the certificate of %s is revoked, so its peers refuse it; install the "+
		"output of `hopgate bundle --host %s` or, if that host was replaced, run `hopgate down`", process.Name, process.Host)
}
