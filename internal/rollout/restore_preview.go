package rollout

import (
	"context"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// previewLedgers is the Ledgers of a restore's dry run. A restarted ledger that waits for a restored witness lists its
// revisions only after the request of a real restore, so it is taken to have those that the caller knows.
type previewLedgers struct {
	Ledgers
	config Config
	// waiting has the names of those ledgers as keys.
	waiting sync.Map
}

// GetFenceTerm implements Ledgers. It is the first request of a survey.
func (l *previewLedgers) GetFenceTerm(ctx context.Context, current *registry.Registry, ledgerName string) (registry.Term, error) {
	term, err := l.Ledgers.GetFenceTerm(ctx, current, ledgerName)
	if err == nil || slices.Contains(l.config.RestoredLedgers, ledgerName) {
		return term, err
	}
	witness := l.findAwaitedRestore(ctx, current, ledgerName)
	if witness == "" {
		return term, err
	}
	if _, isLogged := l.waiting.Swap(ledgerName, true); !isLogged {
		l.config.Logf("Ledger %s waits for %s. The restore ends that wait, and only then checks its revisions.", ledgerName, witness)
	}
	return current.GetTerm(), nil
}

// ListRevisions implements Ledgers.
func (l *previewLedgers) ListRevisions(
	ctx context.Context, current *registry.Registry, ledgerName string, after uint64,
) (uint64, [][]byte, error) {
	if _, isWaiting := l.waiting.Load(ledgerName); isWaiting {
		return current.Revision(), current.Revisions()[min(after, current.Revision()):], nil
	}
	return l.Ledgers.ListRevisions(ctx, current, ledgerName, after)
}

// findAwaitedRestore returns the restored ledger for which the ledger called name waits, also through others, or "".
func (l *previewLedgers) findAwaitedRestore(ctx context.Context, current *registry.Registry, name string) string {
	for visited := map[string]bool{}; !slices.Contains(l.config.RestoredLedgers, name); {
		record := current.GetLedgerByName(name)
		if record == nil || visited[name] {
			return ""
		}
		visited[name] = true
		statuses := l.ListReplicaStatuses(ctx, current, record.ID)
		index := slices.IndexFunc(statuses, func(status netdir.ReplicaStatus) bool { return status.AwaitedWitness != "" })
		if index < 0 || statuses[index].AwaitsRestore {
			return ""
		}
		name = statuses[index].AwaitedWitness
	}
	return name
}
