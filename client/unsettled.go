package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// firstPageLength is small so that a caller that stops early costs the replica little.
	firstPageLength = 20
	// maxTracesPerPage bounds the attempts that a page follows along their paths.
	maxTracesPerPage = 100
)

// MessageFilter selects messages of the ledger Source. Every other field matches all if it is zero.
type MessageFilter struct {
	Source      string `json:"ledger,omitempty"`
	Destination string `json:"to,omitempty"`
	Application string `json:"app,omitempty"`
	// Sender selects a client's own messages, and those that applications sent for its calls.
	Sender  string `json:"sender,omitempty"`
	Channel string `json:"channel,omitempty"`
	// Via lists consecutive ledgers, in either direction, of the path of the first or the latest attempt.
	// Both directions match because the acknowledgement takes the reverse path.
	Via []string `json:"via,omitempty"`
	// MinSequence is the lowest ir.MessageID.Sequence. Only ListFailed applies it.
	MinSequence uint64 `json:"min_sequence,omitempty,string"`
	// OverdueOnly selects the messages whose outcome the source should have learned by now.
	OverdueOnly bool `json:"overdue,omitempty"`
	// UnknownOnly selects the messages that are blocked by BlockedByOperator.
	UnknownOnly bool `json:"unknown,omitempty"`
}

// matchStatus applies the fields that no ledger applies. attempts includes the planned attempt of a withheld message.
func (f *MessageFilter) matchStatus(status *Status, attempts []*hopgatev1.Attempt) bool {
	if f.Sender != "" && cmp.Or(status.Sender, status.Caller) != f.Sender ||
		f.Channel != "" && status.Channel != f.Channel {
		return false
	}
	return len(f.Via) == 0 || slices.ContainsFunc(attempts, func(attempt *hopgatev1.Attempt) bool {
		path := convertAttempt(attempt).Path
		reversed := slices.Clone(path)
		slices.Reverse(reversed)
		return containsSubpath(path, f.Via) || containsSubpath(reversed, f.Via)
	})
}

// containsSubpath relies on a path visiting each ledger once.
func containsSubpath(path, subpath []string) bool {
	start := slices.Index(path, subpath[0])
	return start >= 0 && slices.Equal(path[start:min(start+len(subpath), len(path))], subpath)
}

// CheckFilter fails if filter names a ledger, an application or a client that the registry lacks, which would
// match nothing.
func (c *Client) CheckFilter(ctx context.Context, filter MessageFilter) error {
	if filter.checkNames(c.Registry()) == nil {
		return nil
	}
	source, _ := c.Registry().ResolveLedger(filter.Source) // RefreshRegistry ignores the ID 0.
	c.refreshForUnknownName(ctx, source)
	return filter.checkNames(c.Registry())
}

func (f *MessageFilter) checkNames(current *registry.Registry) error {
	ends := slices.DeleteFunc([]string{f.Source, f.Destination}, func(name string) bool { return name == "" })
	switch _, err := current.ResolveLedgers(append(ends, f.Via...)); {
	case err != nil:
		return err
	case f.Application != "" && current.GetApplication(f.Application) == nil:
		return ir.Errorf(ir.CodeUnknownApplication,
			"no application is called %.80q; `hopgate policy list` shows the names", f.Application)
	case f.Sender != "" && current.GetClient(f.Sender) == nil:
		return ir.Errorf(ir.CodeInvalidArgument,
			"no client is called %.80q; `hopgate client list` shows the names", f.Sender)
	}
	return nil
}

// ListUnsettled is FilterUnsettled for all messages of the source ledgerName, or the overdue ones.
func (c *Client) ListUnsettled(
	ctx context.Context, ledgerName string, overdueOnly bool, visit func(*Status) error,
) error {
	return c.FilterUnsettled(ctx, MessageFilter{Source: ledgerName, OverdueOnly: overdueOnly}, visit)
}

// FilterUnsettled calls visit for each matching message whose outcome the source has not learned, oldest
// first. It takes no outcomes from the destinations, so the statuses have OutcomeUnknown.
func (c *Client) FilterUnsettled(ctx context.Context, filter MessageFilter, visit func(*Status) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tracer := newListTracer(c)
	for token, limit := []byte(nil), firstPageLength; ; limit = maxPageLength {
		statuses, next, err := tracer.readPage(ctx, filter, token, limit)
		if err != nil {
			return err
		}
		for _, status := range statuses {
			if err := visit(status); err != nil {
				return err
			}
		}
		if token = next; len(token) == 0 {
			return nil
		}
	}
}

// ReadUnsettledPage is one step of FilterUnsettled. It examines up to limit (at most 1,000) messages after
// pageToken, which is nil at first. A page may have no match; the list ends when nextPageToken is empty.
func (c *Client) ReadUnsettledPage(
	ctx context.Context, filter MessageFilter, pageToken []byte, limit int,
) (matches []*Status, nextPageToken []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return newListTracer(c).readPage(ctx, filter, pageToken, limit)
}

// listTracer finds what the messages of one list wait for, with few requests.
type listTracer struct {
	client   *Client
	arrivals *arrivalReader
	// latest has each path's last trace.
	latest map[ir.Path]attemptTrace
	// unreachable has the ID of each destination that did not answer as a key.
	unreachable sync.Map
}

// attemptTrace is the result of walkAttempts for the attempts that the source made at height.
type attemptTrace struct {
	height uint64
	// first is the first attempt of the traced message.
	first *hopgatev1.Attempt
	// hasRefusals is set if a traced batch has refusals, each of which concerns one message.
	hasRefusals bool
	*Status
}

