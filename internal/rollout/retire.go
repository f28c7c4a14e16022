package rollout

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const (
	drainPollInterval = 250 * time.Millisecond
	progressInterval  = 5 * time.Second
)

// Retirement configures RetireLedger.
type Retirement struct {
	// DrainTimeout bounds each of the two waits for the ledger's messages.
	DrainTimeout time.Duration
	// CancelsPending cancels the messages that are undecided after the first wait.
	CancelsPending bool
	// IsForced is CancelsPending, and retires the ledger whatever is left after the second wait.
	IsForced bool
	// AllowsPartition accepts the loss of every path between two other ledgers.
	AllowsPartition bool
	// CheckApplications, unless nil, fails if an application's state still needs the ledger's links. It runs before
	// and after the draining, while the ledger can return to service. reachableLedgers may lack ledgerName.
	CheckApplications func(ctx context.Context, ledgerName string, reachableLedgers []string) error
}

// minCancellationTimeout is the shortest wait for the cancellations of a retirement that is not forced.
const minCancellationTimeout = time.Minute

// RetireLedger takes the ledger called name through the phases of a retirement. The registry has the phase, so a
// repeated call continues an interrupted one.
func (o *Operator) RetireLedger(ctx context.Context, name string, options Retirement) error {
	id, err := o.current.ResolveLedger(name)
	if err != nil {
		return err
	}
	if o.current.GetPhase(id) == registry.PhaseRetired {
		o.Logf("Ledger %s is retired already.", name)
		return o.finishRetirement(ctx, name)
	}
	if err := o.checkRetirement(o.current.GetLedger(id), options); err != nil {
		return err
	}
	if err := o.checkApplications(ctx, id, options); err != nil {
		return err
	}
	if o.IsDryRun {
		o.Logf("Ledger %s can be retired. That removes %d links. Left to drain: %v.",
			name, len(listLinkRemovals(o.current, id)), o.countRemainder(ctx, id))
		return nil
	}
	if err := o.drainLedger(ctx, id, options); err != nil {
		return err
	}
	if err := o.Revise(ctx, "retire ledger "+name, registry.Records{
		PhaseChange: &registry.PhaseChange{Ledger: id, Phase: registry.PhaseRetired}, Links: listLinkRemovals(o.current, id),
	}); err != nil {
		return err
	}
	return o.finishRetirement(ctx, name)
}

func listLinkRemovals(current *registry.Registry, id ir.LedgerID) (links []registry.Link) {
	for _, link := range current.Records().Links {
		if !link.Removed && slices.Contains(link.Between[:], id) {
			link.Removed = true
			links = append(links, link)
		}
	}
	return links
}

func (o *Operator) checkRetirement(ledger *registry.Ledger, options Retirement) error {
	switch silent := o.listUnreachableLedgers(); {
	case !ledger.HasRulesV4():
		return ir.Errorf(ir.CodeInvalidArgument, "a retirement needs rules version 4; run `hopgate registry activate-rules` first")
	case o.current.GetSequencer().ID == ledger.ID:
		return ir.Errorf(ir.CodeInvalidArgument, "%s is the sequencer; first run `hopgate registry move-sequencer LEDGER` "+
			"with another ledger", ledger.Name)
	case len(silent) > 0 && !options.IsForced:
		return ir.Errorf(ir.CodeUnavailable, "no answer from %s, so the messages from and to %s cannot be drained; start "+
			"every ledger or, if %[2]s is permanently lost, pass --force", strings.Join(silent, ", "), ledger.Name)
	case options.AllowsPartition:
		return nil
	}
	return checkAlternatePaths(o.current, ledger)
}

func (o *Operator) checkApplications(ctx context.Context, id ir.LedgerID, options Retirement) error {
	if options.CheckApplications == nil || o.current.GetPhase(id) > registry.PhaseDraining {
		return nil
	}
	var reachableLedgers []string
	for _, state := range o.GetStatus().Ledgers {
		if state.isReachable() {
			reachableLedgers = append(reachableLedgers, state.Ledger)
		}
	}
	return options.CheckApplications(ctx, o.current.GetLedgerName(id), reachableLedgers)
}

func (o *Operator) listUnreachableLedgers() (names []string) {
	for _, state := range o.GetStatus().Ledgers {
		if !state.isReachable() {
			names = append(names, state.Ledger)
		}
	}
	return names
}

