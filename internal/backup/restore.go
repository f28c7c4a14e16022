package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A restore from files only automates the steps of any restore: stop, put copies in place, sign the revision with its
// permit, start, and spend the permit. Its disks are copies, so no order or repetition of these steps lets them serve
// without an unused permit.

const (
	// serviceTimeout bounds each wait for the restored ledgers.
	serviceTimeout      = 2 * time.Minute
	servicePollInterval = 100 * time.Millisecond
)

// Restore is the parameters of Run.
type Restore struct {
	// Rollout has the directory, the ledgers in RestoredLedgers, and IsDryRun.
	Rollout rollout.Config
	// Paths has one backup of each ledger, in any order.
	Paths []string
	// DiscardsDisks also replaces the disks that have every block of the backup.
	DiscardsDisks bool
	// SkipWitnesses lets the other ledgers serve without the restored ones, until ctx ends.
	SkipWitnesses func(ctx context.Context)
	// ShowProgress receives transient text.
	ShowProgress func(format string, arguments ...any)
}

// Target is the restore of one ledger.
type Target struct {
	Backup *File `json:"backup"`
	// Installed names the directory's replicas that start on the backup, and Kept those that start on their own disks.
	Installed []string `json:"installed"`
	Kept      []string `json:"kept"`
	// Remote names the replicas that run from other directories.
	Remote []string `json:"remote"`
	// Height is the last block that the ledger has kept. It is 0 until the ledger serves, or if no replica reports it.
	Height uint64 `json:"height,omitempty"`
	// MayLackBackupBlocks is set if Height may be that of another host's disk from after an earlier restore, whose blocks
	// were not compared with the backup's.
	MayLackBackupBlocks bool `json:"may_lack_backup_blocks,omitempty"`
	// DroppedBlocks is the result of deploy.DescribeDroppedBlocks, once the ledger serves.
	DroppedBlocks []string `json:"dropped_blocks,omitempty"`

	local []string
	// remoteOriginalCount is the result of countRemoteOriginals.
	remoteOriginalCount int
}

// Result is what Run has done or, in a dry run, would do.
type Result struct {
	Ledgers []*Target `json:"ledgers"`
	// IsFinished is set once the ledgers serve. Otherwise a step in another directory follows.
	IsFinished bool `json:"finished"`
	// WasFinished is set if an earlier call has restored them from these files, so that nothing has changed.
	WasFinished bool `json:"already_finished,omitempty"`
	IsDryRun    bool `json:"dry_run,omitempty"`
}

// restoreRun is one call of Run.
type restoreRun struct {
	*Restore
	directory netdir.Directory
	current   *registry.Registry
	targets   []*Target
	// credentials are set only in the operator's directory.
	credentials *keys.Credentials
}

// Run does the steps of the restore that belong to the directory. A host's directory installs the disks of its replicas
// and starts them. The operator's also signs the restore and, in a later call if there are other hosts, finishes it.
func (r *Restore) Run(ctx context.Context) (*Result, error) {
	run := &restoreRun{Restore: r, directory: r.Rollout.Directory}
	if err := run.loadTargets(ctx); err != nil {
		return nil, err
	}
	result := &Result{Ledgers: run.targets, IsDryRun: r.Rollout.IsDryRun}
	if !run.directory.IsOperator() {
		return result, run.restoreHost(ctx)
	}
	var err error
	if run.credentials, err = run.directory.LoadProcessCredentials(netdir.OperatorTool); err != nil {
		return nil, err
	}
	if run.hasProgress(phaseFinished) && run.areAllServing(ctx) {
		result.IsFinished, result.WasFinished = true, true
		run.readHeights(ctx)
		return result, nil
	}
	isResumed := run.isSigned() && run.canResume(ctx)
	if isResumed {
		r.Rollout.Logf("The restore is signed already; continuing it.")
		err = run.resumeRestore(ctx)
	} else {
		err = run.beginRestore(ctx)
	}
	hasRemote := slices.ContainsFunc(run.targets, func(target *Target) bool { return len(target.Remote) > 0 })
	if err != nil || r.Rollout.IsDryRun || hasRemote && !isResumed {
		return result, err
	}
	result.IsFinished = true
	return result, run.finishRestore(ctx)
}

