package deploy

import (
	"cmp"
	"context"
	"errors"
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

// ErrUnreliablePermit means that netdir.CanStartWithoutPermit holds for a valid permit, and that a majority of its
// ledger's replicas runs. Only another restore, which is bound to those processes, can release them.
var ErrUnreliablePermit = errors.New("replicas of 635ed7f may have started that incarnation without its permit")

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
		return (&restoreGroup{directory, &prober{credentials}, current, current.GetLedger(id)}).finishRestore(ctx)
	})
}

// A spent permit does not show whether its incarnation has served and was rolled back since. So it is bound to the
// processes that ran while it was valid, and a leader hears of it only while a majority of those still runs.

// restoreGroup is the replicas of a restored ledger.
type restoreGroup struct {
	directory netdir.Directory
	requests  *prober
	current   *registry.Registry
	// record has the incarnation that the restore starts.
	record *registry.Ledger
}

func (g *restoreGroup) listMembers() []string { return g.current.GetValidators(g.record.ID).Members }

func (g *restoreGroup) isMajority(count int) bool { return count > len(g.listMembers())/2 }

// pollReplicas returns the status of the leader or nil, and the processes that answer.
func (g *restoreGroup) pollReplicas(ctx context.Context) (*netdir.ReplicaStatus, netdir.ReplicaProcesses) {
	statuses := ListReplicaStatuses(ctx, g.requests.credentials, g.current, g.record.ID)
	return findNewestLeader(statuses), netdir.MapReplicaProcesses(statuses)
}

func (g *restoreGroup) hasValidPermit() bool {
	return g.directory.HasRestorePermit(g.record.Name, g.record.Incarnation)
}

// spendPermit binds a valid permit to running, and spends it.
func (g *restoreGroup) spendPermit(running netdir.ReplicaProcesses) error {
	if g.hasValidPermit() {
		if err := g.directory.SaveRestoreProcesses(g.record.Name, g.record.Incarnation, running); err != nil {
			return err
		}
	}
	_, err := g.directory.ConsumeRestorePermit(g.record.Name, g.record.Incarnation)
	return err
}

// offerPermit sends the spent permit to leader if a majority of running are the processes that it is bound to. It
// reports false if that can never hold again.
func (g *restoreGroup) offerPermit(ctx context.Context, leader string, running netdir.ReplicaProcesses) (bool, error) {
	bound, err := g.directory.LoadRestoreProcesses(g.record.Name, g.record.Incarnation)
	unchangedCount, silentCount := 0, 0
	for name, identity := range bound {
		switch running[name] {
		case identity:
			unchangedCount++
		case "":
			silentCount++
		}
	}
	if g.isMajority(unchangedCount) {
		g.sendSpentPermit(ctx, leader)
	}
	return g.isMajority(unchangedCount + silentCount), err
}

// sendSpentPermit ignores errors, because the replica's next answer shows the result.
func (g *restoreGroup) sendSpentPermit(ctx context.Context, replica string) {
	path := fmt.Sprintf("%s?incarnation=%d&consumed=true", netdir.FinishRestorePath, g.record.Incarnation)
	_, _ = g.requests.sendRequest(ctx, http.MethodPost, g.current.GetProcess(replica), path)
}

