package registrycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/backup"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/protocol/standard"
)

// addRestoreFromFiles adds --from to restoreCommand, which must have --timeout.
func addRestoreFromFiles(c *command.Context, restoreCommand *cobra.Command) {
	restore, flags, signRestore := backup.Restore{ShowProgress: c.ShowProgress}, restoreCommand.Flags(), restoreCommand.RunE
	flags.StringArrayVar(&restore.Paths, "from", nil, "do the whole restore from this backup `file`; give one for each ledger")
	flags.BoolVar(&restore.DiscardsDisks, "discard-disks", false, "with --from: also set aside the disks that are newer than the backup")
	flags.Bool(dryRunFlagName, false, "with --from: only run the checks, and say what would change")
	restoreCommand.RunE = func(running *cobra.Command, names []string) error {
		if len(restore.Paths) == 0 {
			if restore.DiscardsDisks || isDryRun(running) {
				return command.UsageErrorf("--discard-disks and --dry-run need --from")
			}
			return signRestore(running, names)
		}
		timeout, _ := flags.GetDuration("timeout")
		if err := checkTimeout(timeout); err != nil {
			return err
		}
		restore.Rollout = rollout.Config{
			Directory: c.Directory, Protocols: standard.NewSet(), RestoredLedgers: names, Timeout: timeout, Logf: c.Logf,
			IsDryRun: isDryRun(running),
		}
		restore.SkipWitnesses = func(ctx context.Context) { skipRestoredWitnesses(ctx, c, names) }
		result, err := restore.Run(running.Context())
		if err != nil {
			return err
		}
		return errors.Join(c.Print(result, "%s", describeRestore(result, c.Directory.IsOperator())), checkKeptHeights(result))
	}
}

// checkKeptHeights fails if a ledger serves without the last block of its backup.
func checkKeptHeights(result *backup.Result) error {
	for _, target := range result.Ledgers {
		if file := target.Backup; target.Height > 0 && target.Height < file.Height {
			return fmt.Errorf("%s has continued from block %d, expected at least block %d of %s", file.Ledger, target.Height, file.Height, file.Path)
		}
	}
	return nil
}

func describeRestore(result *backup.Result, isOperator bool) string {
	var lines, remote []string
	for _, target := range result.Ledgers {
		file := target.Backup
		if len(target.Installed) > 0 {
			lines = append(lines, "Disks from the backup: "+strings.Join(target.Installed, ", ")+".")
		}
		if len(target.Kept) > 0 {
			lines = append(lines, "Disks that already have the backup's blocks or later ones: "+strings.Join(target.Kept, ", ")+".")
		}
		lines = append(append(lines, describeLoss(target)), target.DroppedBlocks...)
		if target.MayLackBackupBlocks {
			lines = append(lines, fmt.Sprintf("Blocks of the backup may be lost too: %s has had another restore since that backup, and it is NOT "+
				"verified that the newer disk continues it. To return to the backup, restore it again with --discard-disks.", file.Ledger))
		}
		if result.IsFinished && target.Height == 0 {
			lines = append(lines, "That block is NOT verified, because no replica reports the block from which it has continued.")
		}
		if result.IsFinished {
			lines = append(lines, fmt.Sprintf("%[1]s serves again. `hopgate ledger losses %[1]s` lists the IDs to reconcile. It refuses "+
				"ordered sends and unknown idempotency keys until `hopgate ledger reconcile %[1]s`.", file.Ledger))
		}
		remote = slices.Concat(remote, target.Remote)
	}
	switch {
	case result.WasFinished:
		lines = append(lines, "An earlier command has done this restore. Nothing has changed.")
	case result.IsDryRun:
		lines = append(lines, "The checks have passed. Nothing has changed.")
	case result.IsFinished:
	case isOperator:
		lines = append(lines, "The restore is signed and NOT finished. Run this command with a copy of the file on the hosts of "+
			strings.Join(remote, ", ")+", and then repeat it here.")
	default:
		lines = append(lines, "This host is ready. Once all hosts are, repeat the command in the operator's directory.")
	}
	return strings.Join(lines, "\n")
}

func describeLoss(target *backup.Target) string {
	file := target.Backup
	height := cmp.Or(target.Height, file.Height)
	loss := fmt.Sprintf("May be lost: all that %s saved or executed after block %d", file.Ledger, height)
	if height < file.Height {
		return fmt.Sprintf("%s. It has NOT continued from %s, which ends with block %d; to return to that, restore it again "+
			"with --discard-disks.", loss, file.Path, file.Height)
	}
	if height > file.Height {
		loss += fmt.Sprintf(", the last of a disk that was newer than the backup's block %d, and at most all", file.Height)
	} else {
		loss += ","
	}
	return fmt.Sprintf("%s since %s (%s ago).", loss, file.TakenAt.Format(time.RFC3339), time.Since(file.TakenAt).Round(time.Second))
}
