package deploy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// lateReplicaTimeout is how long a first start waits for the replicas that it does not need. They catch up later.
const lateReplicaTimeout = 5 * time.Second

// DescribeFirstStart says why ledgers without any data do not serve, and how to continue.
func DescribeFirstStart(ledgers []string) string {
	return "no running replica of " + strings.Join(ledgers, ", ") + " has data. For a new ledger, start its other hosts " +
		"and run `hopgate ledger first-start` in the operator's directory. For one that has run, see `hopgate health`"
}

// hasElected reports whether one of replicas has taken part in an election, which follows the first start.
func hasElected(replicas []netdir.ReplicaStatus) bool {
	return slices.ContainsFunc(replicas, func(status netdir.ReplicaStatus) bool { return status.Term > 1 })
}

func isEmpty(status netdir.ReplicaStatus) bool { return status.FirstStartToken != 0 }

// awaitsFirstStart reports whether there are replicas, and all are empty.
func awaitsFirstStart(replicas []netdir.ReplicaStatus) bool {
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(status netdir.ReplicaStatus) bool { return !isEmpty(status) })
}

// isUnstarted reports whether group is a ledger none of whose replicas has had a term. It has no quorum to lose.
func (p *prober) isUnstarted(ctx context.Context, current *registry.Registry, group topology.QuorumGroup) bool {
	record := netdir.MapReplicasToLedgers(current)[group.Members[0]]
	if record == nil {
		return false
	}
	replicas := ListReplicaStatuses(ctx, p.credentials, current, record.ID)
	return len(replicas) == len(group.Members) && !slices.ContainsFunc(replicas, func(status netdir.ReplicaStatus) bool { return status.Term > 0 })
}

// newUpgradeError asks for this release on the replicas called names, which ledgerName needs for a command.
func newUpgradeError(current *registry.Registry, ledgerName string, names []string) error {
	var described []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		described = append(described, name+" on host "+current.GetProcess(name).Host)
	}
	return ir.Errorf(ir.CodeUnavailable, "ledger %s needs this release for %s; stop those replicas with `hopgate down NAME`, "+
		"start them with this release's `hopgate up NAME`, and repeat the command", ledgerName, strings.Join(described, ", "))
}

// getFirstQuorum returns the number of replicas that a first election needs: one more than a majority of an odd number.
func getFirstQuorum(memberCount int) int { return (memberCount+1)/2 + 1 }

// StartNewLedgers lets the ledgers called names, or all if there is none, start on empty disks, and waits for their
// leaders until ctx ends. It returns the names of those that it has started. Each needs its first-start permit in
// directory, unless isForced.
func StartNewLedgers(ctx context.Context, directory netdir.Directory, names []string, isForced bool) ([]string, error) {
	current, err := directory.LoadRegistry()
	if err != nil {
		return nil, err
	}
	if _, err := current.ResolveLedgers(names); err != nil {
		return nil, err
	}
	credentials, err := directory.LoadProcessCredentials(netdir.OperatorTool)
	if err != nil {
		return nil, fmt.Errorf("a first start needs the operator's directory, not a bundle: %w", err)
	}
	var starts []*firstStart
	for _, record := range current.Records().Ledgers {
		if len(names) == 0 || slices.Contains(names, record.Name) {
			starts = append(starts, &firstStart{
				directory: directory, requests: &prober{credentials}, current: current, record: &record, isForced: isForced,
			})
		}
	}
	errs := make([]error, len(starts))
	var group sync.WaitGroup // Without a limit, because a ledger whose hosts are down must not delay the others.
	for index, start := range starts {
		group.Go(func() { errs[index] = start.waitForLeader(ctx) })
	}
	group.Wait()
	started := []string{}
	for index, start := range starts {
		if start.hasSentToken && errs[index] == nil {
			started = append(started, start.record.Name)
		}
	}
	return started, errors.Join(errs...)
}

// firstStart is the state of StartNewLedgers for one ledger.
type firstStart struct {
	directory    netdir.Directory
	requests     *prober
	current      *registry.Registry
	record       *registry.Ledger
	isForced     bool
	hasSentToken bool
}

