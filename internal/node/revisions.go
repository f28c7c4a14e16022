package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// revisionFetchTimeout bounds the delay of a start while an asked ledger hangs.
	revisionFetchTimeout = time.Second
	// maxAskedLedgerCount bounds the ledgers that a starting replica asks for revisions.
	maxAskedLedgerCount = 4
)

// completeRevisions gets the revisions that the host of a replica of the ledger id has missed. The replica must know of
// its ledger's restore before it joins: the first leader would commit its uncommitted entries, and the witnesses may
// lack the revision too. A missing file must not hide the revisions after it, so that is an error.
func (n *node) completeRevisions(ctx context.Context, id ir.LedgerID, isGenesis bool) error {
	known := n.newest.Load()
	if _, gapErr := n.Directory.ApplyAllRevisions(known); gapErr != nil || !isGenesis {
		for _, current := range n.fetchRegistries(ctx, known, selectRevisionSources(known, id)) {
			n.observeRegistry(current)
		}
		n.waitForSavedRevisions(ctx) // `up` reads them once the replica listens.
	}
	current, err := n.Directory.ApplyAllRevisions(n.newest.Load())
	if err == nil {
		n.observeRegistry(current)
	}
	return err
}

// fetchRegistries returns the result of fetchRevisions for each of sources.
func (n *node) fetchRegistries(ctx context.Context, known *registry.Registry, sources []ir.LedgerID) []*registry.Registry {
	fetched := make([]*registry.Registry, len(sources))
	var group sync.WaitGroup
	for index, source := range sources {
		group.Go(func() { fetched[index] = n.fetchRevisions(ctx, known, source) })
	}
	group.Wait()
	return fetched
}

// selectRevisionSources returns the first other ledgers, of which the first that is not restored too orders a restore
// of the ledger id, and some neighbours.
func selectRevisionSources(known *registry.Registry, id ir.LedgerID) (sources []ir.LedgerID) {
	for _, record := range known.Records().Ledgers {
		if record.ID != id && len(sources) < maxAskedLedgerCount/2 {
			sources = append(sources, record.ID)
		}
	}
	for _, neighbour := range known.ListNeighbours(id) {
		if !slices.Contains(sources, neighbour) && len(sources) < maxAskedLedgerCount {
			sources = append(sources, neighbour)
		}
	}
	return sources
}

// fetchRevisions returns known after the revisions that it gets from source in time.
func (n *node) fetchRevisions(ctx context.Context, known *registry.Registry, source ir.LedgerID) *registry.Registry {
	ctx, cancel := context.WithTimeout(ctx, revisionFetchTimeout)
	var probe sync.WaitGroup
	defer probe.Wait()
	defer cancel()
	probe.Go(func() { // The client would retry a ledger without a leader until the timeout.
		statuses := deploy.ListReplicaStatuses(ctx, n.credentials, known, source)
		if !slices.ContainsFunc(statuses, func(status netdir.ReplicaStatus) bool { return status.Leader }) {
			cancel()
		}
	})
	connection := client.New(client.Config{Registry: known, NewTLSConfig: n.credentials.ClientConfig})
	defer connection.Close()
	for current := known; ; {
		_, page, err := connection.ListRevisions(ctx, known.GetLedgerName(source), current.Revision())
		if err != nil || len(page) == 0 {
			return current
		}
		next, err := current.ApplyAll(page)
		if err != nil {
			n.logger.Warn("cannot apply another ledger's revision", "ledger", source, "error", err)
			return current
		}
		current = next
	}
}