// loadTargets verifies the files, and matches them with the ledgers.
func (r *restoreRun) loadTargets(ctx context.Context) (err error) {
	if r.current, err = r.directory.LoadRegistry(); err != nil {
		return err
	}
	ids, err := r.current.ResolveLedgers(r.Rollout.RestoredLedgers)
	if err != nil {
		return err
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	residency, err := r.directory.LoadResidency(r.current)
	if err != nil {
		return err
	}
	for _, path := range r.Paths {
		file, err := Verify(ctx, path, func(byteCount int64) { r.ShowProgress("%d MB of %s verified", byteCount/1e6, path) })
		if r.ShowProgress(""); err == nil {
			err = file.CheckNetwork(r.current)
		}
		if err != nil {
			return err
		}
		index := slices.Index(ids, file.LedgerID)
		if index < 0 {
			return ir.Errorf(ir.CodeInvalidArgument, "%s is a backup of ledger %s, expected one backup of each of %s",
				path, file.Ledger, strings.Join(r.Rollout.RestoredLedgers, ", "))
		}
		ids = slices.Delete(ids, index, index+1)
		if r.current.GetPhase(file.LedgerID) == registry.PhaseRetired {
			return r.current.CheckActive(file.LedgerID)
		}
		target := &Target{Backup: file}
		for _, name := range r.current.GetValidators(file.LedgerID).Members {
			if residency.CheckProcess(r.current.GetProcess(name)) == nil {
				target.local = append(target.local, name)
			} else {
				target.Remote = append(target.Remote, name)
			}
		}
		r.targets = append(r.targets, target)
		r.Rollout.Logf("%s is intact: %s.", path, file.Describe())
	}
	if len(ids) > 0 {
		return ir.Errorf(ir.CodeInvalidArgument, "no --from has a backup of ledger %[1]s. If it is lost without one and another ledger runs, first retire "+
			"it with `hopgate ledger retire %[1]s --force`; if the sequencer is lost too, precede that by this command without --from",
			r.current.GetLedgerName(ids[0]))
	}
	return nil
}

// Phases in the progress record of a ledger. If a crash loses the first, the next call signs another restore.
const (
	phaseSigned   = "signed"
	phaseFinished = "finished"
	// phaseFailed means that the permit was spent, and that the ledger awaits another.
	phaseFailed = "failed"
	// phaseInstalled is the only phase in a host's directory. Its replicas report that record in their status.
	phaseInstalled = "installed"
)

func (r *restoreRun) formatProgress(target *Target, phase string) string {
	return formatProgressRecord(r.current.GetLedger(target.Backup.LedgerID).Incarnation, target.Backup, phase)
}

func formatProgressRecord(incarnation ir.Incarnation, file *File, phase string) string {
	return fmt.Sprintf("%s%s: %s", formatProgressPrefix(incarnation), file.Checksum, phase)
}

func formatProgressPrefix(incarnation ir.Incarnation) string {
	return fmt.Sprintf("incarnation %d from ", incarnation)
}

// isSigned is hasProgress for phaseSigned. It also accepts the record of an incarnation that rollout.FinishRestores skips,
// which a call leaves if it is interrupted after that.
func (r *restoreRun) isSigned() bool {
	return !slices.ContainsFunc(r.targets, func(target *Target) bool {
		file := target.Backup
		progress, previous := r.directory.LoadRestoreProgress(file.Ledger), r.current.GetLedger(file.LedgerID).Incarnation-1
		isSkipped := progress == formatProgressRecord(previous, file, phaseSigned) &&
			netdir.CanStartWithoutPermit(r.current, file.LedgerID, previous)
		return !isSkipped && progress != r.formatProgress(target, phaseSigned)
	})
}

// canResume is false once no signed restore can be finished. `hopgate ledger finish-restore` may have spent its permit,
// and a spent permit releases no replica that starts later.
func (r *restoreRun) canResume(ctx context.Context) bool {
	return slices.ContainsFunc(r.targets, func(target *Target) bool {
		record := r.current.GetLedger(target.Backup.LedgerID)
		return r.directory.HasRestorePermit(record.Name, record.Incarnation) || len(r.listStatuses(ctx, target)) > 0
	})
}

// hasProgress reports whether the newest restore of every ledger is from these files, and in phase.
func (r *restoreRun) hasProgress(phase string) bool {
	return !slices.ContainsFunc(r.targets, func(target *Target) bool {
		return r.directory.LoadRestoreProgress(target.Backup.Ledger) != r.formatProgress(target, phase)
	})
}

func (r *restoreRun) saveProgress(phase string) (err error) {
	for _, target := range r.targets {
		err = errors.Join(err, r.directory.SaveRestoreProgress(target.Backup.Ledger, r.formatProgress(target, phase)))
	}
	return err
}

func (r *restoreRun) areAllServing(ctx context.Context) bool {
	return !slices.ContainsFunc(r.targets, func(target *Target) bool {
		isServing, _ := deploy.IsLedgerServing(ctx, r.directory, r.current, target.Backup.LedgerID) // checkNotServing reports the error.
		return !isServing
	})
}

// beginRestore runs the checks, installs the local disks, signs the restore and starts the local replicas.
func (r *restoreRun) beginRestore(ctx context.Context) error {
	for _, target := range r.targets {
		if err := r.checkNotServing(ctx, target); err != nil {
			return err
		}
		if err := r.checkRemoteStopped(ctx, target); err != nil {
			return err
		}
		target.remoteOriginalCount = r.countRemoteOriginals(ctx, target)
	}
	if err := r.checkDisksLost(); err != nil {
		return err
	}
	if r.Rollout.IsDryRun {
		return r.checkRollout(ctx)
	}
	if err := r.signRestore(ctx); err != nil {
		return err
	}
	return r.startReplicas(ctx)
}

// checkDisksLost fails if a ledger's known originals intersect every majority, so that it recovers without a restore.
func (r *restoreRun) checkDisksLost() error {
	for _, target := range r.targets {
		originalCount, err := r.inspectDisks(target)
		if err != nil {
			return err
		}
		originalCount += target.remoteOriginalCount
		if memberCount := len(target.local) + len(target.Remote); originalCount > (memberCount-1)/2 {
			return ir.Errorf(ir.CodeInvalidArgument, "%[1]d of the %[2]d disks of %[3]s are originals and as new as the backup, "+
				"so `hopgate up %[3]s` should lose nothing. If `hopgate health` asks for a restore, omit --from. To return "+
				"to the backup nevertheless, add --discard-disks", originalCount, memberCount, target.Backup.Ledger)
		}
	}
	return nil
}

// checkRollout fails if the restore could not be signed.
func (r *restoreRun) checkRollout(ctx context.Context) error {
	newest, err := rollout.CheckRestore(ctx, r.Rollout)
	if err != nil {
		return err
	}
	return r.checkRevisions(newest)
}

func (r *restoreRun) checkRevisions(newest *registry.Registry) error {
	for _, target := range r.targets {
		if err := target.Backup.CheckRevisions(newest); err != nil {
			return err
		}
	}
	return nil
}

// signRestore replaces the local disks first, so that no replica that a supervisor starts takes the restore on another.
func (r *restoreRun) signRestore(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var skipper sync.WaitGroup
	defer skipper.Wait()
	defer cancel()
	skipper.Go(func() { r.SkipWitnesses(ctx) })
	if err := r.checkRollout(ctx); err != nil {
		return err
	}
	if err := r.stopReplicas(ctx); err != nil {
		return err
	}
	if err := r.checkDisksLost(); err != nil { // The first check may have failed to read the disk of a running replica.
		return err
	}
	if err := r.replaceDisks(ctx); err != nil {
		return err
	}
	operator, err := rollout.Open(ctx, r.Rollout)
	if err != nil {
		return err
	}
	defer operator.Close()
	if _, err := operator.RestoreLedgers(ctx); err != nil {
		return err
	}
	r.current = operator.Registry()
	return r.saveProgress(phaseSigned)
}

// resumeRestore starts the local replicas that do not run. They may have applied blocks of the new incarnation, so it
// discards no disk that has every block of the backup.
func (r *restoreRun) resumeRestore(ctx context.Context) error {
	r.DiscardsDisks = false
	for _, target := range r.targets {
		if _, err := r.inspectDisks(target); err != nil {
			return err
		}
	}
	if r.Rollout.IsDryRun {
		return nil
	}
	// The interrupted call may have left replicas that are about to open their disks, so only a loss is repaired.
	if slices.ContainsFunc(r.targets, func(target *Target) bool { return len(target.Installed) > 0 }) && !r.areAllServing(ctx) {
		if err := r.replaceDisks(ctx); err != nil {
			return err
		}
	}
	return r.startReplicas(ctx)
}

// restoreHost installs the disks of a bundle's replicas and starts them, once the operator has signed a restore.
func (r *restoreRun) restoreHost(ctx context.Context) error {
	if len(r.listLocal()) == 0 {
		return ir.Errorf(ir.CodeInvalidArgument, "%s is not the operator's directory, and has no replica of %s",
			r.directory, strings.Join(r.Rollout.RestoredLedgers, ", "))
	}
	newest, err := deploy.FetchNewestRegistry(ctx, r.directory)
	if err != nil {
		return err
	}
	for _, target := range r.targets {
		if newest.GetLedger(target.Backup.LedgerID).Incarnation <= target.Backup.Incarnation {
			return ir.Errorf(ir.CodeInvalidRevision, "no restore of %s is known here; first run this command in the operator's "+
				"directory and, if no other ledger runs, copy its revisions directory to %s", target.Backup.Ledger, r.directory)
		}
		if err := r.checkNotServing(ctx, target); err != nil {
			return err
		}
		if _, err := r.inspectDisks(target); err != nil {
			return err
		}
	}
	if err := r.checkRevisions(newest); err != nil || r.Rollout.IsDryRun {
		return err
	}
	if err := r.directory.SaveRevisions(newest); err != nil {
		return err
	}
	if err := r.replaceDisks(ctx); err != nil {
		return err
	}
	r.current = newest
	if err := r.saveProgress(phaseInstalled); err != nil {
		return err
	}
	return r.startReplicas(ctx)
}

func (r *restoreRun) checkNotServing(ctx context.Context, target *Target) error {
	isServing, err := deploy.IsLedgerServing(ctx, r.directory, r.current, target.Backup.LedgerID)
	if isServing {
		return ir.Errorf(ir.CodeInvalidArgument, "ledger %[1]s still serves, so nothing has changed. A replica that lost its disk "+
			"recovers with `hopgate up`. To restore the ledger, first run `hopgate down %[1]s` on each of its hosts", target.Backup.Ledger)
	}
	return err
}

// checkRemoteStopped fails if a replica in another directory runs, because it could take the restore on its present disk.
func (r *restoreRun) checkRemoteStopped(ctx context.Context, target *Target) error {
	var checks errgroup.Group
	for _, name := range target.Remote {
		checks.Go(func() error {
			if process := r.current.GetProcess(name); deploy.CheckListening(ctx, process) == nil {
				return ir.Errorf(ir.CodeInvalidArgument, "%s runs on host %s; first run `hopgate down %s` on each of the ledger's hosts",
					name, process.Host, target.Backup.Ledger)
			}
			return nil
		})
	}
	return checks.Wait()
}

// inspectDisks predicts the result of replaceDisks without a change, and counts the kept disks that are originals.
func (r *restoreRun) inspectDisks(target *Target) (originalCount int, err error) {
	target.Installed, target.Kept = nil, nil
	for _, name := range target.local {
		isKept, isOriginal, err := target.Backup.inspectDisk(r.directory.GetDataDirectory(name), name, r.DiscardsDisks)
		if err != nil {
			return 0, err
		}
		if !isKept {
			target.Installed = append(target.Installed, name)
		} else if target.Kept = append(target.Kept, name); isOriginal {
			originalCount++
		}
	}
	return originalCount, nil
}

func (r *restoreRun) listLocal() (names []string) {
	for _, target := range r.targets {
		names = append(names, target.local...)
	}
	return names
}

func (r *restoreRun) stopReplicas(ctx context.Context) (err error) {
	if names := r.listLocal(); len(names) > 0 { // An empty selection has every process.
		_, err = deploy.Down(ctx, r.directory, deploy.Selection{Names: names})
	}
	return err
}

// replaceDisks stops the local replicas, and runs File.Install for each.
func (r *restoreRun) replaceDisks(ctx context.Context) error {
	if err := r.stopReplicas(ctx); err != nil {
		return err
	}
	for _, target := range r.targets {
		target.Installed, target.Kept = nil, nil
		for _, name := range target.local {
			isInstalled, err := target.Backup.Install(ctx, r.directory.GetDataDirectory(name), name, r.DiscardsDisks, func(byteCount int64) {
				r.ShowProgress("%d of %d MB copied to %s", byteCount/1e6, target.Backup.Size/1e6, name)
			})
			if r.ShowProgress(""); err != nil {
				return err
			}
			if isInstalled {
				r.Rollout.Logf("Installed the backup for %s.", name)
				target.Installed = append(target.Installed, name)
			} else {
				target.Kept = append(target.Kept, name)
			}
		}
	}
	return nil
}

func (r *restoreRun) startReplicas(ctx context.Context) error {
	names := r.listLocal()
	if len(names) == 0 {
		return nil
	}
	r.Rollout.Logf("Starting %s.", strings.Join(names, ", "))
	_, err := deploy.Up(ctx, r.directory, deploy.Options{Selection: deploy.Selection{Names: names}, Timeout: serviceTimeout})
	return err
}

// finishRestore spends the permits, and waits until the ledgers serve.
func (r *restoreRun) finishRestore(ctx context.Context) error {
	r.Rollout.Logf("Waiting until the new incarnation serves. Every replica must be running.")
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	for _, target := range r.targets {
		if err := r.checkHostFiles(ctx, target); err != nil {
			return err
		}
	}
	err := rollout.FinishRestores(ctx, r.Rollout, r.SkipWitnesses)
	if err == nil { // It may have signed another incarnation.
		r.current, err = r.directory.LoadRegistry()
	}
	if ir.GetCode(err) == ir.CodeRolledBack { // The permit is spent, so the next call must sign another restore.
		return errors.Join(fmt.Errorf("%w\nWith --from, repeat this command after that `hopgate down`", err), r.saveProgress(phaseFailed))
	}
	if err != nil {
		return err
	}
	for !r.areAllServing(ctx) {
		if !timeutil.Sleep(ctx, servicePollInterval) {
			return ir.Errorf(ir.CodeUnavailable, "the restored ledgers do not serve yet; check `hopgate health`, and repeat the command")
		}
	}
	r.readHeights(ctx)
	return r.saveProgress(phaseFinished)
}
