package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// graceMargin is the part of the default grace period that covers outages and slow relaying.
const graceMargin = time.Hour

// Activation configures the second revision of a change.
type Activation struct {
	// Deferred leaves the activation to Resume. New keys for other hosts always do.
	Deferred bool
	// GracePeriod is how long a replaced epoch stays valid. 0 is twice the longest floor plus an hour.
	GracePeriod time.Duration
}

// getMaxFloor returns an upper bound of the floor of every path.
func getMaxFloor(current *registry.Registry) time.Duration {
	var finalityDelay, window ir.Duration
	for _, ledger := range current.Records().Ledgers {
		finalityDelay = max(finalityDelay, ledger.FinalityDelay)
	}
	for _, link := range current.Records().Links {
		if !link.Removed {
			window = max(window, link.ChallengeWindow)
		}
	}
	return (finalityDelay + ir.MaxHops*(finalityDelay+window)).Std()
}

func (a Activation) resolveGracePeriod(current *registry.Registry) (time.Duration, error) {
	switch floor := getMaxFloor(current); {
	case a.GracePeriod == 0:
		return 2*floor + graceMargin, nil
	case a.GracePeriod <= floor:
		return 0, ir.Errorf(ir.CodeInvalidArgument, "the grace period %s must exceed %s, the longest possible floor of a path; `hopgate profile revoke` ends an epoch at once",
			a.GracePeriod, floor)
	default:
		return a.GracePeriod, nil
	}
}

// activate makes the revision that opens links for routing and switches keySets to their newest epoch.
func (o *Operator) activate(ctx context.Context, links []registry.Link, keySets []registry.KeySet, activation Activation) error {
	gracePeriod, err := activation.resolveGracePeriod(o.current)
	if err != nil || len(links)+len(keySets) == 0 {
		return err
	}
	var changes registry.Records
	var names []string
	for _, link := range links {
		link.Pending = false
		changes.Links, names = append(changes.Links, link), append(names, fmt.Sprint("link ", link.ID))
	}
	for _, part := range splitKeySets(keySets) {
		for _, keySet := range part {
			keySet.Epochs = slices.Clone(keySet.Epochs)
			activateNewestEpoch(&keySet, gracePeriod)
			changes.KeySets = append(changes.KeySets, keySet)
			names = append(names, fmt.Sprintf("%s epoch %d", keySet.Name, keySet.Active))
		}
		if err := o.Revise(ctx, "activate "+strings.Join(names, ", "), changes); err != nil {
			return err
		}
		changes, names = registry.Records{}, nil
	}
	return nil
}

// activateNewestEpoch ends all earlier epochs that have no end after gracePeriod. The active epoch never has one.
func activateNewestEpoch(keySet *registry.KeySet, gracePeriod time.Duration) {
	keySet.Active = uint32(len(keySet.Epochs))
	for index := range len(keySet.Epochs) - 1 {
		if epoch := &keySet.Epochs[index]; epoch.ValidUntil == 0 && !epoch.Revoked {
			epoch.ValidUntil = ir.Time(time.Now().Add(gracePeriod).UnixMilli())
		}
	}
}

// reportNewKeys tells the operator to bring the new keys of processes to their hosts, and reports
// whether any host needs that.
func (o *Operator) reportNewKeys(processes []registry.Process) bool {
	hosts := o.listBundledHosts(processes)
	if len(hosts) > 0 {
		o.Logf("New private keys must reach these hosts: %s. Write each host's bundle with `hopgate bundle --host NAME --output DIRECTORY`, and install it as docs/operate/rollouts.md describes.", strings.Join(hosts, ", "))
	}
	return len(hosts) > 0
}

// listBundledHosts returns the hosts of those of processes that do not read their keys from the operator's
// directory. If that is unknown, it returns all their hosts.
func (o *Operator) listBundledHosts(processes []registry.Process) (hosts []string) {
	residency, err := o.Directory.LoadResidency(o.current)
	for _, process := range processes {
		if err != nil || residency.NeedsBundle(&process) {
			hosts = append(hosts, process.Host)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(hosts)))
}

