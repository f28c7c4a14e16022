package bench

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// payloadMarker starts every generated payload, as far as it fits.
	payloadMarker  = "\xb7hb\x01"
	commitInterval = 2 * time.Second
	inboxPageSize  = 2048
)

func isForeignEntry(entry inbox.Entry) bool {
	payload := entry.Message.Payload
	return !strings.HasPrefix(payloadMarker, string(payload[:min(len(payload), len(payloadMarker))]))
}

func (r *run) readInbox(ctx context.Context, ledgerName string, after uint64, limit int) (inbox.Page, error) {
	response, err := r.client.Query(ctx, ledgerName, inbox.Name, inbox.EncodeRead(after, limit))
	if ir.GetCode(err) == ir.CodePruned && after > 0 { // another consumer has committed
		return r.readInbox(ctx, ledgerName, 0, limit)
	}
	if err != nil {
		return inbox.Page{}, err
	}
	return inbox.DecodePage(response)
}

// findOwnEntries returns the cursor of the last entry, from after on, that precedes every foreign
// entry, and whether a foreign entry follows it. A failed read ends the search early.
func (r *run) findOwnEntries(ctx context.Context, ledgerName string, after uint64) (cursor uint64, hasForeignEntry bool) {
	cursor = after
	for last := uint64(math.MaxUint64); cursor < last; {
		page, err := r.readInbox(ctx, ledgerName, cursor, inboxPageSize)
		if err != nil || len(page.Entries) == 0 {
			break
		}
		for _, entry := range page.Entries {
			if isForeignEntry(entry) {
				return cursor, true
			}
			cursor = entry.Cursor
		}
		last = min(last, page.Last)
	}
	return cursor, false
}

// commitInbox periodically releases the ledger's inbox entries up to the first foreign one, until ctx ends.
func (r *run) commitInbox(ctx context.Context, ledgerName string, delay time.Duration) {
	for committed, hasLogged := uint64(0), false; waitFor(ctx, delay); delay = commitInterval {
		cursor, hasForeignEntry := r.findOwnEntries(ctx, ledgerName, committed)
		if hasForeignEntry && !hasLogged {
			hasLogged = true
			r.logf("The inbox of %s has an entry from another sender, and grows until its consumer commits that entry.", ledgerName)
		}
		if cursor == committed {
			continue
		}
		switch err := r.client.CommitInbox(ctx, ledgerName, cursor); ir.GetCode(err) {
		case "":
			committed = cursor
		case ir.CodeApplicationError, ir.CodeUnauthorized:
			r.logf("The inbox of %s will grow: %v", ledgerName, err)
			return
		}
	}
}
