package client

import (
	"context"

	"github.com/fallowmere/hopgate/apps/inbox"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// InboxEntry is a message that the inbox application executed.
type InboxEntry struct {
	ID      string `json:"id"`
	Sender  string `json:"sender"`
	Channel string `json:"channel"`
	Ordered bool   `json:"ordered"`
	Payload []byte `json:"payload"`
	// Cursor increases in execution order.
	Cursor uint64 `json:"cursor"`
}

func convertInboxEntry(entry *hopgatev1.InboxEntry) InboxEntry {
	if entry.Payload == nil {
		entry.Payload = []byte{}
	}
	return InboxEntry{
		ID: entry.Id, Sender: entry.Sender, Channel: entry.Channel, Ordered: entry.Ordered, Payload: entry.Payload, Cursor: entry.Cursor,
	}
}

// visitEntries calls visit for each of entries and advances cursor.
func visitEntries(entries []*hopgatev1.InboxEntry, cursor *uint64, visit func(InboxEntry) error) error {
	for _, entry := range entries {
		*cursor = entry.Cursor
		if err := visit(convertInboxEntry(entry)); err != nil {
			return err
		}
	}
	return nil
}

// ReadInbox calls visit for each entry with a cursor above after, in execution order, and returns
// when it has reached the entry that was the newest at the start. Reading removes nothing.
func (c *Client) ReadInbox(ctx context.Context, ledgerName string, after uint64, visit func(InboxEntry) error) error {
	for last := uint64(0); ; {
		response, err := readByName(ctx, c, ledgerName, service.ReadInbox, &hopgatev1.ReadInboxRequest{After: after})
		if err != nil {
			return err
		}
		if last == 0 {
			last = response.Last
		}
		if err := visitEntries(response.Entries, &after, visit); err != nil || len(response.Entries) == 0 || after >= last {
			return err
		}
	}
}

// FollowInbox is ReadInbox that goes on with new entries, across failovers and outages, until ctx
// ends or visit fails.
func (c *Client) FollowInbox(ctx context.Context, ledgerName string, after uint64, visit func(InboxEntry) error) error {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return err
	}
	return follow(ctx, c, ledger, service.FollowInbox,
		func() *hopgatev1.FollowInboxRequest { return &hopgatev1.FollowInboxRequest{After: after} },
		func(response *hopgatev1.FollowInboxResponse) error {
			return visitEntries(response.Entries, &after, visit)
		})
}

// CommitInbox releases the entries up to and including cursor. It is safe to repeat. It fails if a consumer
// group has not committed one of them.
func (c *Client) CommitInbox(ctx context.Context, ledgerName string, cursor uint64) error {
	_, err := c.Call(ctx, ledgerName, Call{Application: inbox.Name, Input: inbox.EncodeCommit(cursor)})
	return err
}
