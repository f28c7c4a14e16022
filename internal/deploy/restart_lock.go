package deploy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// quorumTimeout lets a stopped member start again before a restart is refused.
	quorumTimeout = 3 * time.Second
	// pendingPollTimeout bounds a poll for other restarts, so that a hung member does not delay the next restart.
	pendingPollTimeout = 500 * time.Millisecond
	// maxRestartBackoff bounds the random delay after a failed check of the other members.
	maxRestartBackoff    = time.Second
	leaseRenewalInterval = probe.RestartLeaseDuration / 5
)

var (
	errRestartPending = errors.New("another command has not finished its rolling restart")
	errMembersStopped = errors.New("start them first with `hopgate up`")
	errMembersInvalid = errors.New("repair them first; `hopgate health` prints their remedies")
	// errDrained is the state of a member whose host may stop at any time.
	errDrained = errors.New("drained")
)

func newDrainedError(host string) error {
	return fmt.Errorf("%w; `hopgate host resume %s` ends that", errDrained, host)
}

// pendingRestartError is errRestartPending for one peer.
type pendingRestartError struct {
	peer string
	// hasLease is false if the restart is only announced, and may still yield to another.
	hasLease bool
}

func (e *pendingRestartError) Error() string { return errRestartPending.Error() + " of " + e.peer }

func (e *pendingRestartError) Unwrap() error { return errRestartPending }

// needsOperator reports whether err, which is from checkTolerance, lasts until an operator acts.
func needsOperator(err error) bool {
	return errors.Is(err, errMembersStopped) || errors.Is(err, errMembersInvalid)
}

// checkMember fails unless the process called name is healthy and can sign, and knows of no restart of one of peers.
// The order matters: a restart that has ended before the status request may have left the member unhealthy.
func (l *launcher) checkMember(ctx context.Context, name string, peers []string) error {
	current := l.refreshRegistry()
	member := current.GetProcess(name)
	status, err := probe.FetchStatus(ctx, l.probe.credentials, member, probe.StatusRequest{})
	for _, peer := range peers {
		hasLease := slices.Contains(status.RestartingPeers, peer)
		if hasLease || peer == name && status.IsRestartPending {
			return &pendingRestartError{peer: peer, hasLease: hasLease}
		}
	}
	if err = l.probe.checkReady(ctx, current, member, status, err); err == nil && status.IsDrained {
		return newDrainedError(member.Host)
	}
	return err
}

// checkMembers runs checkMember for names concurrently, and adds the errors to failures. It ends with the first
// errRestartPending, so that conflicting announcements do not last for the timeout of a member that hangs.
func (l *launcher) checkMembers(ctx context.Context, names, peers []string, failures map[string]error) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for _, name := range names {
		group.Go(func() error {
			err := l.checkMember(ctx, name, peers)
			if errors.Is(err, errRestartPending) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			failures[name] = err
			return nil
		})
	}
	return group.Wait()
}

// listPeers returns the members of groups other than the process called name.
func listPeers(name string, groups []topology.QuorumGroup) (peers []string) {
	for _, group := range groups {
		peers = append(peers, group.Members...)
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer string) bool { return peer == name })
}

// checkRetry fails, without an announcement, while the cause of lastErr would make tryLockGroups fail again.
func (l *launcher) checkRetry(ctx context.Context, name string, groups []topology.QuorumGroup, lastErr error) error {
	if errors.Is(lastErr, errRestartPending) {
		ctx, cancel := context.WithTimeout(ctx, pendingPollTimeout)
		defer cancel()
		peers := listPeers(name, groups)
		if err := l.checkMembers(ctx, append([]string{name}, peers...), peers, map[string]error{}); err != nil {
			return explainPendingRestart(name, err)
		}
		return nil
	}
	_, err := l.checkQuorumWithout(ctx, name, groups)
	return err
}

func explainPendingRestart(name string, err error) error {
	return fmt.Errorf("%s was not restarted, because %w", name, err)
}

// checkQuorumWithout fails unless enough other members of groups are healthy, and returns those. A group that
// tolerates no failure needs all of them, and pauses during the restart.
func (l *launcher) checkQuorumWithout(
	ctx context.Context, name string, groups []topology.QuorumGroup,
) ([]string, error) {
	peers := listPeers(name, groups)
	failures := map[string]error{}
	listHealthy := func() []string {
		return slices.DeleteFunc(slices.Clone(peers), func(peer string) bool { return failures[peer] != nil })
	}
	err := l.checkMembers(ctx, peers, peers, failures)
	if healthy := listHealthy(); err == nil && len(healthy) < len(peers) {
		// If a restart has stopped a member, then the others had its lease before that member's probe failed.
		err = l.checkMembers(ctx, append(healthy, name), peers, failures)
		delete(failures, name)
	}
	if err != nil {
		return nil, explainPendingRestart(name, err)
	}
	current := l.refreshRegistry()
	for peer, err := range failures {
		if errors.Is(err, errDrained) && current.GetProcess(peer).Host == current.GetProcess(name).Host {
			failures[peer] = nil // The drain has checked the quorum without the whole host.
		}
	}
	for _, group := range groups {
		if err := checkTolerance(name, group, failures); err != nil && !l.probe.isUnstarted(ctx, current, group) {
			return nil, err
		}
	}
	return listHealthy(), nil
}

