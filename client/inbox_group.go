package client

import (
	"context"
	"encoding/json"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/ir"
)

// InboxGroup describes a consumer group.
type InboxGroup = inbox.GroupStatus

// ListInboxGroups returns the consumer groups of the ledger called ledgerName, in the order of their creation.
func (c *Client) ListInboxGroups(ctx context.Context, ledgerName string) ([]InboxGroup, error) {
	overview, err := c.GetOverview(ctx, ledgerName)
	var groups []InboxGroup
	for _, group := range overview.GetInboxGroups() {
		groups = append(groups, InboxGroup{
			Name: group.Name, Committed: group.Committed, Lag: group.Lag,
			WorkerCount: int(group.WorkerCount), ProgressAt: convertTime(group.ProgressTime),
		})
	}
	return groups, err
}

// CreateInboxGroup adds a group that starts at the oldest retained entry, unless it exists. It returns the cursor
// behind which the group continues. The first group of an inbox needs an administrator.
func (c *Client) CreateInboxGroup(ctx context.Context, ledgerName, group string) (committed uint64, err error) {
	result, err := c.callGroup(ctx, ledgerName, inbox.GroupCall{Action: inbox.ActionCreate, Group: group})
	return result.Committed, err
}

// CommitInboxGroup commits the entries up to and including cursor for a group that has no workers, and returns the
// group's cursor, which never decreases.
func (c *Client) CommitInboxGroup(ctx context.Context, ledgerName, group string, cursor uint64) (committed uint64, err error) {
	result, err := c.callGroup(ctx, ledgerName, inbox.GroupCall{Action: inbox.ActionAdvance, Group: group, Cursor: cursor})
	return result.Committed, err
}

// DeleteInboxGroup removes a group, and releases the entries that all remaining groups have committed. It needs the
// client that created the group, or an administrator.
func (c *Client) DeleteInboxGroup(ctx context.Context, ledgerName, group string) error {
	_, err := c.callGroup(ctx, ledgerName, inbox.GroupCall{Action: inbox.ActionDelete, Group: group})
	return err
}

func (c *Client) callGroup(ctx context.Context, ledgerName string, call inbox.GroupCall) (result inbox.GroupResult, err error) {
	if err := inbox.CheckName("group", call.Group); err != nil {
		return result, ir.AsError(err, ir.CodeInvalidArgument)
	}
	answer, err := c.Call(ctx, ledgerName, Call{Application: inbox.Name, Input: app.EncodeJSON(call)})
	if inbox.PredatesGroups(err) {
		return result, ir.Errorf(ir.CodeInvalidArgument,
			"below rules version 4, ledger %s has no consumer groups; run `hopgate registry activate-rules`", ledgerName)
	}
	if err == nil && len(answer.Output) > 0 {
		err = json.Unmarshal(answer.Output, &result)
	}
	return result, err
}
