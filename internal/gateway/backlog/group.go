package backlog

import (
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// Key is what the messages of a group have in common. The names of its fields are a disk format.
type Key struct {
	// Owner is charged for the messages and their retries; see shares. Sender is as in their headers,
	// unless Owner is empty.
	Owner, Sender string `json:",omitempty"`
	Policy        ir.Policy
	Via           []ir.LedgerID
	TimeoutClass  int
	// Channel divides the groups of package routegroup further. It is empty in those of package retry.
	Channel string
}

// GetTimeoutClass returns the TimeoutClass of a message with timeout.
func GetTimeoutClass(timeout ir.Duration) int { return bits.Len64(uint64(timeout)) }

// GetPolicySize returns the approximate number of bytes in the lists of policy.
func GetPolicySize(policy *ir.Policy) int {
	size := 2 * len(policy.ExcludedLedgers)
	for _, name := range policy.Protocols {
		size += 1 + len(name)
	}
	return size
}

// GetOwnerKey returns the key of the owner's groups that have no send options.
func (k *Key) GetOwnerKey() Key { return Key{Owner: k.Owner, Sender: k.Sender} }

// HasSameOwner reports whether other has the same Owner and Sender.
func (k *Key) HasSameOwner(other *Key) bool {
	return k.Owner == other.Owner && k.Sender == other.Sender
}

// IsEqual reports whether all fields of other are the same.
func (k *Key) IsEqual(other *Key) bool {
	a, b := &k.Policy, &other.Policy
	return k.TimeoutClass == other.TimeoutClass && k.Channel == other.Channel && k.HasSameOwner(other) &&
		slices.Equal(k.Via, other.Via) && a.MinThreshold == b.MinThreshold && a.MaxHops == b.MaxHops &&
		slices.Equal(a.Protocols, b.Protocols) && slices.Equal(a.ExcludedLedgers, b.ExcludedLedgers)
}

// GetCaller returns the client that owns the messages if their application sent them, and otherwise "".
func (k *Key) GetCaller(application string) string {
	if k.Sender != "" || k.Owner == quota.FormatApplicationOwner(application) {
		return ""
	}
	return k.Owner
}

// NewRouteRequest returns the search for the paths that messages of stream with the key may take. It charges the
// work of context.
func (k *Key) NewRouteRequest(context *block.Context, stream ir.Stream) routing.Request {
	return routing.Request{
		Source: stream.Source, Destination: stream.Destination, Via: k.Via,
		Policies:   []*ir.Policy{&context.Registry.GetApplication(stream.Application).Policy, &k.Policy},
		CountSteps: func(stepCount int) { context.Work.AddWork(block.KeyWork + block.StepWork*stepCount) },
	}
}

// Group is the unsettled messages of a stream that have one owner, one policy, one pinned path and timeouts within a
// factor of two. Each unsettled message is in exactly one group. The package that schedules the attempts embeds the
// group in its own state, and alone changes it. The names of its fields are a disk format.
type Group struct {
	Key
	// PoolCost is what the group counts against the ledger's limit of groups.
	PoolCost uint64 `json:",omitempty"`
	// IsSettlement marks the group to which messages move after their deadline.
	IsSettlement bool
	// NeedsResolution marks the group of the messages whose outcome is unknown. It has no route and no timer.
	NeedsResolution bool
	Unsettled       seqset.Set

	// Preferred is the result of routing.FindPreferred, and Route the path that new messages take now.
	// Both are zero while NoPath is set.
	Preferred, Route routing.Route
	NoPath           *ir.Error
	// IsRouteStale is set from a revision until the routes are searched again.
	IsRouteStale bool `json:",omitempty"`
}

// HasUnsettled reports whether the group has a message of outcomes.
func (group *Group) HasUnsettled(outcomes ir.OutcomeRange) bool {
	if hasFirst := group.Unsettled.Contains(outcomes.First); hasFirst || outcomes.Count == 1 {
		return hasFirst
	}
	next := group.Unsettled.List(outcomes.First, 1)
	return len(next) > 0 && next[0] < outcomes.First+outcomes.Count
}
