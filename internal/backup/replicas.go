package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// listStatuses returns the statuses of the target's replicas that answer. It needs the operator's directory.
func (r *restoreRun) listStatuses(ctx context.Context, target *Target) []netdir.ReplicaStatus {
	return deploy.ListReplicaStatuses(ctx, r.credentials, r.current, target.Backup.LedgerID)
}

// checkHostFiles fails if a host has installed another file than the target's, or a replica has another history. It
// waits until the ledger has elected a leader or all its replicas answer, and until one has the backup's blocks.
func (r *restoreRun) checkHostFiles(ctx context.Context, target *Target) error {
	if len(target.Remote) == 0 {
		return nil
	}
	file, maxHeight := target.Backup, uint64(0)
	// A leader on another file would replace each disk that gets this one, so all replicas must stop first.
	remedy := "run `hopgate down " + file.Ledger + "` on each of its hosts, then this command with a copy of that file on each, " +
		"and then repeat it here"
	for ; ctx.Err() == nil; timeutil.Sleep(ctx, servicePollInterval) {
		var mismatched, divergent []string
		openCount, pastBackupCount, hasLeader, hasBackup := 0, 0, false, false
		for _, status := range r.listStatuses(ctx, target) {
			if r.hasOtherFile(target, &status) {
				mismatched = append(mismatched, status.Name)
			}
			if file.state.IsDivergentFrom(raftlog.DecodeTermSpans(status.EncodedTermSpans)) {
				divergent = append(divergent, status.Name)
			}
			if status.GetProcessIdentity() != "" {
				openCount++
			}
			if status.Height >= file.Height {
				pastBackupCount++
				hasBackup = hasBackup || r.mayFinishWith(target, &status)
			}
			maxHeight, hasLeader = max(maxHeight, status.Height), hasLeader || status.IsElected || status.Leader
		}
		if len(mismatched) > 0 {
			slices.Sort(mismatched)
			return ir.Errorf(ir.CodeInvalidArgument, "the hosts of %s have installed another backup than %s, so the "+
				"restore is not finished; %s", strings.Join(mismatched, ", "), file.Path, remedy)
		}
		memberCount := len(target.local) + len(target.Remote)
		if hasBackup && (hasLeader || openCount == memberCount) {
			return checkSameHistory(file, divergent)
		}
		if hasLeader && pastBackupCount == memberCount {
			return ir.Errorf(ir.CodeInvalidArgument, "no replica of %[1]s reports block %[2]d of %[3]s, so the restore is not "+
				"finished; %[4]s. Hosts with release 54749450 cannot report it: if each has installed that file, run "+
				"`hopgate ledger finish-restore %[1]s`", file.Ledger, file.Height, file.Path, remedy)
		}
	}
	return ir.Errorf(ir.CodeUnavailable, "%s has not started with block %d of %s, and the highest block of its replicas is %d; %s",
		file.Ledger, file.Height, file.Path, maxHeight, remedy)
}

// checkSameHistory fails unless divergent, the replicas with later blocks that do not continue file, is empty. Such a
// replica wins the election, and replaces the disks that were installed from file.
func checkSameHistory(file *File, divergent []string) error {
	if len(divergent) == 0 {
		return nil
	}
	slices.Sort(divergent)
	return ir.Errorf(ir.CodeInvalidArgument, "the disks of %[1]s have later blocks that do not continue %[2]s, so the restore is "+
		"not finished. To keep that backup, run `hopgate down %[3]s` on each of its hosts, then this command with --discard-disks on "+
		"each, and then repeat it here. To keep those disks instead, run `hopgate ledger finish-restore %[3]s`",
		strings.Join(divergent, ", "), file.Path, file.Ledger)
}

// mayFinishWith reports whether the replica with status has the backup's last block, or serves already. status.Height
// does not show that, because a leader adds blocks while it waits.
func (r *restoreRun) mayFinishWith(target *Target, status *netdir.ReplicaStatus) bool {
	if slices.Contains(target.local, status.Name) || status.RestoreProgress == r.formatProgress(target, phaseInstalled) {
		return true
	}
	if status.Incarnation < r.current.GetLedger(target.Backup.LedgerID).Incarnation {
		return status.VerifiedHeight >= target.Backup.Height
	}
	return status.RestoredHeight >= target.Backup.Height || status.Leader && !status.AwaitsRestore
}

// hasOtherFile reports whether the replica with status waits for the target's restore on a disk from another file.
func (r *restoreRun) hasOtherFile(target *Target, status *netdir.ReplicaStatus) bool {
	incarnation := r.current.GetLedger(target.Backup.LedgerID).Incarnation
	hasStarted := status.Incarnation >= incarnation && !status.AwaitsRestore
	return !hasStarted && slices.Contains(target.Remote, status.Name) &&
		strings.HasPrefix(status.RestoreProgress, formatProgressPrefix(incarnation)) &&
		status.RestoreProgress != r.formatProgress(target, phaseInstalled)
}

// readHeights sets the Height of each target, whose ledger serves.
func (r *restoreRun) readHeights(ctx context.Context) {
	for _, target := range r.targets {
		incarnation := r.current.GetLedger(target.Backup.LedgerID).Incarnation
		statuses := r.listStatuses(ctx, target)
		target.DroppedBlocks = deploy.DescribeDroppedBlocks(r.current, statuses)
		for _, status := range statuses {
			if status.Incarnation == incarnation {
				target.Height = max(target.Height, status.RestoredHeight)
			}
		}
		target.MayLackBackupBlocks = len(target.Remote) > 0 && target.Height > target.Backup.Height && incarnation > target.Backup.Incarnation+1
	}
}
