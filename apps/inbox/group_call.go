package inbox

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

// Limits of consumer groups.
const (
	MaxGroupCount  = 64
	MaxWorkerCount = 256
	// MaxLeaseTimeout bounds GroupCall.TimeoutMs.
	MaxLeaseTimeout = 24 * time.Hour
)

// groupRulesVersion is the first rules version with consumer groups.
const groupRulesVersion = 4

// staleJoinRulesVersion is the first rules version in which a join without its worker's current lease frees no partition.
const staleJoinRulesVersion = 5

// maxGroupCallSize bounds the work of decoding a call.
const maxGroupCallSize = 1024

// The starts of the refusals that IsFenced and PredatesGroups recognize.
const (
	fencedPrefix  = "fenced: "
	notCommitText = "the input is not an inbox commit"
)

// Action selects what a GroupCall does.
type Action string

// Actions.
const (
	// ActionCreate adds a group that starts at the oldest retained entry. It is safe to repeat. The first group of an
	// inbox needs an administrator.
	ActionCreate Action = "create"
	// ActionDelete removes a group. It needs the group's creator or an administrator.
	ActionDelete Action = "delete"
	// ActionAdvance commits Cursor in all partitions of a group that has no workers.
	ActionAdvance Action = "advance"
	// ActionJoin commits, unless Lease is fenced, and gives Worker a new lease. Worker must have stopped processing.
	// Without a Lease it includes an ActionCreate, if the inbox has released no entry.
	ActionJoin Action = "join"
	// ActionCommit commits and renews Lease.
	ActionCommit Action = "commit"
	// ActionLeave commits and ends Lease.
	ActionLeave Action = "leave"
)

// GroupCall is the input, in JSON, of a call about a consumer group.
type GroupCall struct {
	Action Action `json:"action"`
	Group  string `json:"group"`
	// Worker is unique among the caller's workers in the group. ActionJoin needs it, and TimeoutMs, after which
	// other workers may take the partitions of a lease that was not renewed.
	Worker    string `json:"worker,omitempty"`
	TimeoutMs uint64 `json:"timeout_ms,omitempty"`
	Lease     uint64 `json:"lease,omitempty"`
	// Cursor commits the entries up to it in the partitions of Lease.
	Cursor uint64 `json:"cursor,omitempty"`
}

// GroupResult is the output, in JSON, of a GroupCall.
type GroupResult struct {
	// Lease is greater than every earlier one, also after a restore.
	Lease uint64 `json:"lease,omitempty"`
	// ShouldRejoin asks the worker for an ActionJoin, which gives it more or fewer partitions.
	ShouldRejoin bool `json:"should_rejoin,omitempty"`
	// Committed is the cursor up to which the group has committed every entry, and Last that of the newest entry.
	Committed uint64 `json:"committed"`
	Last      uint64 `json:"last"`
}

// IsFenced reports whether err refuses a call or a read because its lease has ended.
func IsFenced(err error) bool { return isRefusal(err, fencedPrefix) }

// PredatesGroups reports whether err refuses a GroupCall because the ledger's rules version has no groups.
func PredatesGroups(err error) bool { return isRefusal(err, notCommitText) }

func isRefusal(err error, prefix string) bool {
	refusal, ok := errors.AsType[*ir.Error](err)
	return ok && refusal.Code == ir.CodeApplicationError && strings.HasPrefix(refusal.Detail, prefix)
}

func newFencedError(groupName string, lease uint64) error {
	return fmt.Errorf("%sgroup %q has no lease %d of this worker; join the group again", fencedPrefix, groupName, lease)
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckName fails unless name, the value of field, is valid for a group or a worker.
func CheckName(field, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %.80q, expected 1 to 64 letters, digits, '.', '_' or '-' that start with a letter or digit", field, name)
	}
	return nil
}

func runGroupCall(ctx app.Context, call app.Call) ([]byte, error) {
	if len(call.Input) > maxGroupCallSize {
		return nil, fmt.Errorf("the input has %d bytes, the limit is %d", len(call.Input), maxGroupCallSize)
	}
	request, err := app.DecodeJSON[GroupCall](call.Input)
	if err != nil {
		return nil, fmt.Errorf("the input is neither an inbox commit nor a group call; use `hopgate inbox`: %w", err)
	}
	if err := CheckName("group", request.Group); err != nil {
		return nil, err
	}
	g, result := loadGroup(ctx, request.Group), GroupResult{Last: ctx.Queue().Next() - 1}
	if g == nil {
		if g, err = createGroup(ctx, call, request); err != nil {
			return nil, err
		}
	}
	switch request.Action {
	case ActionCreate:
	case ActionDelete:
		return nil, deleteGroup(ctx, call, g)
	case ActionAdvance:
		err = advanceGroup(ctx, g, request.Cursor)
	case ActionJoin, ActionCommit, ActionLeave:
		err = runWorkerCall(ctx, call, g, request, &result)
	default:
		err = fmt.Errorf("action is %.80q, expected create, delete, advance, join, commit or leave", request.Action)
	}
	if err != nil {
		return nil, err
	}
	storeGroup(ctx, g)
	result.Committed = g.getCommitted().getCursor(ctx)
	return app.EncodeJSON(result), nil
}

