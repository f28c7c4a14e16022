package promises

import (
	"context"
	"encoding/binary"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// commitInterval is the time between commits, each of the entries read before the previous one.
	commitInterval = 5 * time.Second
	// maxRereadCount bounds the entries of one inbox that are read a second time.
	maxRereadCount = 50_000
)

// consumer reads one destination's inbox, and commits it up to the first entry of another sender.
type consumer struct {
	*recorder
	ledger string
	inbox  *Inbox
	// cursor is that of the last entry read, and releasable that of the last before any foreign one.
	cursor          uint64
	releasable      atomic.Uint64
	hasForeignEntry bool
	// firstIndex is that of the first of inbox.Entries that was read after the last restore.
	firstIndex int
	// committed is the highest cursor whose commit was requested.
	committed uint64
}

func (c *consumer) convertEntry(read client.InboxEntry) Entry {
	if len(read.Payload) < payloadHeaderSize || string(read.Payload[:runIDSize]) != c.runID {
		return Entry{Cursor: read.Cursor, IsForeign: true}
	}
	entry := Entry{
		Cursor: read.Cursor, Checksum: computeChecksum(read.Sender, read.Channel, read.Ordered, read.Payload), HasForeignID: true,
		Reference: Reference{
			FlowIndex: binary.BigEndian.Uint32(read.Payload[runIDSize:]),
			SendIndex: binary.BigEndian.Uint32(read.Payload[runIDSize+4:]),
		},
	}
	if int(entry.FlowIndex) < len(c.flows) {
		text, hasPrefix := strings.CutPrefix(read.ID, c.flows[entry.FlowIndex].idPrefix)
		sequence, err := strconv.ParseUint(text, 10, 64)
		entry.Sequence = sequence
		entry.HasForeignID = !hasPrefix || err != nil
	}
	return entry
}

func (c *consumer) addEntry(read client.InboxEntry) error {
	entry := c.convertEntry(read)
	entry.SeenAt = c.getElapsed()
	c.inbox.Entries = append(c.inbox.Entries, entry)
	c.cursor = entry.Cursor
	c.hasForeignEntry = c.hasForeignEntry || entry.IsForeign
	if !c.hasForeignEntry {
		c.releasable.Store(entry.Cursor)
	}
	return nil
}

// readAcrossRestores calls read with the cursor, and after a restore has renumbered the inbox with 0.
func (c *consumer) readAcrossRestores(ctx context.Context, read func(cursor uint64) error) error {
	for {
		err := c.retryRead(ctx, func() error { return read(c.cursor) })
		if ir.GetCode(err) != ir.CodePruned || !c.isRestoredSince(ctx, c.ledger, c.cursor) {
			return err
		}
		c.cursor, c.firstIndex = 0, len(c.inbox.Entries)
	}
}

// followInbox records entries until ctx ends. readContext bounds the reads of the sampled entries.
func (c *consumer) followInbox(ctx, readContext context.Context) {
	handleEntry := func(read client.InboxEntry) error {
		err := c.addEntry(read)
		c.sampleEntry(readContext, c.inbox.Entries[len(c.inbox.Entries)-1])
		return err
	}
	follow := func(cursor uint64) error { return c.client.FollowInbox(ctx, c.ledger, cursor, handleEntry) }
	if err := c.readAcrossRestores(ctx, follow); ctx.Err() == nil {
		c.addError("follow the inbox of %s: %v", c.ledger, err)
	}
}

// commitPeriodically ends with the load, which leaves entries for the second read.
func (c *consumer) commitPeriodically(ctx context.Context) {
	for cursor := uint64(0); sleepFor(ctx, commitInterval) && c.getElapsed() < c.options.Duration; cursor = c.releasable.Load() {
		c.commitCursor(ctx, cursor)
	}
}

func (c *consumer) commitCursor(ctx context.Context, cursor uint64) {
	if cursor > c.committed {
		c.committed = cursor
		_ = c.client.CommitInbox(ctx, c.ledger, cursor) // After a failure, or for a client that is no administrator, the entries only stay longer.
	}
}

// rereadInbox reads the rest of the inbox, reads its uncommitted end a second time, and commits it.
func (c *consumer) rereadInbox(ctx context.Context) {
	err := c.readAcrossRestores(ctx, func(cursor uint64) error { return c.client.ReadInbox(ctx, c.ledger, cursor, c.addEntry) })
	c.inbox.RereadAfter = max(c.committed, max(c.cursor, maxRereadCount)-maxRereadCount)
	if len(c.inbox.Entries) == c.firstIndex || c.inbox.RereadAfter < c.inbox.Entries[c.firstIndex].Cursor {
		// A cursor before the first entry may be committed. 0 also shows an entry that the first read skipped.
		c.inbox.RereadAfter = 0
	}
	if err == nil {
		err = c.retryRead(ctx, func() error {
			c.inbox.Rereads = nil
			return c.client.ReadInbox(ctx, c.ledger, c.inbox.RereadAfter, func(read client.InboxEntry) error {
				c.inbox.Rereads = append(c.inbox.Rereads, c.convertEntry(read))
				return nil
			})
		})
	}
	if err != nil {
		c.inbox.RereadAfter = c.cursor
		c.addError("read the inbox of %s: %v", c.ledger, err)
		return
	}
	c.commitCursor(ctx, c.releasable.Load())
}