func (s *firstStart) waitForLeader(ctx context.Context) error {
	name, members := s.record.Name, s.current.GetValidators(s.record.ID).Members
	var replicas []netdir.ReplicaStatus
	var outdated []string
	for startedAt := time.Now(); ctx.Err() == nil; timeutil.Sleep(ctx, restorePollInterval) {
		listed := ListReplicaStatuses(ctx, s.requests.credentials, s.current, s.record.ID)
		if ctx.Err() != nil {
			break
		}
		outdated = nil
		for _, status := range listed {
			if status.IsEarlierRelease() {
				outdated = append(outdated, status.Name)
			}
		}
		replicas = slices.DeleteFunc(listed, func(status netdir.ReplicaStatus) bool { return status.Term == 0 && !isEmpty(status) })
		var err error
		switch {
		case hasElected(replicas):
			err = errors.Join(s.directory.DiscardFirstStartPermit(name), s.directory.MarkLedgerStarted(name))
			if findNewestLeader(replicas) != nil {
				return err
			}
		case len(replicas) == len(members),
			len(replicas) >= getFirstQuorum(len(members)) && time.Since(startedAt) >= lateReplicaTimeout:
			err = s.sendTokens(ctx, replicas, len(members))
		}
		if err != nil {
			return err
		}
	}
	if hasElected(replicas) {
		return ir.Errorf(ir.CodeUnavailable, "%s has started before, and has no leader; see `hopgate health`", name)
	}
	if len(outdated) > 0 {
		return newUpgradeError(s.current, name, outdated)
	}
	return ir.Errorf(ir.CodeUnavailable, "%s has no leader: %d of its %d replicas answer, and a first start needs %d; "+
		"start its hosts, check `hopgate health`, and repeat the command", name, len(replicas), len(members), getFirstQuorum(len(members)))
}

// sendTokens sends their tokens to those of replicas that were empty while the ledger had never started.
func (s *firstStart) sendTokens(ctx context.Context, replicas []netdir.ReplicaStatus, memberCount int) error {
	empty := slices.DeleteFunc(slices.Clone(replicas), func(status netdir.ReplicaStatus) bool { return !isEmpty(status) })
	name, initialCount := s.record.Name, len(replicas)-len(empty) // The others have a mark or an earlier first start.
	// The permit is read after the tokens, so it shows that they precede any start.
	if s.directory.HasFirstStartPermit(name) || s.isForced && !s.directory.HasLedgerStarted(name) {
		tokens := map[string]uint64{}
		for _, status := range empty {
			tokens[status.Name] = status.FirstStartToken
		}
		if err := s.directory.ExchangeFirstStartPermit(name, tokens); err != nil {
			return err
		}
	}
	tokens, err := s.directory.LoadFirstStartTokens(name)
	if err != nil {
		return err
	}
	permitted := slices.DeleteFunc(empty, func(status netdir.ReplicaStatus) bool { return tokens[status.Name] != status.FirstStartToken })
	if !s.hasSentToken && initialCount+len(permitted) < (memberCount+1)/2 { // With that many, the empty disks are no majority.
		return s.explainRefusal()
	}
	s.hasSentToken = s.hasSentToken || len(permitted) > 0
	return forEach(permitted, func(status netdir.ReplicaStatus) error {
		path := fmt.Sprintf("%s?token=%d", netdir.FirstStartPath, status.FirstStartToken)
		_, _ = s.requests.sendRequest(ctx, http.MethodPost, s.current.GetProcess(status.Name), path) // The next status has the result.
		return nil
	})
}

func (s *firstStart) explainRefusal() error {
	if s.directory.HasLedgerStarted(s.record.Name) {
		return ir.Errorf(ir.CodeRolledBack, "%s has run before, so a start on empty disks would reuse its IDs; put its "+
			"disks back, or restore it from a backup as `hopgate health` describes", s.record.Name)
	}
	return ir.Errorf(ir.CodeRolledBack, "%s has no first-start permit for %s: the permit was used, or this is a copy of "+
		"the directory that created the ledger. Repeat the command in the original. Only if the ledger has never run, add "+
		"--force; one that has run would reuse its IDs", s.directory, s.record.Name)
}