// createGroup returns the new group of a request that names an unknown one, if that request may create it.
func createGroup(ctx app.Context, call app.Call, request GroupCall) (*group, error) {
	index, released := loadIndex(ctx), getPosition(ctx.Queue().First()-1)
	isFirstJoin := request.Action == ActionJoin && request.Lease == 0
	switch {
	case isFirstJoin && released > 0:
		return nil, fmt.Errorf("the inbox has no group %q, and a new one would miss the released entries up to cursor %d; "+
			"to start behind them, run `hopgate inbox --ledger %s --group %[1]s --create`", request.Group, ctx.Queue().First()-1, ctx.Ledger())
	case !isFirstJoin && request.Action != ActionCreate:
		return nil, fmt.Errorf("the inbox has no group %q; `hopgate inbox --ledger %s --group %[1]s --create` adds it", request.Group, ctx.Ledger())
	case len(index) == MaxGroupCount:
		return nil, fmt.Errorf("the inbox has %d groups, which is the limit; delete one", MaxGroupCount)
	case len(index) == 0 && !call.Administrator:
		return nil, fmt.Errorf("only an administrator client may create the first group of an inbox, because its commits release "+
			"entries for the consumers without a group; as one, run `hopgate inbox --ledger %s --group %s --create`", ctx.Ledger(), request.Group)
	}
	g := &group{name: request.Group, creator: call.Sender}
	for index := range g.partitions {
		g.partitions[index].committed = released
	}
	return g, nil
}

func deleteGroup(ctx app.Context, call app.Call, g *group) error {
	if call.Sender != g.creator && !call.Administrator {
		return fmt.Errorf("only its creator, %q, or an administrator client may delete group %q", g.creator, g.name)
	}
	ctx.Delete(groupKeyPrefix + g.name)
	storeIndex(ctx, slices.DeleteFunc(loadIndex(ctx), func(entry indexEntry) bool { return entry.name == g.name }))
	return nil
}

func advanceGroup(view app.View, g *group, cursor uint64) error {
	if g.removeExpiredWorkers(getTime(view), 0); len(g.workers) > 0 {
		return fmt.Errorf("group %q has a worker, which commits its own cursor; stop it, or wait until its lease has expired", g.name)
	}
	return commitCursor(view, g, 0, cursor)
}

// runWorkerCall ends the expired leases, except that of request: no other worker has had its partitions.
func runWorkerCall(ctx app.Context, call app.Call, g *group, request GroupCall, result *GroupResult) (err error) {
	g.removeExpiredWorkers(getTime(ctx), request.Lease)
	index := g.findLease(request.Lease)
	if index >= 0 && g.workers[index].client == call.Sender {
		err = commitCursor(ctx, g, request.Lease, request.Cursor)
	} else if request.Action != ActionJoin {
		err = newFencedError(g.name, request.Lease)
	}
	if err == nil && request.Action == ActionJoin {
		index, err = joinGroup(ctx, call, g, request)
	}
	if err != nil {
		return err
	}
	if request.Action == ActionLeave {
		g.removeWorkers(func(w worker) bool { return w.lease == request.Lease })
		return nil
	}
	w := &g.workers[index]
	w.expiresAt, result.Lease, result.ShouldRejoin = getTime(ctx).Add(w.timeout), w.lease, g.shouldRejoin(index)
	return nil
}

// commitCursor applies to the partitions of lease, or with 0 to the free ones.
func commitCursor(view app.View, g *group, lease, cursor uint64) error {
	switch last := view.Queue().Next() - 1; {
	case cursor > last:
		return fmt.Errorf("cursor %d is after the last entry, %d", cursor, last)
	case cursor > 0 && cursor < getCursorOffset(view):
		return fmt.Errorf("cursor %d is from before a restore; read the group's entries again", cursor)
	}
	for index := range g.partitions {
		if p := &g.partitions[index]; p.lease == lease {
			p.committed = max(p.committed, getPosition(cursor))
		}
	}
	return nil
}

// joinGroup returns the index of the worker.
func joinGroup(ctx app.Context, call app.Call, g *group, request GroupCall) (int, error) {
	if err := CheckName("worker", request.Worker); err != nil {
		return 0, err
	}
	if limit := uint64(MaxLeaseTimeout.Milliseconds()); request.TimeoutMs == 0 || request.TimeoutMs > limit {
		return 0, fmt.Errorf("timeout_ms is %d, expected 1 to %d", request.TimeoutMs, limit)
	}
	index := slices.IndexFunc(g.workers, func(w worker) bool { return w.name == request.Worker && w.client == call.Sender })
	if index < 0 {
		if index = len(g.workers); index == MaxWorkerCount {
			return 0, fmt.Errorf("group %q has %d workers, which is the limit", g.name, MaxWorkerCount)
		}
		g.workers = append(g.workers, worker{name: request.Worker, client: call.Sender})
	}
	w, lease := &g.workers[index], app.AllocateNumber(ctx, leaseKey)
	if call.RulesVersion >= staleJoinRulesVersion && w.lease != 0 && w.lease != request.Lease {
		// This may be a delayed join, whose worker is processing entries under w.lease. So no other worker may get them yet.
		g.movePartitions(w.lease, lease, PartitionCount)
		w.lease, w.timeout = lease, max(w.timeout, ir.Duration(request.TimeoutMs))
		return index, nil
	}
	w.timeout = ir.Duration(request.TimeoutMs)
	g.replaceLease(index, lease)
	return index, nil
}

// checkGroupsCommitted fails if releasing the entries up to cursor would drop one that a group has not committed.
func checkGroupsCommitted(view app.View, cursor uint64) error {
	index := loadIndex(view)
	if len(index) == 0 {
		return nil
	}
	if slowest := index.findSlowest(); cursor > slowest.committed.getCursor(view) {
		return fmt.Errorf("group %q has committed only up to cursor %d; let it consume, or run "+
			"`hopgate inbox --ledger %s --group %[1]s --delete`", slowest.name, slowest.committed.getCursor(view), view.Ledger())
	}
	return nil
}
