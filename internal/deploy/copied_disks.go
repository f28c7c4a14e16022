package deploy

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// copyCheckDelay is the time that a ledger has to fetch the revision of its restore before Up gives up on it.
const copyCheckDelay = 5 * time.Second

// DescribeCopiedDisks says why ledgers do not serve, and how to continue.
func DescribeCopiedDisks(ledgers []string) string {
	names := strings.Join(ledgers, " ")
	return "most replicas of " + strings.Join(ledgers, ", ") + " started on copies of their disks, so final blocks may " +
		"be lost. Run `hopgate down " + names + "`, `hopgate ledger restore " + names + "` and `hopgate up " + names +
		"`. Only if a ledger has not run since its disks were copied, as after a move, omit its restore and start it " +
		"with --force-recovery"
}

// listCopiedLedgers returns the sorted names of the ledgers in statuses that await a restore.
func listCopiedLedgers(statuses map[string][]netdir.ReplicaStatus) (names []string) {
	for name, replicas := range statuses {
		if slices.ContainsFunc(replicas, func(status netdir.ReplicaStatus) bool { return status.AwaitsRestore }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// waitForCopiedLedgers returns an error once a selected ledger awaits a restore, or nil when ctx ends.
func (l *launcher) waitForCopiedLedgers(ctx context.Context) error {
	for timeutil.Sleep(ctx, copyCheckDelay) {
		if names := listCopiedLedgers(l.mapReplicaStatuses(ctx)); len(names) > 0 {
			return ir.Errorf(ir.CodeRolledBack, "%s", DescribeCopiedDisks(names))
		}
	}
	return nil
}