// Resume finishes every interrupted change: it installs the saved revisions, starts added and replaced
// local processes, and activates what is pending. On a network with several hosts, activation needs
// areKeysInstalled, the operator's word that each host has its new keys and processes.
func (o *Operator) Resume(ctx context.Context, activation Activation, areKeysInstalled bool) error {
	replaced, err := o.restartReplacedReplicas(ctx)
	if err != nil {
		return err
	}
	if err := o.install(ctx); err != nil {
		return err
	}
	if err := o.waitForProcesses(ctx, replaced...); err != nil {
		return err
	}
	if err := o.startAddedProcesses(ctx); err != nil {
		return err
	}
	// After a revision of format version 1, proofs carry every revision until one signs a root.
	if o.current.Revision() > 0 && o.current.GetRevisionDigest() == (ir.Hash{}) {
		if err := o.Revise(ctx, "sign the registry's root", registry.Records{}); err != nil {
			return err
		}
	}
	processes := o.current.GetAllRecords().Processes
	needsInstallation := len(listRemoteHosts(processes)) > 0 ||
		len(listStagedKeySets(o.current)) > 0 && len(o.listBundledHosts(processes)) > 0
	if needsInstallation && !areKeysInstalled {
		return nil
	}
	if err := o.checkStagedKeys(ctx); err != nil {
		return err
	}
	return o.activate(ctx, listPendingLinks(o.current), listStagedKeySets(o.current), activation)
}

// checkStagedKeys fails if a running member of a key set reports that it lacks its key of the staged epoch.
func (o *Operator) checkStagedKeys(ctx context.Context) error {
	keySets, processes := listStagedKeySets(o.current), o.current.GetAllRecords().Processes
	errs, uncheckedNames := make([]error, len(processes)), make([]string, len(processes))
	var group sync.WaitGroup
	for index, process := range processes {
		if len(netdir.ListMissingKeys(keySets, process.Name, nil)) == 0 {
			continue // It is a member of none.
		}
		group.Go(func() {
			held := o.Ledgers.FetchSigningKeys(ctx, o.Directory, &process)
			if held == nil {
				uncheckedNames[index] = process.Name
				return
			}
			for _, missing := range netdir.ListMissingKeys(keySets, process.Name, held) {
				if missing.IsStaged {
					errs[index] = ir.Errorf(ir.CodeInvalidArgument,
						"%s lacks %v; install the bundle of host %s, and run `hopgate registry resume --keys-installed`",
						process.Name, missing, process.Host)
				}
			}
		})
	}
	group.Wait()
	uncheckedNames = slices.DeleteFunc(uncheckedNames, func(name string) bool { return name == "" })
	if len(uncheckedNames) > 0 {
		o.Logf("The new keys of %s are unchecked, because they reported no keys to any client in %s.",
			strings.Join(uncheckedNames, ", "), o.Directory)
	}
	return errors.Join(errs...)
}

// startAddedProcesses starts the local processes that a revision added and that have never run, and
// brings their ledgers up to date.
func (o *Operator) startAddedProcesses(ctx context.Context) error {
	residency, err := o.Directory.LoadResidency(o.current)
	if err != nil {
		return err
	}
	var names []string
	for _, process := range o.current.Records().Processes {
		if o.current.Genesis().GetProcess(process.Name) == nil && !residency.NeedsBundle(&process) && !o.Directory.HasProcessRun(process.Name) {
			names = append(names, process.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if err := o.startProcesses(ctx, names...); err != nil {
		return err
	}
	if err := o.catchUp(ctx); err != nil {
		return err
	}
	return o.install(ctx)
}

func (o *Operator) startProcesses(ctx context.Context, names ...string) error {
	o.Logf("Starting %s.", strings.Join(names, ", "))
	return o.waitForProcesses(ctx, names...)
}

// waitForProcesses starts those of the processes called names that are stopped, and returns when all are ready.
func (o *Operator) waitForProcesses(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		return nil
	}
	_, err := deploy.Up(ctx, o.Directory, deploy.Options{Selection: deploy.Selection{Names: names}})
	return o.addStartRemedy(err)
}

func (o *Operator) addStartRemedy(err error) error {
	if err != nil {
		return fmt.Errorf("%w\nRevision %d is saved; run `hopgate up` and then `hopgate registry resume`",
			err, o.current.Revision())
	}
	return nil
}