// checkAlternatePaths fails if all paths that an application allows between two other ledgers pass through transit.
func checkAlternatePaths(current *registry.Registry, transit *registry.Ledger) error {
	if len(current.ListNeighbours(transit.ID)) < 2 {
		return nil
	}
	ends := slices.DeleteFunc(slices.Clone(current.Records().Ledgers), func(ledger registry.Ledger) bool {
		return ledger.ID == transit.ID || ledger.Phase != registry.PhaseActive
	})
	hasPath := func(source, destination ir.LedgerID, policies ...*ir.Policy) bool {
		_, err := routing.Find(current, routing.Request{Source: source, Destination: destination, Policies: policies})
		return err == nil
	}
	exclusion, applications := &ir.Policy{ExcludedLedgers: []ir.LedgerID{transit.ID}}, current.Records().Applications
	for index, application := range applications {
		hasSamePolicy := func(other registry.Application) bool { return reflect.DeepEqual(other.Policy, application.Policy) }
		if slices.ContainsFunc(applications[:index], hasSamePolicy) {
			continue
		}
		for _, source := range ends {
			for _, destination := range ends {
				if source.ID != destination.ID && !hasPath(source.ID, destination.ID, &application.Policy, exclusion) &&
					hasPath(source.ID, destination.ID, &application.Policy) {
					return ir.Errorf(ir.CodeNoPath, "every path of application %s from %s to %s passes through %s; add a "+
						"link with `hopgate link add`, or pass --allow-partition",
						application.Name, source.Name, destination.Name, transit.Name)
				}
			}
		}
	}
	return nil
}

// drainLedger returns nil once the ledger with id may lose its links.
func (o *Operator) drainLedger(ctx context.Context, id ir.LedgerID, options Retirement) error {
	name := o.current.GetLedgerName(id)
	if err := o.enterPhase(ctx, id, registry.PhaseDraining, "drain ledger "+name); err != nil {
		return err
	}
	left := o.waitForDrain(ctx, id, options.DrainTimeout)
	if err := o.checkApplications(ctx, id, options); err != nil {
		return err
	}
	isCancellable := left.undecidedCount > 0 || left.callbackCount > 0 // A callback may wait for a path.
	if (options.CancelsPending || options.IsForced) && isCancellable && o.current.GetPhase(id) == registry.PhaseDraining {
		if err := o.enterPhase(ctx, id, registry.PhaseCancelling, "cancel the messages of ledger "+name); err != nil {
			return err
		}
		timeout := options.DrainTimeout
		if !options.IsForced {
			timeout = max(timeout, minCancellationTimeout)
		}
		left = o.waitForDrain(ctx, id, timeout)
	}
	switch {
	case left.isEmpty() || ctx.Err() != nil:
		return ctx.Err()
	case options.IsForced:
		o.Logf("Warning: retiring %s with %v. `hopgate messages --unknown` lists the messages to resolve.", name, left)
		return nil
	case o.current.GetPhase(id) == registry.PhaseCancelling:
		return ir.Errorf(ir.CodeUnavailable, "ledger %s still has %v; see `hopgate health`, and repeat the command", name, left)
	}
	return ir.Errorf(ir.CodeUnavailable, "ledger %s still has %v, and keeps draining; see `hopgate health`. Repeat the command "+
		"to wait longer, add --cancel-pending to cancel undecided messages, or return to service with `hopgate ledger resume %[1]s`",
		name, left)
}

// enterPhase brings every reachable ledger a registry in which the ledger with id has at least phase.
func (o *Operator) enterPhase(ctx context.Context, id ir.LedgerID, phase registry.Phase, description string) error {
	if o.current.GetPhase(id) >= phase {
		return o.install(ctx)
	}
	return o.Revise(ctx, description, registry.Records{PhaseChange: &registry.PhaseChange{Ledger: id, Phase: phase}})
}

// waitForDrain returns the remainder once it is empty or timeout has passed. It does not wait for a ledger that was
// unreachable from the start, because that lacks the revision.
func (o *Operator) waitForDrain(ctx context.Context, id ir.LedgerID, timeout time.Duration) remainder {
	for start, loggedAt := time.Now(), (time.Time{}); ; {
		left := o.countRemainder(ctx, id)
		if left.isEmpty() || time.Since(start) >= timeout || !o.states[id].isReachable() {
			return left
		}
		if time.Since(loggedAt) >= progressInterval {
			loggedAt = time.Now()
			o.Logf("Waiting for %v.", left)
		}
		if !timeutil.Sleep(ctx, drainPollInterval) {
			return left
		}
	}
}

