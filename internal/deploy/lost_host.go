package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const lossPollInterval = 500 * time.Millisecond

// permanentRefusals are the status codes with which a replica of another release or registry refuses a declaration.
var permanentRefusals = []int{http.StatusForbidden, http.StatusNotFound, http.StatusConflict}

// HostLoss is the state of the ledgers that have replicas on permanently lost hosts.
type HostLoss struct {
	// WaitingLedgers have too few current members without the lost ones, and their other disks have every final block.
	WaitingLedgers []string
	// Blockers has an error for each other ledger that has too few current members.
	Blockers []error

	probe   *prober
	current *registry.Registry
	hosts   []string
}

// InspectHostLoss asks the other members of the ledgers that have replicas on hosts. It fails if a process of hosts
// still answers.
func InspectHostLoss(
	ctx context.Context, credentials *keys.Credentials, current *registry.Registry, hosts []string,
) (*HostLoss, error) {
	l := &HostLoss{probe: &prober{credentials}, current: current, hosts: hosts}
	if err := forEach(current.GetAllRecords().Processes, func(process registry.Process) error {
		if slices.Contains(hosts, process.Host) && l.probe.isAnswering(ctx, &process) {
			return ir.Errorf(ir.CodeInvalidArgument, "%s still runs on host %s; stop that host permanently first, with "+
				"`hopgate down --host %[2]s` there, or by disabling its units", process.Name, process.Host)
		}
		return ctx.Err()
	}); err != nil {
		return nil, err
	}
	ledgers := current.GetAllRecords().Ledgers
	isWaiting, errs := make([]bool, len(ledgers)), make([]error, len(ledgers))
	_ = forEach(ledgers, func(record registry.Ledger) error {
		index := slices.IndexFunc(ledgers, func(other registry.Ledger) bool { return other.ID == record.ID })
		isWaiting[index], errs[index] = l.inspectLedger(ctx, &record)
		return nil
	})
	for index, record := range ledgers {
		if errs[index] != nil {
			l.Blockers = append(l.Blockers, errs[index])
		} else if isWaiting[index] {
			l.WaitingLedgers = append(l.WaitingLedgers, record.Name)
		}
	}
	return l, ctx.Err()
}

// splitMembers returns the ledger's members on the lost hosts, and its others.
func (l *HostLoss) splitMembers(id ir.LedgerID) (lost, survivors []string) {
	for _, name := range l.current.GetValidators(id).Members {
		if slices.Contains(l.hosts, l.current.GetProcess(name).Host) {
			lost = append(lost, name)
		} else {
			survivors = append(survivors, name)
		}
	}
	return lost, survivors
}

