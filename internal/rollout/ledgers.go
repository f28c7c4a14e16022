package rollout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// Ledgers reads and installs the revisions of the ledgers in current. An error with
// ir.CodeInvalidRevision or ir.CodeUnauthorized is a refusal; any other means that the ledger is unreachable.
type Ledgers interface {
	// ListRevisions is client.Client.ListRevisions.
	ListRevisions(ctx context.Context, current *registry.Registry, ledgerName string, after uint64) (uint64, [][]byte, error)
	// SubmitRevision returns once signed is final on the ledger, also if it was installed before.
	SubmitRevision(ctx context.Context, current *registry.Registry, ledgerName string, signed []byte) error
	// GetFenceTerm is client.Client.GetFenceTerm.
	GetFenceTerm(ctx context.Context, current *registry.Registry, ledgerName string) (registry.Term, error)
	// SubmitFence returns once fence is final on the ledger.
	SubmitFence(ctx context.Context, current *registry.Registry, ledgerName string, fence *ir.FenceTransaction) error
	// GetOverview is client.Client.GetOverview.
	GetOverview(ctx context.Context, current *registry.Registry, ledgerName string) (*hopgatev1.GetOverviewResponse, error)
	// CheckRollback fails with ir.CodeRolledBack if the ledger is stopped.
	CheckRollback(ctx context.Context, current *registry.Registry, ledgerName string) error
	// CheckListening is deploy.CheckListening.
	CheckListening(ctx context.Context, process *registry.Process) error
	// CheckAuthority is deploy.CheckAuthority.
	CheckAuthority(ctx context.Context, directory netdir.Directory, current *registry.Registry) error
	// AnnounceSpentPermit is deploy.AnnounceSpentPermit.
	AnnounceSpentPermit(ctx context.Context, directory netdir.Directory, current *registry.Registry, restored *registry.Ledger, isConsumed bool)
	// FetchSigningKeys is deploy.FetchSigningKeys.
	FetchSigningKeys(ctx context.Context, directory netdir.Directory, process *registry.Process) []ir.PublicKey
	// FetchStatus is probe.FetchStatus.
	FetchStatus(ctx context.Context, process *registry.Process, request probe.StatusRequest) (probe.Status, error)
	// ListReplicaStatuses is deploy.ListReplicaStatuses.
	ListReplicaStatuses(ctx context.Context, current *registry.Registry, ledger ir.LedgerID) []netdir.ReplicaStatus
}

// leaderSearchTimeout bounds the delay that a silent replica adds to each attempt of SubmitRevision.
const leaderSearchTimeout = time.Second

type apiLedgers struct {
	credentials *keys.Credentials
	timeout     time.Duration
}

// NewAPILedgers returns the Ledgers that call the replicas' API with credentials.
func NewAPILedgers(credentials *keys.Credentials, timeout time.Duration) Ledgers {
	return apiLedgers{credentials: credentials, timeout: timeout}
}

func (l apiLedgers) newClient(current *registry.Registry) *client.Client {
	return client.New(client.Config{
		Options:      client.Options{RequestTimeout: l.timeout},
		Registry:     current,
		NewTLSConfig: l.credentials.ClientConfig,
	})
}

func (l apiLedgers) ListRevisions(ctx context.Context, current *registry.Registry, ledgerName string, after uint64) (uint64, [][]byte, error) {
	connection := l.newClient(current)
	defer connection.Close()
	return connection.ListRevisions(ctx, ledgerName, after)
}

func (l apiLedgers) SubmitRevision(ctx context.Context, current *registry.Registry, ledgerName string, signed []byte) error {
	connection := l.newClient(current)
	defer connection.Close()
	var firstRefusalAt time.Time
	for {
		_, err := connection.SubmitTransaction(ctx, ledgerName, (&ir.RevisionTransaction{Revision: signed}).Encode())
		if ir.GetCode(err) != ir.CodeDuplicateBatch {
			return err
		}
		// The leader has admitted another copy, which may not be final yet.
		revision, err := registry.DecodeRevision(signed)
		if err != nil {
			return err
		}
		if _, page, err := connection.ListRevisions(ctx, ledgerName, revision.Number-1); err != nil || len(page) > 0 && bytes.Equal(page[0], signed) {
			return err
		}
		if firstRefusalAt.IsZero() {
			firstRefusalAt = time.Now()
		}
		timeout := l.timeout + connection.Registry().GetLedgerByName(ledgerName).FinalityDelay.Std()
		if time.Since(firstRefusalAt) > timeout {
			return ir.Errorf(ir.CodeUnavailable, "ledger %s has admitted revision %d, and has not confirmed it within %v",
				ledgerName, revision.Number, timeout)
		}
		// This moves the reads to the leader. Otherwise they stay at the first replica, which may deny the revision.
		statusCtx, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
		_, _ = connection.ListReplicas(statusCtx, ledgerName) // ledgerName is in the registry.
		cancel()
		time.Sleep(pollInterval)
	}
}

func (l apiLedgers) GetFenceTerm(ctx context.Context, current *registry.Registry, ledgerName string) (registry.Term, error) {
	connection := l.newClient(current)
	defer connection.Close()
	return connection.GetFenceTerm(ctx, ledgerName)
}

func (l apiLedgers) SubmitFence(
	ctx context.Context, current *registry.Registry, ledgerName string, fence *ir.FenceTransaction,
) error {
	connection := l.newClient(current)
	defer connection.Close()
	_, err := connection.SubmitTransaction(ctx, ledgerName, fence.Encode())
	return err
}

