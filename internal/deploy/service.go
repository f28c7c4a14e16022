package deploy

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// IsLedgerServing reports whether a replica of ledger serves a linearizable read to any credentials of directory. Unlike
// ListHealthyReplicas, it excludes a ledger that is rolled back or awaits a restore.
func IsLedgerServing(ctx context.Context, directory netdir.Directory, current *registry.Registry, ledger ir.LedgerID) (bool, error) {
	requests, err := newProber(directory, current)
	if err != nil {
		return false, err
	}
	var isServing atomic.Bool
	var group sync.WaitGroup
	for _, name := range current.GetValidators(ledger).Members {
		group.Go(func() {
			if _, err := requests.sendRequest(ctx, http.MethodGet, current.GetProcess(name), "/healthz"); err == nil {
				isServing.Store(true)
			}
		})
	}
	group.Wait()
	return isServing.Load(), nil
}