// inspectLedger predicts the result of the replicas' poll without the lost members. They apply the rule themselves.
func (l *HostLoss) inspectLedger(ctx context.Context, record *registry.Ledger) (isWaiting bool, err error) {
	lost, survivors := l.splitMembers(record.ID)
	if len(lost) == 0 {
		return false, nil
	}
	var silent, silentNames, outdated, damaged []string
	currentCount, majority := 0, (len(lost)+len(survivors))/2+1
	for _, name := range survivors {
		process := l.current.GetProcess(name)
		status, err := retrySlowProbe(ctx, process, func() (netdir.ReplicaStatus, error) { return l.probe.getStatus(ctx, process) })
		switch {
		case err != nil:
			silent = append(silent, name+" on host "+process.Host)
			silentNames = append(silentNames, name)
		case status.State != string(ledger.RoleRecovering) && !status.AwaitsRestore:
			currentCount++
		case status.IsEarlierRelease(): // It neither reports the state of its disk nor accepts a declaration.
			outdated = append(outdated, name)
		case !status.HasOriginalDisk:
			damaged = append(damaged, name)
		}
	}
	isRetired := record.Phase == registry.PhaseRetired
	switch {
	case currentCount >= majority:
		return false, nil
	case isRetired && len(silent) > 0 && len(survivors)-len(damaged)-len(silent)+CountOriginalDisks(ctx, l.probe.credentials,
		l.current, silentNames, DiskQuery{MinGenerations: netdir.MapReplacementGenerations(l.current)}) >= majority:
		return false, nil // It need not run while a majority keeps its data.
	case len(survivors) < majority:
		return false, ir.Errorf(ir.CodeUnavailable, "ledger %s has no majority without %s", record.Name, strings.Join(lost, ", "))
	case isRetired && len(silent) > 0:
		return false, ir.Errorf(ir.CodeUnavailable, "the retired ledger %s could lose its data, because %s do not answer, "+
			"and too few of their hosts report an original disk; run `hopgate up %[1]s` on its hosts, and repeat the command",
			record.Name, strings.Join(silent, ", "))
	case len(silent) > 0:
		return false, ir.Errorf(ir.CodeUnavailable, "ledger %s also needs %s; start that host or, if it is permanently lost "+
			"too, name it with --also-lost", record.Name, strings.Join(silent, ", "))
	case len(outdated) > 0:
		return false, newUpgradeError(l.current, record.Name, outdated)
	case len(lost)+len(damaged) >= majority && isRetired:
		return false, ir.Errorf(ir.CodeUnavailable, "the retired ledger %s could lose its data, because it needs the disks of %s "+
			"to recover %s", record.Name, strings.Join(lost, ", "), strings.Join(damaged, ", "))
	case len(lost)+len(damaged) >= majority:
		return false, ir.Errorf(ir.CodeRolledBack, "only %s may have the last final blocks of ledger %s, because %s cannot show "+
			"an original disk", strings.Join(lost, ", "), record.Name, strings.Join(damaged, ", "))
	}
	return true, nil
}

// RecoverLedgers lets WaitingLedgers recover without their lost members, and returns once they serve or ctx ends. It
// repeats the declaration meanwhile, because a replica forgets it when it restarts.
func (l *HostLoss) RecoverLedgers(ctx context.Context, onProgress func(servingCount int)) error {
	pending, lastErr := slices.Clone(l.WaitingLedgers), error(nil)
	for {
		isServing := make([]bool, len(pending))
		err := forEach(pending, func(name string) error {
			id := l.current.GetLedgerByName(name).ID
			_, survivors := l.splitMembers(id)
			healthy := listHealthy(ctx, l.probe, l.current, survivors)
			if len(healthy) > len(l.current.GetValidators(id).Members)/2 {
				isServing[slices.Index(pending, name)] = true
				return nil
			}
			return l.declareLoss(ctx, id)
		})
		if refusal, ok := errors.AsType[*responseError](err); ok && slices.Contains(permanentRefusals, refusal.statusCode) {
			return err
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		previous := slices.Clone(pending)
		pending = slices.DeleteFunc(pending, func(name string) bool { return isServing[slices.Index(previous, name)] })
		if len(pending) < len(previous) {
			onProgress(len(l.WaitingLedgers) - len(pending))
		}
		if len(pending) == 0 {
			return nil
		}
		if !timeutil.Sleep(ctx, lossPollInterval) {
			return errors.Join(lastErr, ir.Errorf(ir.CodeUnavailable,
				"%s did not start to serve; see `hopgate health`, and repeat the command", strings.Join(pending, ", ")))
		}
	}
}

func (l *HostLoss) declareLoss(ctx context.Context, id ir.LedgerID) error {
	lost, survivors := l.splitMembers(id)
	declaration := netdir.LossDeclaration{Generations: map[string]uint32{}}
	for _, name := range lost {
		declaration.Generations[name] = l.current.GetGeneration(name)
	}
	for _, declaration.IsExcludedByAll = range []bool{false, true} {
		body, _ := json.Marshal(declaration) // It always encodes.
		for _, name := range survivors {
			if _, err := l.probe.sendBody(ctx, http.MethodPost, l.current.GetProcess(name), netdir.LossPath, body); err != nil {
				return fmt.Errorf("tell %s of its lost members: %w", name, err)
			}
		}
	}
	return nil
}
