package quota

import "github.com/fallowmere/hopgate/ir"

// TokenBucket limits a rate in integer arithmetic. The zero value fills at its first refill. The
// balance may go negative, so that one large item passes and is paid for afterwards.
type TokenBucket struct {
	Millitokens int64
	RefilledAt  ir.Time
}

// Refill adds PerSecond tokens per second since the last refill, up to burst, and returns the tokens.
func (b *TokenBucket) Refill(now ir.Time, perSecond, burst int64) int64 {
	elapsed := min(max(now.Sub(b.RefilledAt), 0), ir.Hour)
	b.Millitokens = min(b.Millitokens+int64(elapsed)*perSecond, burst*1000)
	b.RefilledAt = max(now, b.RefilledAt)
	return b.GetTokens()
}

// GetTokens returns the balance, without a refill.
func (b *TokenBucket) GetTokens() int64 { return b.Millitokens / 1000 }

// Add changes the balance by tokens.
func (b *TokenBucket) Add(tokens int64) { b.Millitokens += tokens * 1000 }
