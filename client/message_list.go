package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// MessageQuery selects messages in any state. A zero field matches all.
type MessageQuery struct {
	Source, Destination, Application string
	// Sender matches a message's Sender or Caller.
	Sender, Channel string
	MinSequence     uint64
	// Verdicts has names of verdicts. "pending" is every unsettled message, and "failed" every verdict without an execution.
	Verdicts []string
	// Since and Until are the range of ListedMessage.Time, without Until itself.
	Since, Until time.Time
}

// ListedMessage is a message as its source knows it. The fields without a comment are as in Outcome.
type ListedMessage struct {
	ID string `json:"id"`
	// State is StatePending until the source has settled the message. Verdict is then "pending" or outcome_unknown.
	State    State  `json:"status"`
	Verdict  string `json:"verdict"`
	Result   []byte `json:"result,omitempty"`
	Sender   string `json:"sender,omitempty"`
	Caller   string `json:"caller,omitempty"`
	Channel  string `json:"channel,omitempty"`
	Resolved bool   `json:"resolved,omitempty"`
	// Time is that of the settlement, or that of the send for a pending message.
	Time time.Time `json:"time"`
}

// GapCause says why a list may lack messages.
type GapCause string

// Causes of gaps.
const (
	GapPruned      GapCause = "pruned"
	GapOlderRules  GapCause = "older_rules"
	GapRestored    GapCause = "restored"
	GapUnavailable GapCause = "unavailable"
	// GapRetired is GapUnavailable for a retired source, which need not run.
	GapRetired GapCause = "retired"
)

// ListGap means that a list may lack matching messages of Source whose time is End or earlier.
type ListGap struct {
	Source string    `json:"source"`
	Cause  GapCause  `json:"cause"`
	End    time.Time `json:"end"`
	Detail string    `json:"detail"`
}

// MessagePage is a part of one source's list. A filter can make it short or empty.
type MessagePage struct {
	Messages []ListedMessage
	// NextPageToken is empty on the last page.
	NextPageToken string
	// Gaps is set only on the last page. Without a gap the list is complete.
	Gaps []ListGap
}

func convertQueryTime(value time.Time) *timestamppb.Timestamp {
	if value.IsZero() {
		return nil
	}
	return timestamppb.New(value)
}

// ReadMessagePage is one step of ListMessages, for a query with a Source. It returns up to limit (at most 1,000) messages
// after pageToken, which is empty at first, in a time that does not depend on the length of the list.
func (c *Client) ReadMessagePage(ctx context.Context, query MessageQuery, pageToken string, limit int) (page MessagePage, err error) {
	err = cmp.Or(checkText("destination", query.Destination), checkText("application", query.Application),
		checkText("sender", query.Sender), checkText("channel", query.Channel), checkText("pageToken", pageToken))
	for _, verdict := range query.Verdicts {
		err = cmp.Or(err, checkText("verdict", verdict))
	}
	if err != nil {
		return page, err
	}
	response, err := readByName(ctx, c, query.Source, service.ListMessages, &hopgatev1.ListMessagesRequest{
		PageToken: pageToken, Limit: uint32(min(max(limit, 0), maxPageLength)), Destination: query.Destination,
		Application: query.Application, Sender: query.Sender, Channel: query.Channel, MinSequence: query.MinSequence,
		Verdicts: query.Verdicts, Since: convertQueryTime(query.Since), Until: convertQueryTime(query.Until),
	})
	if err != nil {
		return page, err
	}
	page = MessagePage{Messages: make([]ListedMessage, len(response.Messages)), NextPageToken: response.NextPageToken}
	for index, message := range response.Messages {
		state := StatePending
		if verdict := ir.ParseVerdict(message.Verdict); verdict != 0 && verdict != ir.VerdictUnknown {
			state = State(verdict.GetStatus())
		}
		page.Messages[index] = ListedMessage{
			ID: message.Id, State: state, Verdict: message.Verdict, Result: message.Result, Sender: message.Sender,
			Caller: message.Caller, Channel: message.Channel, Resolved: message.Resolved, Time: convertTime(message.Time),
		}
	}
	for _, gap := range response.Gaps {
		page.Gaps = append(page.Gaps, ListGap{Source: query.Source, Cause: GapCause(gap.Cause), End: convertTime(gap.End), Detail: gap.Detail})
	}
	return page, nil
}

// ListMessages calls visit for each matching message, source by source: the unsettled ones, oldest first, and then the
// settled ones, newest first. A message that settles meanwhile can appear in both parts. The list is complete if gaps is
// empty; a source that does not answer is a gap.
func (c *Client) ListMessages(ctx context.Context, query MessageQuery, visit func(ListedMessage) error) (gaps []ListGap, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := []string{query.Source}
	if query.Source == "" {
		sources = nil
		for _, ledger := range c.RefreshRegistry(ctx).GetAllRecords().Ledgers {
			sources = append(sources, ledger.Name)
		}
	}
	readPage := func(source, pageToken string, limit int) (MessagePage, error) {
		sourceQuery := query
		sourceQuery.Source = source
		return c.ReadMessagePage(ctx, sourceQuery, pageToken, limit)
	}
	// The first pages are read concurrently, so that any number of outages costs one request timeout.
	firstPages := make([]func() (MessagePage, error), len(sources))
	for index, source := range sources {
		firstPages[index] = sync.OnceValues(func() (MessagePage, error) { return readPage(source, "", firstPageLength) })
		go func() { _, _ = firstPages[index]() }() // The loop below gets the result.
	}
	for index, source := range sources {
		page, err := firstPages[index]()
		for ; err == nil; page, err = readPage(source, page.NextPageToken, maxPageLength) {
			for _, message := range page.Messages {
				if err := visit(message); err != nil {
					return gaps, err
				}
			}
			if gaps = append(gaps, page.Gaps...); page.NextPageToken == "" {
				break
			}
		}
		if code := ir.GetCode(err); ctx.Err() == nil && (code == ir.CodeUnavailable || code == ir.CodeRolledBack) {
			gap := ListGap{Source: source, Cause: GapUnavailable, End: time.Now(), Detail: fmt.Sprintf("%s does not answer (%v)", source, err)}
			if query.Source == "" && c.Registry().GetLedgerByName(source).Phase == registry.PhaseRetired {
				gap.Cause, gap.Detail = GapRetired, fmt.Sprintf("the retired ledger %s does not answer", source)
			}
			gaps = append(gaps, gap)
		} else if err != nil {
			return gaps, err
		}
	}
	return gaps, nil
}
