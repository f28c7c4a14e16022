package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// retiredFetchInterval is the time between two requests for revisions by a replica that no relayer serves.
const retiredFetchInterval = 2 * time.Second

// followRegistryAfterRetirement gets and installs the revisions once the replica's ledger id is retired. Neither relayers
// nor registry commands reach it then, and after a forced retirement it may not know why.
func (n *node) followRegistryAfterRetirement(ctx context.Context, id ir.LedgerID, replica *ledger.Replica) {
	var loggedRefusal string
	for round := 0; timeutil.Sleep(ctx, retiredFetchInterval); round++ {
		known := n.newest.Load()
		// Every revision reaches the sequencer first. That may be down or have moved, so each ledger gets a turn.
		ledgers := known.Records().Ledgers
		sources := slices.Compact([]ir.LedgerID{known.GetSequencer().ID, ledgers[round%len(ledgers)].ID})
		if known.GetPhase(id) != registry.PhaseRetired && !n.isLeaderWithoutRelayer(ctx, known.GetLedger(id), replica) {
			continue
		}
		for _, current := range n.fetchRegistries(ctx, known, sources) {
			if current.GetPhase(id) == registry.PhaseRetired && n.runEvent(ctx, func() { n.observeRegistry(current) }) != nil {
				return
			}
		}
		if current := n.newest.Load(); current.GetPhase(id) == registry.PhaseRetired {
			if refusal := n.installRevisions(ctx, current, replica); refusal != nil && refusal.Detail != loggedRefusal {
				loggedRefusal = refusal.Detail
				n.logger.Warn("the retired ledger cannot install a revision", "error", refusal)
			}
		}
	}
}

func (n *node) isLeaderWithoutRelayer(ctx context.Context, record *registry.Ledger, replica *ledger.Replica) bool {
	var isLeader, hasRelayer bool
	return n.runEvent(ctx, func() {
		isLeader, hasRelayer = replica.GetStatus().Leader, slices.ContainsFunc(record.Relayers, replica.HasSubscriber)
	}) == nil && isLeader && !hasRelayer
}

// installRevisions submits the revisions of current that the ledger lacks, in order, while replica leads it.
func (n *node) installRevisions(ctx context.Context, current *registry.Registry, replica *ledger.Replica) *ir.Error {
	for {
		results := make(chan *ir.Error, 1)
		n.runtime.Post(func() {
			gateway, isOpen := replica.Peek().(inspect.Gateway)
			if !isOpen || !replica.GetStatus().Leader || gateway.GetRegistry().Revision() >= current.Revision() {
				close(results)
				return
			}
			next := &ir.RevisionTransaction{Revision: current.Revisions()[gateway.GetRegistry().Revision()]}
			replica.Submit(next.Encode(), func(response []byte, err *ir.Error) {
				decoded, _ := ir.DecodeResponse(response) // There is none beside err.
				results <- cmp.Or(err, decoded.Err)
			})
		})
		select {
		case <-ctx.Done():
			return nil
		case <-n.runtime.Done():
			return nil
		case err, isSubmitted := <-results:
			if err != nil || !isSubmitted {
				return err
			}
		}
	}
}