func (g *restoreGroup) finishRestore(ctx context.Context) error {
	name, incarnation := g.record.Name, g.record.Incarnation
	awaitedWitness := ""
	for ; ctx.Err() == nil; timeutil.Sleep(ctx, restorePollInterval) {
		wasValid := g.hasValidPermit()
		leader, running := g.pollReplicas(ctx)
		if leader != nil {
			awaitedWitness = leader.AwaitedWitness
		}
		if leader != nil && (leader.IsEarlierRelease() || leader.Incarnation >= incarnation) {
			// The incarnation may have served, so a permit that is still valid must release nothing.
			if err := g.directory.MarkRestoreApplied(name, incarnation); err != nil || leader.IsEarlierRelease() {
				return err
			}
		}
		if leader == nil || leader.Incarnation < incarnation && !leader.AwaitsPermit || wasValid && !g.isMajority(len(running)) {
			continue
		}
		if wasValid && g.hasValidPermit() && netdir.CanStartWithoutPermit(g.current, g.record.ID, incarnation) {
			return fmt.Errorf("restore %d of %s has the earlier rules: %w", incarnation, name, ErrUnreliablePermit)
		}
		if err := g.spendPermit(running); err != nil {
			return err
		}
		if !leader.AwaitsRestore && !leader.AwaitsPermit {
			return nil
		}
		isUsable := leader.Incarnation < incarnation || leader.Incarnation == incarnation && !leader.AwaitsPermit
		if isUsable {
			var err error
			if isUsable, err = g.offerPermit(ctx, leader.Name, running); err != nil {
				return err
			}
		}
		// With wasValid, a leader that runs from the directory may have consumed the permit since its status.
		if !isUsable && !wasValid {
			return ir.Errorf(ir.CodeRolledBack, "%[1]s has no unused permit for incarnation %[2]d of %[3]s. If you ran "+
				"`hopgate ledger restore` in another directory, repeat this command there. Otherwise run "+
				"`hopgate down %[3]s` and `hopgate ledger restore %[3]s`, because each return to a backup needs its own "+
				"restore, and so does a restart of most replicas after the permit was spent",
				g.directory, max(leader.Incarnation, incarnation), name)
		}
	}
	if awaitedWitness != "" {
		return ir.Errorf(ir.CodeUnavailable, "no leader of %s has started incarnation %d, because it waits for %s; follow "+
			"`hopgate health`, and repeat the command", name, incarnation, awaitedWitness)
	}
	return ir.Errorf(ir.CodeUnavailable, "no leader of %s has started incarnation %d; start its replicas with the "+
		"revisions of %s, check `hopgate health`, and repeat the command", name, incarnation, g.directory)
}

// AnnounceSpentPermit lets the running replicas of restored install the revision of its incarnation, whose permit
// directory has spent. With isConsumed, the caller has just spent it, and every replica is told at once. Otherwise the
// incarnation may have served. In both cases a goroutine offers the permit to each leader until the incarnation has
// started or ctx ends, because a leader loses that knowledge when it drops its unproven blocks.
func AnnounceSpentPermit(
	ctx context.Context, directory netdir.Directory, credentials *keys.Credentials, current *registry.Registry,
	restored *registry.Ledger, isConsumed bool,
) {
	g := &restoreGroup{directory, &prober{credentials}, current, restored}
	if isConsumed {
		var group sync.WaitGroup
		for _, name := range g.listMembers() {
			group.Go(func() { g.sendSpentPermit(ctx, name) })
		}
		group.Wait()
	}
	go func() {
		for isUsable := true; isUsable && timeutil.Sleep(ctx, restorePollInterval); {
			if leader, running := g.pollReplicas(ctx); leader != nil {
				if leader.Incarnation >= restored.Incarnation && !leader.AwaitsRestore {
					return
				}
				isUsable, _ = g.offerPermit(ctx, leader.Name, running)
			}
		}
	}()
}

// findNewestLeader returns the status of the leader whose term no other replica exceeds, or nil.
func findNewestLeader(replicas []netdir.ReplicaStatus) *netdir.ReplicaStatus {
	if len(replicas) == 0 {
		return nil
	}
	term := slices.MaxFunc(replicas, func(a, b netdir.ReplicaStatus) int { return cmp.Compare(a.Term, b.Term) }).Term
	isLeader := func(s netdir.ReplicaStatus) bool { return (s.IsElected || s.Leader) && s.Term == term }
	if index := slices.IndexFunc(replicas, isLeader); index >= 0 {
		return &replicas[index]
	}
	return nil
}
