package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/registry"
)

const (
	pushInterval       = 5 * time.Second
	maxPushConcurrency = 8
)

// keepAgentsUpdated makes a leader push the revisions to the agents, once a replica has moved. An agent that lacks
// the move cannot pull them if the other replicas that it knows are down. It does so after a move of the sequencer too,
// because an agent cannot detect that its own revisions are omitted.
func (n *node) keepAgentsUpdated(ctx context.Context, replica *ledger.Replica) {
	var confirmed sync.Map // It maps an agent's name to a *registry.Registry that the agent has.
	for timeutil.Sleep(ctx, pushInterval) {
		current, isLeader := n.newest.Load(), false
		if hasSameMoves(current.Genesis(), current) ||
			n.runEvent(ctx, func() { isLeader = replica.GetStatus().Leader }) != nil || !isLeader {
			continue
		}
		var group errgroup.Group
		group.SetLimit(maxPushConcurrency)
		for _, process := range current.Records().Processes {
			known, ok := confirmed.Load(process.Name)
			if process.Role == registry.RoleReplica || ok && hasSameMoves(known.(*registry.Registry), current) {
				continue
			}
			group.Go(func() error {
				if n.pushRevisions(ctx, current, &process) {
					confirmed.Store(process.Name, current)
				}
				return nil
			})
		}
		_ = group.Wait() // No push returns an error.
	}
}

// hasSameMoves reports whether known and current have the same term, and the same address for every replica.
func hasSameMoves(known, current *registry.Registry) bool {
	return known.GetTerm() == current.GetTerm() && !slices.ContainsFunc(known.Records().Processes, func(process registry.Process) bool {
		return process.Role == registry.RoleReplica && process.Address != current.GetProcess(process.Name).Address
	})
}

// pushRevisions offers agent the revisions of current that it lacks, and reports whether it then has all.
func (n *node) pushRevisions(ctx context.Context, current *registry.Registry, agent *registry.Process) bool {
	for _, move := range current.ListMoves(current.Revision()) {
		if _, err := probe.FetchStatus(ctx, n.credentials, agent, probe.StatusRequest{OfferedRevision: move}); err != nil {
			return false
		}
	}
	var request probe.StatusRequest
	for minRevision := uint64(0); ; {
		status, err := probe.FetchStatus(ctx, n.credentials, agent, request)
		if err != nil || status.Revision < minRevision {
			return false
		}
		if status.Revision >= current.Revision() {
			return true
		}
		request.OfferedRevision, minRevision = current.Revisions()[status.Revision], status.Revision+1
	}
}
