package deploy

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const restorePollInterval = 100 * time.Millisecond

// FinishRestores consumes the restore permits that directory has for the ledgers called names, and lets their leaders
// start the new incarnations, also from copied disks. It waits for those leaders until ctx ends.
func FinishRestores(ctx context.Context, directory netdir.Directory, names []string) error {
	current, err := directory.LoadRegistry()
	if err != nil {
		return err
	}
	ids, err := current.ResolveLedgers(names)
	if err != nil {
		return err
	}
	credentials, err := directory.LoadProcessCredentials(netdir.OperatorTool)
	if err != nil {
		return fmt.Errorf("finishing a restore needs the directory of `hopgate ledger restore`, not a bundle: %w", err)
	}
	return forEach(ids, func(id ir.LedgerID) error {
		return finishRestore(ctx, directory, &prober{credentials: credentials}, current, current.GetLedger(id))
	})
}

func finishRestore(
	ctx context.Context, directory netdir.Directory, requests *prober, current *registry.Registry, record *registry.Ledger,
) error {
	hadPermit, isPermitted := directory.HasRestorePermit(record.Name, record.Incarnation), false
	hasRestore := hadPermit || directory.HasRestore(record.Name, record.Incarnation)
	for ; ctx.Err() == nil; timeutil.Sleep(ctx, restorePollInterval) {
		leader := findNewestLeader(ListReplicaStatuses(ctx, requests.credentials, current, record.ID))
		if leader == nil || leader.Incarnation < record.Incarnation && !leader.AwaitsPermit {
			continue
		}
		isConsumed, err := directory.ConsumeRestorePermit(record.Name, record.Incarnation)
		if err != nil {
			return err
		}
		if !leader.AwaitsRestore && !leader.AwaitsPermit {
			return directory.MarkRestoreApplied(record.Name, record.Incarnation)
		}
		if !hasRestore || leader.AwaitsRestore && !hadPermit || leader.Incarnation > record.Incarnation ||
			leader.Incarnation == record.Incarnation && leader.AwaitsPermit {
			return ir.Errorf(ir.CodeRolledBack, "%[1]s has no unused permit for incarnation %[2]d of %[3]s. If you ran "+
				"`hopgate ledger restore` in another directory, repeat this command there. Otherwise run "+
				"`hopgate down %[3]s` and `hopgate ledger restore %[3]s`, because each return to a backup needs its own restore",
				directory, max(leader.Incarnation, record.Incarnation), record.Name)
		}
		// If neither is set on copies, a leader that runs from directory has consumed the permit meanwhile.
		isPermitted = isPermitted || isConsumed && leader.AwaitsRestore
		requests.sendSpentPermit(ctx, current.GetProcess(leader.Name), record.Incarnation, isPermitted)
	}
	return ir.Errorf(ir.CodeUnavailable, "no leader of %s has started incarnation %d; start its replicas with the "+
		"revisions of %s, check `hopgate health`, and repeat the command", record.Name, record.Incarnation, directory)
}

// sendSpentPermit ignores errors, because the replica's next answer shows the result.
func (p *prober) sendSpentPermit(ctx context.Context, replica *registry.Process, incarnation ir.Incarnation, isConsumed bool) {
	path := fmt.Sprintf("%s?incarnation=%d&consumed=%t", netdir.FinishRestorePath, incarnation, isConsumed)
	_, _ = p.sendRequest(ctx, http.MethodPost, replica, path)
}

// AnnounceSpentPermit lets the running replicas of restored install the revision of its incarnation, whose permit is
// spent. With isConsumed, the caller has just spent it, and their leader may also run on copies.
func AnnounceSpentPermit(
	ctx context.Context, credentials *keys.Credentials, current *registry.Registry, restored *registry.Ledger, isConsumed bool,
) {
	var group sync.WaitGroup
	for _, name := range current.GetValidators(restored.ID).Members {
		group.Go(func() {
			(&prober{credentials}).sendSpentPermit(ctx, current.GetProcess(name), restored.Incarnation, isConsumed)
		})
	}
	group.Wait()
}

// findNewestLeader returns the status of the leader whose term no other replica exceeds, or nil.
func findNewestLeader(replicas []netdir.ReplicaStatus) *netdir.ReplicaStatus {
	if len(replicas) == 0 {
		return nil
	}
	term := slices.MaxFunc(replicas, func(a, b netdir.ReplicaStatus) int { return cmp.Compare(a.Term, b.Term) }).Term
	if index := slices.IndexFunc(replicas, func(s netdir.ReplicaStatus) bool { return s.IsElected && s.Term == term }); index >= 0 {
		return &replicas[index]
	}
	return nil
}
