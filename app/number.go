package app

// AllocateNumber increments the counter under key and returns it, starting at 1. After a restore of the
// ledger it continues above every number that a lost block returned, so use it for each ID or version
// that other ledgers or clients see. Numbers stay below 2^53.
func AllocateNumber(ctx Context, key string) uint64 {
	last, _ := Load[uint64](ctx, key)
	number := max(last, ctx.GetIncarnation().GetOffset()) + 1
	Store(ctx, key, number)
	return number
}
