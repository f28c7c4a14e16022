package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// corruptByteCount is the number of bytes that Corrupt changes in each file that it chooses.
const corruptByteCount = 16

// checkDiskTargets fails unless processes are replicas, and a minority of each ledger.
func (i *Injector) checkDiskTargets(processes []string) error {
	ledgers := netdir.MapReplicasToLedgers(i.registry)
	counts := map[ir.LedgerID]int{}
	for _, name := range processes {
		ledger := ledgers[name]
		if ledger == nil {
			return ir.Errorf(ir.CodeInvalidArgument, "%s is not a replica, so it has no data directory", name)
		}
		counts[ledger.ID]++
		if 2*counts[ledger.ID] >= len(i.listReplicas(ledger.ID)) {
			return ir.Errorf(ir.CodeInvalidArgument, "damaging the data of %d of the %d replicas of %s can lose final blocks; choose fewer than half",
				counts[ledger.ID], len(i.listReplicas(ledger.ID)), ledger.Name)
		}
	}
	return nil
}

// startDiskFault kills replicas and calls damage for each. Undo starts them on the damaged data.
func (i *Injector) startDiskFault(ctx context.Context, action string, replicas []string, damage func(name string) error) (*Fault, error) {
	if err := i.checkDiskTargets(replicas); err != nil {
		return nil, err
	}
	return i.startFault(ctx, i.describeFault(action, replicas), func(ctx context.Context) error {
		err := i.killProcesses(ctx, replicas...)
		for _, name := range replicas {
			if err == nil {
				err = damage(name)
			}
		}
		return err
	}, func(ctx context.Context) error { return i.startProcesses(ctx, replicas...) })
}

// Wipe kills replicas and deletes their data directories. Undo starts them.
func (i *Injector) Wipe(ctx context.Context, replicas []string) (*Fault, error) {
	return i.startDiskFault(ctx, "wipe", replicas, func(name string) error { return os.RemoveAll(i.directory.GetDataDirectory(name)) })
}

func (i *Injector) getSnapshotPath(name string) string {
	return filepath.Join(string(i.directory), "snapshots", name)
}

// Snapshot copies the data directories of replicas for Rollback. Each is stopped during its copy.
func (i *Injector) Snapshot(ctx context.Context, replicas []string) error {
	if err := i.checkDiskTargets(replicas); err != nil {
		return err
	}
	for _, name := range replicas {
		path := i.getSnapshotPath(name)
		if err := errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o700), i.sendSignal(syscall.SIGSTOP, name)); err != nil {
			return errors.Join(err, i.sendSignal(syscall.SIGCONT, name))
		}
		timeutil.Sleep(ctx, pollInterval) // the replica's system calls in progress end
		if err := errors.Join(os.CopyFS(path, os.DirFS(i.directory.GetDataDirectory(name))), i.sendSignal(syscall.SIGCONT, name)); err != nil {
			return errors.Join(fmt.Errorf("copy the data of %s: %w", name, err), os.RemoveAll(path))
		}
	}
	return nil
}

// Rollback kills replicas and moves their snapshots over their data directories. Undo starts them.
func (i *Injector) Rollback(ctx context.Context, replicas []string) (*Fault, error) {
	for _, name := range replicas {
		if _, err := os.Stat(i.getSnapshotPath(name)); err != nil {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "%s has no snapshot; run `hopgate chaos snapshot %s` first, or give --age", name, name)
		}
	}
	return i.startDiskFault(ctx, "rollback", replicas, func(name string) error {
		if err := os.RemoveAll(i.directory.GetDataDirectory(name)); err != nil {
			return err
		}
		return os.Rename(i.getSnapshotPath(name), i.directory.GetDataDirectory(name))
	})
}

// Corrupt kills replicas and changes bytes in some of their files, chosen by seed. Undo starts them.
func (i *Injector) Corrupt(ctx context.Context, replicas []string, seed uint64) (*Fault, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	return i.startDiskFault(ctx, "corrupt", replicas, func(name string) error {
		return corruptDirectory(i.directory.GetDataDirectory(name), random)
	})
}

// corruptDirectory damages at least one of the non-empty files under directory.
func corruptDirectory(directory string, random *rand.Rand) error {
	var paths []string
	if err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	}); err != nil {
		return err
	}
	if len(paths) == 0 {
		return fmt.Errorf("%s has no data to corrupt", directory)
	}
	for _, index := range random.Perm(len(paths))[:1+random.IntN(min(len(paths), 3))] {
		if err := corruptFile(paths[index], random); err != nil {
			return err
		}
	}
	return nil
}

// corruptFile changes bytes before the file's trailing zeros, which may be only preallocated space.
func corruptFile(path string, random *rand.Rand) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	usedSize := len(contents)
	for usedSize > 1 && contents[usedSize-1] == 0 {
		usedSize--
	}
	start := random.IntN(usedSize)
	for index := start; index < min(start+corruptByteCount, usedSize); index++ {
		contents[index] ^= byte(1 + random.IntN(255))
	}
	return os.WriteFile(path, contents, 0o600)
}

// WaitForRecovery returns once every replica of ledger has proved that its data is current.
func (i *Injector) WaitForRecovery(ctx context.Context, ledger string) error {
	return waitUntil(ctx, "every replica of "+ledger+" has recovered", func() (bool, error) {
		statuses, err := i.client.ListReplicas(ctx, ledger)
		return !slices.ContainsFunc(statuses, func(status client.ReplicaStatus) bool { return status.Err != nil || status.Recovering }), err
	})
}
