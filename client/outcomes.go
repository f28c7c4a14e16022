package client

import (
	"cmp"
	"context"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// Outcome is a message's outcome as its source has settled it, which is the one that its outcome callback got.
type Outcome struct {
	// Cursor is the after with which a reader continues behind this outcome.
	Cursor string `json:"cursor"`
	ID     string `json:"id"`
	// State is StateExecuted or StateFailed, and Verdict the name of an ir.Verdict.
	State   State  `json:"status"`
	Verdict string `json:"verdict"`
	// Result is the application's result, or the text of its error.
	Result []byte `json:"result,omitempty"`
	// Sender is empty for an application's message. Caller is then the client whose call caused it, if any.
	Sender  string `json:"sender,omitempty"`
	Caller  string `json:"caller,omitempty"`
	Channel string `json:"channel,omitempty"`
	// Resolved is set if an administrator chose Verdict.
	Resolved  bool      `json:"resolved,omitempty"`
	SettledAt time.Time `json:"settled_at"`
}

// OutcomePage is consecutive outcomes that match a filter.
type OutcomePage struct {
	// Outcomes is empty if the page has passed only outcomes that do not match.
	Outcomes []Outcome
	// Cursor is the after with which a reader continues behind this page.
	Cursor string
}

// OutcomeFilter selects outcomes. An empty field matches all.
type OutcomeFilter struct {
	// Sender matches an outcome's Sender or Caller.
	Sender, Application string
}

// outcomeResponse is a page of ListOutcomes or of FollowOutcomes.
type outcomeResponse interface {
	GetOutcomes() []*hopgatev1.Outcome
	GetCursor() string
}

// visitOutcomes passes response to visit and advances after, unless response has not moved the cursor.
func visitOutcomes(response outcomeResponse, after *string, visit func(OutcomePage) error) error {
	if response.GetCursor() == *after {
		return nil
	}
	page := OutcomePage{Outcomes: make([]Outcome, len(response.GetOutcomes())), Cursor: response.GetCursor()}
	for index, outcome := range response.GetOutcomes() {
		page.Outcomes[index] = Outcome{
			Cursor: outcome.Cursor, ID: outcome.Id, State: State(ir.ParseVerdict(outcome.Verdict).GetStatus()),
			Verdict: outcome.Verdict, Result: outcome.Result, Sender: outcome.Sender, Caller: outcome.Caller,
			Channel: outcome.Channel, Resolved: outcome.Resolved, SettledAt: convertTime(outcome.Time),
		}
	}
	*after = page.Cursor
	return visit(page)
}

func (c *Client) resolveOutcomeSource(ctx context.Context, source string, filter OutcomeFilter, after string) (ir.LedgerID, error) {
	ledger, err := c.resolveLedger(ctx, source)
	return ledger, cmp.Or(err, checkText("sender", filter.Sender), checkText("application", filter.Application), checkText("after", after))
}

// FollowOutcomes calls visit with each matching outcome that the ledger called source settles behind the cursor after,
// once and in order. It resumes across failovers and outages until ctx ends or visit fails. An empty after starts at the
// oldest retained outcome. It needs rules version 4.
//
// Store the cursor of every page, even of an empty one, together with the effects of its outcomes. A stored cursor
// stays valid after a restore, if the backup has its outcome. It fails with ir.CodeCursorAhead if a restore has lost
// that outcome, and with ir.CodePruned once the ledger has pruned it.
func (c *Client) FollowOutcomes(ctx context.Context, source string, filter OutcomeFilter, after string, visit func(OutcomePage) error) error {
	ledger, err := c.resolveOutcomeSource(ctx, source, filter, after)
	if err != nil {
		return err
	}
	newRequest := func() *hopgatev1.FollowOutcomesRequest {
		return &hopgatev1.FollowOutcomesRequest{After: after, Sender: filter.Sender, Application: filter.Application}
	}
	return follow(ctx, c, ledger, service.FollowOutcomes, newRequest, func(response *hopgatev1.FollowOutcomesResponse) error {
		return visitOutcomes(response, &after, visit)
	})
}

// ListOutcomes is FollowOutcomes that returns once the ledger has no later outcome.
func (c *Client) ListOutcomes(ctx context.Context, source string, filter OutcomeFilter, after string, visit func(OutcomePage) error) error {
	ledger, err := c.resolveOutcomeSource(ctx, source, filter, after)
	for response := (&hopgatev1.ListOutcomesResponse{}); err == nil && !response.Complete; {
		request := &hopgatev1.ListOutcomesRequest{After: after, Sender: filter.Sender, Application: filter.Application}
		if response, err = read(ctx, c, ledger, service.ListOutcomes, request); err == nil {
			err = visitOutcomes(response, &after, visit)
		}
	}
	return err
}
