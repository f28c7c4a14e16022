package quota

import (
	"maps"

	"github.com/fallowmere/hopgate/ir"
)

// rateOwnerTimeout is how long an owner without debt counts as a user of a SharedRate after its last tokens.
const rateOwnerTimeout = 5 * ir.Second

// RateLimit is the parameters of a SharedRate.
type RateLimit struct{ PerSecond, Burst int64 }

// SharedRate divides a rate among its owners. Each of n current owners is guaranteed 1/n of it, and
// may also take what the others leave unused.
type SharedRate struct {
	Total TokenBucket `json:",omitzero"`
	// Owners has the guarantees. These buckets refill at the whole rate, and a token costs n of theirs.
	Owners   map[string]TokenBucket `json:",omitempty"`
	PrunedAt ir.Time                `json:",omitempty"`
}

// HasTokens reports whether owner may take tokens at now. It does not modify r.
func (r *SharedRate) HasTokens(owner string, now ir.Time, limit RateLimit) bool {
	return r.HasTokensAbove(0, owner, now, limit)
}

// HasTokensAbove is HasTokens for a caller that must leave reserve tokens in the bucket.
func (r *SharedRate) HasTokensAbove(reserve int64, owner string, now ir.Time, limit RateLimit) bool {
	if total := r.Total; total.Refill(now, limit.PerSecond, limit.Burst) > reserve {
		return true
	}
	guarantee := r.Owners[owner]
	return guarantee.Refill(now, limit.PerSecond, limit.Burst) > reserve
}

// TakeTokens charges owner. As in a TokenBucket, an excess is paid for afterwards.
func (r *SharedRate) TakeTokens(owner string, tokens int64, now ir.Time, limit RateLimit) {
	if now.Sub(r.PrunedAt) >= ir.Second {
		r.PrunedAt = now
		maps.DeleteFunc(r.Owners, func(_ string, guarantee TokenBucket) bool {
			return now.Sub(guarantee.RefilledAt) > rateOwnerTimeout &&
				guarantee.Refill(now, limit.PerSecond, limit.Burst) == limit.Burst
		})
	}
	r.Total.Refill(now, limit.PerSecond, limit.Burst)
	r.Total.Add(-tokens)
	if r.Owners == nil {
		r.Owners = map[string]TokenBucket{}
	}
	guarantee, isKnown := r.Owners[owner]
	ownerCount := int64(len(r.Owners))
	if !isKnown {
		ownerCount++
	}
	if guarantee.Refill(now, limit.PerSecond, limit.Burst) > 0 {
		guarantee.Add(-tokens * ownerCount)
	}
	r.Owners[owner] = guarantee
}