// checkTolerance fails if group needs the process called name, given the failures of its other members. The error
// satisfies needsOperator if too few of them can recover without the operator.
func checkTolerance(name string, group topology.QuorumGroup, failures map[string]error) error {
	var unhealthy []string
	stoppedCount, invalidCount, limit := 0, 0, max(1, group.Tolerance)
	for _, member := range group.Members {
		err := failures[member]
		if err != nil {
			unhealthy = append(unhealthy, fmt.Sprintf("%s (%v)", member, err))
		}
		if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errDrained) {
			stoppedCount++
		} else if errors.Is(err, errKeyMissing) || ir.GetCode(err) == ir.CodeUnauthorized {
			invalidCount++
		}
	}
	if len(unhealthy) < limit {
		return nil
	}
	err := ir.Errorf(ir.CodeUnavailable, "restarting %s would stop %s, because these members are not ready: %s",
		name, group.Name, strings.Join(unhealthy, ", "))
	switch {
	case invalidCount >= limit:
		return fmt.Errorf("%w; %w", err, errMembersInvalid)
	case stoppedCount+invalidCount >= limit:
		return fmt.Errorf("%w; %w", err, errMembersStopped)
	}
	return err
}

// lockGroups returns once groups can spare the process called name, and keeps the rolling restarts of all hosts from
// stopping another member until unlock is called. It waits for each other restart and for members that are slow or
// recovering for up to Timeout, and after errors that satisfy isPermanent only for quorumTimeout. It announces nothing
// while it waits, because another restart may repair a member.
func (l *launcher) lockGroups(
	ctx context.Context, name string, groups []topology.QuorumGroup, isPermanent func(error) bool,
) (unlock func(), err error) {
	credentials, err := l.directory.LoadProcessCredentials(name)
	if err != nil {
		return nil, err
	}
	defer func(ctx context.Context) { err = l.explainConflict(ctx, name, groups, err) }(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(l.Timeout, cancel)
	defer timer.Stop()
	// Each peer resets the timer once, so that repeated restarts of one peer cannot make the wait endless.
	awaitedPeers := map[string]bool{}
	unlock, err = l.tryLockGroups(ctx, name, credentials, groups)
	for stoppedAt := time.Now(); err != nil && timeutil.Sleep(ctx, rand.N(maxRestartBackoff)); {
		if pending, ok := errors.AsType[*pendingRestartError](err); ok && pending.hasLease &&
			!awaitedPeers[pending.peer] {
			awaitedPeers[pending.peer] = true
			timer.Reset(l.Timeout)
		}
		lastErr := err
		if err = l.checkRetry(ctx, name, groups, lastErr); err == nil {
			unlock, err = l.tryLockGroups(ctx, name, credentials, groups)
		}
		if err != nil && ctx.Err() != nil {
			return nil, lastErr // The probes of healthy members have failed too.
		}
		if !isPermanent(lastErr) {
			stoppedAt = time.Now()
		} else if isPermanent(err) && time.Since(stoppedAt) > quorumTimeout {
			break
		}
	}
	return unlock, err
}

// explainConflict returns the error of checkTolerance instead of err, if err names a restart that is only announced.
// Commands that all fail on the same members would otherwise name each other.
func (l *launcher) explainConflict(ctx context.Context, name string, groups []topology.QuorumGroup, err error) error {
	if pending, ok := errors.AsType[*pendingRestartError](err); !ok || pending.hasLease {
		return err
	}
	failures := map[string]error{}
	_ = l.checkMembers(ctx, listPeers(name, groups), nil, failures) // Without peers it finds no pending restart.
	for _, group := range groups {
		if cause := checkTolerance(name, group, failures); cause != nil && ctx.Err() == nil {
			return cause
		}
	}
	return err
}

// tryLockGroups is one attempt of lockGroups. Each restart announces itself before it asks the other members, so at
// least one of two concurrent restarts sees the other.
func (l *launcher) tryLockGroups(
	ctx context.Context, name string, credentials *keys.Credentials, groups []topology.QuorumGroup,
) (unlock func(), err error) {
	announcement, err := l.directory.AnnounceRestart(ctx, name)
	if err != nil {
		return nil, err
	}
	healthy, err := l.checkQuorumWithout(ctx, name, groups)
	if err != nil {
		return nil, errors.Join(err, announcement.Close())
	}
	releaseLeases := l.acquireLeases(ctx, credentials, healthy)
	return func() {
		releaseLeases()
		_ = announcement.Close() // Nothing was written.
	}, nil
}

// acquireLeases makes peers report the restart of the process with credentials, which cannot do so while it is down.
// It renews their leases until release is called, also after the end of ctx.
func (l *launcher) acquireLeases(ctx context.Context, credentials *keys.Credentials, peers []string) (release func()) {
	ctx = context.WithoutCancel(ctx)
	renewalCtx, cancel := context.WithCancel(ctx)
	current := l.refreshRegistry()
	var acquisitions, renewals sync.WaitGroup
	acquisitions.Add(len(peers))
	for _, peer := range peers {
		setLease := func(isRestarting bool) {
			// One peer with the lease is enough, and the next renewal repeats a failed request.
			request := probe.StatusRequest{IsRestarting: &isRestarting}
			_, _ = probe.FetchStatus(ctx, credentials, current.GetProcess(peer), request)
		}
		renewals.Go(func() {
			setLease(true)
			acquisitions.Done()
			for timeutil.Sleep(renewalCtx, leaseRenewalInterval) {
				setLease(true)
			}
			setLease(false)
		})
	}
	acquisitions.Wait()
	return func() {
		cancel()
		renewals.Wait()
	}
}
