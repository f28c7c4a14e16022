package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// ledgerCheckInterval is also the time that a ledger has to fetch the revision of its restore before Up gives up on it.
const ledgerCheckInterval = 5 * time.Second

var errDiverged = errors.New("state_diverged")

// DescribeCopiedDisks says why ledgers do not serve, and how to continue.
func DescribeCopiedDisks(ledgers []string) string {
	names := strings.Join(ledgers, " ")
	return "most replicas of " + strings.Join(ledgers, ", ") + " started on copies of their disks, so final blocks may " +
		"be lost, or wait for the permit of a restore. If you have just restored them, run `hopgate ledger finish-restore " + names + "` in the directory " +
		"of that command. Otherwise run `hopgate down " + names + "`, `hopgate ledger restore " + names + "` and " +
		"`hopgate up " + names + "`. Only if a ledger has not run since its disks were copied, as after a move, omit " +
		"its restore and start it with --force-recovery"
}

// DescribeDivergence says why ledgers do not serve, and how to continue.
func DescribeDivergence(ledgers []string) string {
	return "the replicas of " + strings.Join(ledgers, ", ") + " have stopped serving because their states differ; " +
		"`hopgate health` shows the remedy"
}

// awaitsRestore asks the leader, because a follower learns only later that the leader had a restore permit.
func awaitsRestore(replicas []netdir.ReplicaStatus) bool {
	leader := findNewestLeader(replicas)
	return leader != nil && (leader.AwaitsRestore || leader.AwaitsPermit)
}

func awaitsClockSync(replicas []netdir.ReplicaStatus) bool {
	return slices.ContainsFunc(replicas, func(status netdir.ReplicaStatus) bool { return status.AwaitsClockSync })
}

// isDiverged is false while a replica that recovers may still complete a majority.
func isDiverged(replicas []netdir.ReplicaStatus) bool {
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(status netdir.ReplicaStatus) bool { return !status.IsDiverged })
}

// listLedgers returns the sorted names of the ledgers in statuses whose replicas pass isListed.
func listLedgers(statuses map[string][]netdir.ReplicaStatus, isListed func([]netdir.ReplicaStatus) bool) (names []string) {
	for name, replicas := range statuses {
		if isListed(replicas) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// watchLedgers returns an error once a selected ledger cannot serve without the operator, or nil when ctx ends. It
// reports a wait for the clocks once.
func (l *launcher) watchLedgers(ctx context.Context) error {
	for onWait := l.OnWait; timeutil.Sleep(ctx, ledgerCheckInterval); {
		statuses := l.mapReplicaStatuses(ctx)
		if names := listLedgers(statuses, awaitsRestore); len(names) > 0 {
			return ir.Errorf(ir.CodeRolledBack, "%s", DescribeCopiedDisks(names))
		}
		if names := listLedgers(statuses, isDiverged); len(names) > 0 {
			return fmt.Errorf("%w: %s", errDiverged, DescribeDivergence(names))
		}
		if names := listLedgers(statuses, awaitsClockSync); len(names) > 0 && onWait != nil {
			onWait(DescribeClockWait(names))
			onWait = nil
		}
	}
	return nil
}
