package node

import (
	"context"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// revisionFetchTimeout bounds the delay of a start while the asked ledgers do not serve.
const revisionFetchTimeout = time.Second

// completeRevisions asks for the revisions that the host of a replica of the ledger id has missed, if they matter
// before the replica joins. One that knows of its ledger's restore drops the uncommitted entries of log, which the
// first leader would commit. And a missing file must not hide the restores and revocations after it, so that is an
// error unless a ledger has the revision.
func (n *node) completeRevisions(ctx context.Context, id ir.LedgerID, log storage.Log) error {
	_, gapErr := n.Directory.ApplyAllRevisions(n.newest.Load())
	if gapErr != nil || log.GetLastIndex() > log.GetHardState().Commit {
		n.fetchRevisions(ctx, id)
	}
	current, err := n.Directory.ApplyAllRevisions(n.newest.Load())
	if err == nil {
		n.observeRegistry(current)
	}
	return err
}

func (n *node) fetchRevisions(ctx context.Context, id ir.LedgerID) {
	ctx, cancel := context.WithTimeout(ctx, revisionFetchTimeout)
	defer cancel()
	known := n.newest.Load()
	connection := client.New(client.Config{Registry: known, NewTLSConfig: n.credentials.ClientConfig})
	defer connection.Close()
	sequencer := known.Genesis().Records().Ledgers[0].ID
	n.observeRegistry(connection.RefreshRegistry(ctx, append([]ir.LedgerID{sequencer}, known.ListNeighbours(id)...)...))
}
