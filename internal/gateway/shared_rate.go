package gateway

import (
	"maps"

	"github.com/fallowmere/hopgate/ir"
)

// rateOwnerTimeout is how long an owner without debt counts as a user of a sharedRate after its last tokens.
const rateOwnerTimeout = 5 * ir.Second

// rateLimit is the parameters of a sharedRate.
type rateLimit struct {
	perSecond, burst int64
	// maxDebt, unless 0, bounds an owner's debt, which then also grows while the owner has no tokens.
	maxDebt int64
}

// sharedRate divides a rate among its owners. Each of n current owners is guaranteed 1/n of it, and
// may also take what the others leave unused.
type sharedRate struct {
	Total tokenBucket `json:",omitzero"`
	// Owners has the guarantees. These buckets refill at the whole rate, and a token costs n of theirs.
	Owners   map[string]tokenBucket `json:",omitempty"`
	PrunedAt ir.Time                `json:",omitempty"`
}

// hasTokens reports whether owner may take tokens at now. It does not modify r.
func (r *sharedRate) hasTokens(owner string, now ir.Time, limit rateLimit) bool {
	return r.getTokens(owner, now, limit) > 0
}

// getTokens returns how many tokens owner may take one by one at now, or at most 0. It does not modify r.
func (r *sharedRate) getTokens(owner string, now ir.Time, limit rateLimit) int64 {
	total, guarantee, ownerCount := r.Total, r.Owners[owner], r.countOwners(owner)
	guaranteed := (guarantee.refill(now, limit.perSecond, limit.burst) + ownerCount - 1) / ownerCount
	return max(total.refill(now, limit.perSecond, limit.burst), guaranteed)
}

// countOwners returns the number of current owners, including owner.
func (r *sharedRate) countOwners(owner string) int64 {
	if _, isKnown := r.Owners[owner]; isKnown {
		return int64(len(r.Owners))
	}
	return int64(len(r.Owners)) + 1
}

// takeTokens charges owner. As in a tokenBucket, an excess is paid for afterwards.
func (r *sharedRate) takeTokens(owner string, tokens int64, now ir.Time, limit rateLimit) {
	if now.Sub(r.PrunedAt) >= ir.Second {
		r.PrunedAt = now
		maps.DeleteFunc(r.Owners, func(_ string, guarantee tokenBucket) bool {
			return now.Sub(guarantee.RefilledAt) > rateOwnerTimeout &&
				guarantee.refill(now, limit.perSecond, limit.burst) == limit.burst
		})
	}
	hasSpareTokens := r.Total.refill(now, limit.perSecond, limit.burst) > 0
	r.Total.add(-tokens)
	if r.Owners == nil {
		r.Owners = map[string]tokenBucket{}
	}
	guarantee, cost := r.Owners[owner], tokens*r.countOwners(owner)
	balance := guarantee.refill(now, limit.perSecond, limit.burst)
	if limit.maxDebt > 0 && (balance > 0 || !hasSpareTokens) {
		guarantee.add(-min(cost, balance+limit.maxDebt))
	} else if balance > 0 {
		guarantee.add(-cost)
	}
	r.Owners[owner] = guarantee
}