// remainder is what a ledger would leave unfinished if it lost its links now.
type remainder struct {
	// undecidedCount and unknownCount are the unsettled messages from and to the ledger. The latter need a resolution.
	undecidedCount, unknownCount, callbackCount uint64
	isArchiveBehind                             bool
	// silentLedgers have not answered with the current revision, and so may still save such messages.
	silentLedgers []string
}

func (r remainder) isEmpty() bool { return reflect.ValueOf(r).IsZero() }

// String implements fmt.Stringer.
func (r remainder) String() string {
	parts := []string{fmt.Sprint(r.undecidedCount, " unsettled messages")}
	if r.unknownCount > 0 {
		parts = append(parts, fmt.Sprint(r.unknownCount, " messages that need `hopgate resolve`"))
	}
	if r.callbackCount > 0 {
		parts = append(parts, fmt.Sprint(r.callbackCount, " deferred callbacks"))
	}
	if r.isArchiveBehind {
		parts = append(parts, "history that its archive lacks")
	}
	if len(r.silentLedgers) > 0 {
		parts = append(parts, "no answer from "+strings.Join(slices.Sorted(slices.Values(r.silentLedgers)), ", "))
	}
	return strings.Join(parts, ", ")
}

// addOverview adds what the overview of one ledger has of the ledger called retiring.
func (r *remainder) addOverview(overview *hopgatev1.GetOverviewResponse, retiring string) {
	isRetiring := overview.GetLedger() == retiring
	for _, stream := range overview.GetStreams() {
		if isRetiring || stream.GetDestination() == retiring {
			r.undecidedCount += stream.GetUnsettled() - stream.GetNeedsResolution()
			r.unknownCount += stream.GetNeedsResolution()
		}
	}
	if isRetiring {
		for _, application := range overview.GetApplications() {
			r.callbackCount += application.GetDeferredCallbackCount()
		}
		r.isArchiveBehind = overview.GetArchive().GetOldestTime() != nil
	}
}

// countRemainder asks every ledger. One that has the ledger with id as draining saves no further message for it, so
// the answers need not be of one instant.
func (o *Operator) countRemainder(ctx context.Context, id ir.LedgerID) (left remainder) {
	var mutex sync.Mutex
	_ = forEachLedger(o.GetStatus().Ledgers, func(state *LedgerState) error {
		var overview *hopgatev1.GetOverviewResponse
		if state.isReachable() {
			overview, _ = o.Ledgers.GetOverview(ctx, o.current, state.Ledger) // It is nil after an error.
		}
		mutex.Lock()
		defer mutex.Unlock()
		if overview == nil || overview.GetRevision() < o.current.Revision() || overview.GetRollback() != nil {
			left.silentLedgers = append(left.silentLedgers, state.Ledger)
		} else {
			left.addOverview(overview, o.current.GetLedgerName(id))
		}
		return nil
	})
	return left
}

// finishRetirement installs the revisions on the retired ledger called name too, which otherwise fetches them itself.
func (o *Operator) finishRetirement(ctx context.Context, name string) error {
	if o.IsDryRun {
		return nil
	}
	if err := o.install(ctx); err != nil {
		return err
	}
	state := &LedgerState{Ledger: name}
	if _, err := fetchState(ctx, o.Ledgers, o.current, state); err != nil || installRevisions(ctx, o.Ledgers, o.current, state) != nil ||
		!state.isReachable() {
		o.Logf("Ledger %s does not answer. If it returns, it learns of its retirement from the other ledgers, and "+
			"`hopgate messages --unknown` then lists what it has left unsettled.", name)
		return ctx.Err()
	}
	o.Logf("Ledger %s now serves only reads and proofs. `hopgate down %[1]s` on its hosts stops it, and keeps its data.", name)
	return nil
}

// resolveRestoredLedgers returns the IDs of Config.RestoredLedgers in the order of their names, each once.
func (o *Operator) resolveRestoredLedgers() ([]ir.LedgerID, error) {
	ids, err := o.current.ResolveLedgers(slices.Compact(slices.Sorted(slices.Values(o.RestoredLedgers))))
	for _, id := range ids {
		if o.current.GetPhase(id) == registry.PhaseRetired {
			return nil, o.current.CheckActive(id)
		}
	}
	return ids, err
}