func (l apiLedgers) GetOverview(
	ctx context.Context, current *registry.Registry, ledgerName string,
) (*hopgatev1.GetOverviewResponse, error) {
	connection := l.newClient(current)
	defer connection.Close()
	return connection.GetOverview(ctx, ledgerName)
}

func (l apiLedgers) CheckRollback(ctx context.Context, current *registry.Registry, ledgerName string) error {
	overview, err := l.GetOverview(ctx, current, ledgerName)
	if stop := overview.GetRollback(); stop != nil {
		return ir.Errorf(ir.CodeRolledBack, "%s", stop.Detail)
	}
	return err
}

func (apiLedgers) CheckListening(ctx context.Context, process *registry.Process) error {
	return deploy.CheckListening(ctx, process)
}

func (apiLedgers) CheckAuthority(ctx context.Context, directory netdir.Directory, current *registry.Registry) error {
	return deploy.CheckAuthority(ctx, directory, current)
}

func (l apiLedgers) AnnounceSpentPermit(
	ctx context.Context, directory netdir.Directory, current *registry.Registry, restored *registry.Ledger, isConsumed bool,
) {
	deploy.AnnounceSpentPermit(ctx, directory, l.credentials, current, restored, isConsumed)
}

func (apiLedgers) FetchSigningKeys(
	ctx context.Context, directory netdir.Directory, process *registry.Process,
) []ir.PublicKey {
	return deploy.FetchSigningKeys(ctx, directory, process)
}

func (l apiLedgers) FetchStatus(
	ctx context.Context, process *registry.Process, request probe.StatusRequest,
) (probe.Status, error) {
	return probe.FetchStatus(ctx, l.credentials, process, request)
}

func (l apiLedgers) ListReplicaStatuses(
	ctx context.Context, current *registry.Registry, ledger ir.LedgerID,
) []netdir.ReplicaStatus {
	return deploy.ListReplicaStatuses(ctx, l.credentials, current, ledger)
}

// LedgerState is a ledger's part in a rollout.
type LedgerState struct {
	Ledger string `json:"ledger"`
	// Revision is the last revision that the ledger is known to have.
	Revision uint64 `json:"revision"`
	// Error says why the ledger is unreachable, or is empty.
	Error string `json:"error,omitempty"`
	// FenceTerm is the lowest term of the sequencer whose revisions the ledger takes.
	FenceTerm registry.Term `json:"fence_term,omitempty"`

	// isSuperseded is set if the ledger has a revision that a move of the sequencer has omitted.
	isSuperseded bool
}

func (s *LedgerState) isReachable() bool { return s.Error == "" }

// recordFailure returns err if it is a refusal, and otherwise marks the ledger as unreachable.
func (s *LedgerState) recordFailure(err error) error {
	if code := ir.GetCode(err); code == ir.CodeInvalidRevision || code == ir.CodeUnauthorized {
		return err
	}
	s.Error = err.Error()
	return nil
}

// forEachLedger calls visit for all states concurrently, and joins the errors.
func forEachLedger(states []*LedgerState, visit func(*LedgerState) error) error {
	errs := make([]error, len(states))
	var group sync.WaitGroup
	for index, state := range states {
		group.Go(func() {
			if err := visit(state); err != nil {
				errs[index] = fmt.Errorf("ledger %s: %w", state.Ledger, err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// installRevisions sends a ledger the revisions of current that follow state.Revision.
//
// If they move one of its replicas or revoke its certificate, that replica may be the leader until the ledger has
// them, and current cannot reach it. Revisions are public, so they are sent with the ledger's own registry. Only a
// replica that current accepts can then confirm them.
func installRevisions(ctx context.Context, ledgers Ledgers, current *registry.Registry, state *LedgerState) error {
	installed, err := findRegistryBeforeMemberChange(current, state)
	if err != nil {
		return err
	}
	if installed != nil {
		unconfirmed := *state
		if err := submitRevisions(ctx, ledgers, installed, current, &unconfirmed); err != nil {
			return err
		}
		revision, _, err := ledgers.ListRevisions(ctx, current, state.Ledger, current.Revision())
		if err != nil {
			return state.recordFailure(err)
		}
		state.Revision = min(revision, current.Revision())
	}
	return submitRevisions(ctx, ledgers, current, current, state)
}

// findRegistryBeforeMemberChange returns the registry at state.Revision if a later revision of current moves a
// replica of state.Ledger or revokes its certificate, and otherwise nil.
func findRegistryBeforeMemberChange(current *registry.Registry, state *LedgerState) (*registry.Registry, error) {
	members := current.GetValidators(current.GetLedgerByName(state.Ledger).ID).Members
	for _, signed := range current.Revisions()[min(state.Revision, current.Revision()):] {
		revision, err := registry.DecodeRevision(signed)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(revision.Processes, func(process registry.Process) bool {
			return process.Generation > 0 && slices.Contains(members, process.Name)
		}) {
			continue
		}
		installed, err := current.Genesis().ApplyAll(current.Revisions()[:state.Revision])
		if err != nil || installed.GetLedgerByName(state.Ledger) == nil {
			return nil, err
		}
		return installed, nil
	}
	return nil, nil
}

// submitRevisions sends a ledger the revisions of target that follow state.Revision. It takes the addresses and
// the certificate generations of the replicas from dialed.
func submitRevisions(
	ctx context.Context, ledgers Ledgers, dialed, target *registry.Registry, state *LedgerState,
) error {
	for state.Revision < target.Revision() {
		if err := ledgers.SubmitRevision(ctx, dialed, state.Ledger, target.Revisions()[state.Revision]); err != nil {
			return state.recordFailure(err)
		}
		state.Revision++
	}
	return nil
}
