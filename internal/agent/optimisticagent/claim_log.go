package optimisticagent

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// logCursor is a position in a link's claim log. The log includes the leader's admitted transactions, which a
// block may refuse, so an index can get another entry. Each page therefore starts with the last entry that was read.
type logCursor struct {
	// index is that of lastEntry, or the first one to read if lastEntry is nil.
	index     uint64
	lastEntry []ir.Checkpoint
}

// advance returns the claims of page, which was read at c.index, that are new. If the log has changed below the
// cursor, it returns none and moves the cursor to the start. isAtEnd says that the log has no further entry.
func (c *logCursor) advance(page optimistic.LogPage) (claims []ir.Checkpoint, isAtEnd bool) {
	entryCount := len(page.EntrySizes)
	claims = page.Claims
	// A page starts after c.index if the entries in between are pruned.
	if firstIndex := page.Next - uint64(entryCount); c.lastEntry != nil && firstIndex <= c.index {
		if entryCount == 0 || !slices.Equal(claims[:page.EntrySizes[0]], c.lastEntry) {
			*c = logCursor{}
			return nil, false
		}
		claims = claims[len(c.lastEntry):]
	}
	switch {
	case entryCount == 0:
		*c = logCursor{}
	case len(claims) == 0 && page.Next < page.End:
		*c = logCursor{index: page.Next} // an older binary can end a page after one entry
	default:
		lastEntry := page.Claims[len(page.Claims)-page.EntrySizes[entryCount-1]:]
		*c = logCursor{index: page.Next - 1, lastEntry: slices.Clone(lastEntry)}
	}
	return claims, page.Next >= page.End
}