// appliesTo reports whether walkAttempts would repeat t for source, whose latest attempt has the same path.
func (t attemptTrace) appliesTo(source *hopgatev1.SourceStatus) bool {
	return t.height == getLatestAttempt(source).Height && !t.hasRefusals &&
		(proto.Equal(t.first, source.Attempts[0]) || !t.FollowsFirstAttempt && !isFirstAttemptOnTime(source))
}

func newListTracer(c *Client) *listTracer {
	return &listTracer{client: c, arrivals: newArrivalReader(c), latest: map[ir.Path]attemptTrace{}}
}

func (t *listTracer) readPage(
	ctx context.Context, filter MessageFilter, token []byte, limit int,
) (matches []*Status, nextToken []byte, err error) {
	if err := t.client.CheckFilter(ctx, filter); err != nil {
		return nil, nil, err
	}
	response, err := readByName(ctx, t.client, filter.Source, service.ListUnsettled, &hopgatev1.ListUnsettledRequest{
		PageToken: token, Limit: uint32(limit), NeedsResolutionOnly: filter.UnknownOnly,
		OverdueOnly: filter.OverdueOnly, Destination: filter.Destination, Application: filter.Application,
	})
	if err != nil {
		return nil, nil, err
	}
	var sources []*hopgatev1.SourceStatus
	for _, source := range response.Messages {
		if status := convertSourceStatus(source); filter.matchStatus(status, source.Attempts) {
			matches, sources = append(matches, status), append(sources, source)
			for _, link := range getLatestAttempt(source).GetPath() {
				t.arrivals.prefetchLink(ctx, ir.LinkID(link.Id))
			}
		}
	}
	traceBudget := maxTracesPerPage
	var candidates []*Status
	for index, status := range matches {
		if sources[index].NeedsResolution {
			continue
		}
		status.OutcomeUnknown, status.Reason = true, "waits for the outcome of its latest attempt"
		if len(sources[index].Attempts) > 0 {
			t.traceAttempt(ctx, status, sources[index], &traceBudget)
		}
		status.explainOverdue(sources[index], time.Now())
		status.markLate()
		// A message that has reached its destination has no blocker on its path, or only that of a retry.
		hasNoBlocker := status.BlockedBy == "" || status.BlockedBy == BlockedByRetry
		mayWait := sources[index].GetHeader().GetChannelSequence() > 1 && hasNoBlocker
		if (mayWait || status.findSilentTransit() != "") && len(candidates) < maxTracesPerPage {
			candidates = append(candidates, status)
		}
	}
	t.findPredecessors(ctx, candidates)
	return matches, response.NextPageToken, ctx.Err()
}

// findSilentTransit returns the intermediate ledger at which the trace has ended without an answer, or "".
func (s *Status) findSilentTransit() string {
	if index := slices.IndexFunc(s.Hops, func(hop Hop) bool { return hop.Unknown }); index >= 0 && index+1 < len(s.Hops) {
		return s.Hops[index].To
	}
	return ""
}

// findPredecessors asks the destinations of messages what those wait for there, and whether they have passed a silent ledger.
func (t *listTracer) findPredecessors(ctx context.Context, statuses []*Status) {
	var group sync.WaitGroup
	for _, status := range statuses {
		id, err := t.client.Registry().ParseMessageID(status.ID)
		if _, isUnreachable := t.unreachable.Load(id.Destination); err != nil || isUnreachable {
			continue
		}
		group.Go(func() {
			query := messageQuery{id: id, text: status.ID, digest: status.Digest}
			destination, err := t.client.readDestination(ctx, query)
			if err != nil {
				t.unreachable.Store(id.Destination, nil)
			}
			if transit := status.findSilentTransit(); transit != "" && query.hasDecided(destination) {
				status.At = status.Hops[len(status.Hops)-1].To
				status.Reason = fmt.Sprintf("%s has decided it as %s; the source has no acknowledgement yet, and ledger %s does not answer",
					status.At, destination.Verdict, transit)
				status.setArrival(destination)
			}
			t.client.explainArrival(status, id, destination)
			status.markLate()
		})
	}
	group.Wait()
}

func (t *listTracer) traceAttempt(ctx context.Context, status *Status, source *hopgatev1.SourceStatus, budget *int) {
	if source.Withheld { // It has no batch, so it shares no trace.
		t.client.walkAttempts(ctx, status, source, t.arrivals)
		return
	}
	attempt := getLatestAttempt(source)
	var links []ir.LinkID
	for _, link := range attempt.Path {
		links = append(links, ir.LinkID(link.Id))
	}
	path := ir.NewPath(links...)
	trace, isTraced := t.latest[path]
	switch {
	case isTraced && trace.appliesTo(source):
	case isTraced && trace.height < attempt.Height && trace.BlockedBy.isPathFault():
		// Links are FIFO queues, so the fault also holds up every later attempt on the path.
		status.BlockedBy, status.Reason = trace.BlockedBy, trace.Reason
		for index := range min(len(status.Hops), len(trace.Hops)) {
			status.Hops[index].Unknown = trace.Hops[index].Unknown
		}
		return
	case *budget == 0:
		return
	default:
		*budget--
		trace = attemptTrace{height: attempt.Height, first: source.Attempts[0], Status: convertSourceStatus(source)}
		searchCount := t.arrivals.refusalSearchCount
		if t.client.walkAttempts(ctx, trace.Status, source, t.arrivals) {
			trace.BlockedBy = ""
			trace.Reason = "has reached " + trace.At + ", and waits for the decision there or for its acknowledgement"
		}
		trace.hasRefusals = t.arrivals.refusalSearchCount > searchCount
		t.latest[path] = trace
	}
	status.copyTrace(trace.Status)
}
