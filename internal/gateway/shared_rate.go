package gateway

import (
	"maps"

	"github.com/fallowmere/hopgate/ir"
)

// rateOwnerTimeout is how long an owner without debt counts as a user of a sharedRate after its last tokens.
const rateOwnerTimeout = 5 * ir.Second

// rateLimit is the parameters of a sharedRate.
type rateLimit struct{ perSecond, burst int64 }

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
	return r.hasTokensAbove(0, owner, now, limit)
}

// hasTokensAbove is hasTokens for a caller that must leave reserve tokens in the bucket.
func (r *sharedRate) hasTokensAbove(reserve int64, owner string, now ir.Time, limit rateLimit) bool {
	if total := r.Total; total.refill(now, limit.perSecond, limit.burst) > reserve {
		return true
	}
	guarantee := r.Owners[owner]
	return guarantee.refill(now, limit.perSecond, limit.burst) > reserve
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
	r.Total.refill(now, limit.perSecond, limit.burst)
	r.Total.add(-tokens)
	if r.Owners == nil {
		r.Owners = map[string]tokenBucket{}
	}
	guarantee, isKnown := r.Owners[owner]
	ownerCount := int64(len(r.Owners))
	if !isKnown {
		ownerCount++
	}
	if guarantee.refill(now, limit.perSecond, limit.burst) > 0 {
		guarantee.add(-tokens * ownerCount)
	}
	r.Owners[owner] = guarantee
}
