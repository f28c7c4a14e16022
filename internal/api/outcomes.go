package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// outcomeOverhead bounds an outcome in a response, without its result and its names.
	outcomeOverhead = 128
	// outcomeExpansion bounds the ratio of an outcome's size in a response to that in its record.
	outcomeExpansion = (outcomeOverhead + 6*ir.MaxNameSize) / 3

	outcomeGapRemedy = "resume without a cursor, which starts at the oldest retained outcome, and skip the IDs that you have seen"
)

// outcomeReader is a position in the outcome log, with a filter.
type outcomeReader struct {
	server              *server
	sender, application string
	cursor              outcomelog.Cursor
	// isAtRecordEnd is set once the record of cursor was read to its end. Otherwise the next page starts with that record.
	isAtRecordEnd bool
}

// outcomePage is located records of the outcome log.
type outcomePage struct {
	inspect.Page
	registry *registry.Registry
}

func (s *server) newOutcomeReader(after, sender, application string) (*outcomeReader, *ir.Error) {
	cursor, err := outcomelog.ParseCursor(after)
	if err == nil && after != "" && cursor.Ledger != s.Ledger {
		err = ir.Errorf(ir.CodeInvalidArgument, "after is %q, which is a cursor of another ledger", after)
	}
	return &outcomeReader{server: s, sender: sender, application: application, cursor: cursor}, err
}

func checkClientName(current *registry.Registry, field, name string) *ir.Error {
	if current.GetClient(name) == nil {
		return ir.Errorf(ir.CodeInvalidArgument, "%s is %.80q, and no client has that name", field, name)
	}
	return nil
}

func (r *outcomeReader) checkRequest(current *registry.Registry) *ir.Error {
	switch ledger := current.GetLedger(r.server.Ledger); {
	case !ledger.HasRulesV4():
		return ir.Errorf(ir.CodeInvalidArgument,
			"ledger %s logs outcomes from rules version 4 on; run `hopgate registry activate-rules`", ledger.Name)
	case r.application != "" && current.GetApplication(r.application) == nil:
		return ir.Errorf(ir.CodeUnknownApplication, "application is %.80q, and no application has that name", r.application)
	case r.sender != "":
		return checkClientName(current, "sender", r.sender)
	}
	return nil
}

// getNextIndex returns the index of the first record of the next page, or 0 for the oldest retained one.
func (r *outcomeReader) getNextIndex() uint64 {
	if r.isAtRecordEnd {
		return r.cursor.Index + 1
	}
	return r.cursor.Index
}

// needsFirstCursor reports whether the reader has no cursor, and the log has never had a record. Without a cursor it
// could not notice that the first records are pruned before its next read.
func (r *outcomeReader) needsFirstCursor(page *inspect.Page) bool {
	return r.cursor.Ledger == 0 && page.Next == 1
}

func (r *outcomeReader) newLostError() *ir.Error {
	return ir.Errorf(ir.CodeCursorAhead, "the outcome log does not have the cursor %s: the ledger was restored from an "+
		"earlier backup, and may settle messages again, or the cursor is of another network; %s", r.cursor, outcomeGapRemedy)
}

// checkBounds fails unless page continues at the cursor.
func (r *outcomeReader) checkBounds(page *inspect.Page) *ir.Error {
	switch index := r.getNextIndex(); {
	case r.cursor.Index >= page.Next:
		return r.newLostError()
	case r.cursor.Ledger != 0 && page.First > max(index, 1):
		return ir.Errorf(ir.CodePruned, "the outcomes after the cursor %s are no longer retained; read the statuses of "+
			"your open messages, and %s", r.cursor, outcomeGapRemedy)
	}
	return nil
}

// locatePage runs on the actor, after a read barrier. It reserves the memory for the page and its response.
func (r *outcomeReader) locatePage(ctx context.Context, gateway inspect.Gateway) (outcomePage, *ir.Error) {
	page := outcomePage{registry: gateway.GetRegistry()}
	if err := r.checkRequest(page.registry); err != nil {
		return page, err
	}
	page.Page = gateway.LocateLog(inspect.LogOutcomes, max(r.getNextIndex(), 1)-1, outcomelog.MaxRecordBytes)
	if err := r.checkBounds(&page.Page); err != nil {
		return page, err
	}
	size := 0
	for _, located := range page.Ranges {
		size += located.Size
	}
	return page, getCaller(ctx).response.reserve(size + min(size*outcomeExpansion, maxPageBytes))
}

// readPage returns the matching outcomes at the start of page, and moves the cursor behind them.
func (r *outcomeReader) readPage(ctx context.Context, page outcomePage) (outcomes []*hopgatev1.Outcome, _ *ir.Error) {
	if err := r.server.loadPage(ctx, inspect.LogOutcomes, &page.Page); err != nil {
		return nil, err
	}
	if err := r.checkBounds(&page.Page); err != nil { // loadPage may have located the page again.
		return nil, err
	}
	if r.needsFirstCursor(&page.Page) {
		r.cursor.Ledger = r.server.Ledger
	}
	var record outcomelog.Record
	size := 0
	for offset, encoded := range page.Records {
		if err := record.Decode(encoded); err != nil {
			return nil, ir.AsError(err, ir.CodeInternal)
		}
		entryCount := uint64(len(record.Entries))
		if index := page.First + uint64(offset); index != r.cursor.Index {
			r.cursor = outcomelog.Cursor{Ledger: r.server.Ledger, Index: index, Time: record.Time}
		} else if record.Time != r.cursor.Time || r.cursor.Count > entryCount {
			return nil, r.newLostError()
		}
		settledAt := convertTime(record.Time)
		for r.cursor.Count < entryCount && size < maxPageBytes {
			entry := &record.Entries[r.cursor.Count]
			if r.cursor.Count++; !r.matchesFilter(entry) {
				continue
			}
			outcome := &hopgatev1.Outcome{
				Cursor: r.cursor.String(), Verdict: entry.Verdict.String(), Result: entry.Result,
				Id:     page.registry.FormatMessageID(ir.MessageID{Stream: entry.Stream, Sequence: entry.Sequence}),
				Sender: entry.Sender, Caller: entry.Caller, Channel: entry.Channel, Resolved: entry.IsResolved, Time: settledAt,
			}
			outcomes = append(outcomes, outcome)
			size += outcomeOverhead + len(outcome.Id) + len(entry.Result) + len(entry.Sender) + len(entry.Caller) + len(entry.Channel)
		}
		if r.isAtRecordEnd = r.cursor.Count == entryCount; size >= maxPageBytes {
			break
		}
	}
	return outcomes, nil
}

func (r *outcomeReader) matchesFilter(entry *outcomelog.Entry) bool {
	return (r.sender == "" || r.sender == entry.Sender || r.sender == entry.Caller) &&
		(r.application == "" || r.application == entry.Application)
}

func (s *server) ListOutcomes(
	ctx context.Context, request *connect.Request[hopgatev1.ListOutcomesRequest],
) (*connect.Response[hopgatev1.ListOutcomesResponse], error) {
	reader, err := s.newOutcomeReader(request.Msg.After, request.Msg.Sender, request.Msg.Application)
	response := &hopgatev1.ListOutcomesResponse{Cursor: request.Msg.After}
	// The first page may hold only the record that validates the cursor.
	for err == nil && response.Cursor == request.Msg.After && !response.Complete {
		var page outcomePage
		page, err = retryWithMemory(ctx, func() (outcomePage, *ir.Error) {
			page, _, err := read(ctx, s, func(gateway inspect.Gateway) (outcomePage, *ir.Error) { return reader.locatePage(ctx, gateway) })
			return page, err
		})
		if err == nil {
			response.Outcomes, err = reader.readPage(ctx, page)
			response.Cursor, response.Complete = reader.cursor.String(), max(reader.getNextIndex(), page.First) >= page.Next
		}
	}
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(response), nil
}

func (s *server) FollowOutcomes(
	ctx context.Context, request *connect.Request[hopgatev1.FollowOutcomesRequest],
	stream *connect.ServerStream[hopgatev1.FollowOutcomesResponse],
) error {
	reader, err := s.newOutcomeReader(request.Msg.After, request.Msg.Sender, request.Msg.Application)
	if err != nil {
		return toRPCError(err)
	}
	return serveFeed(ctx, s, feed[outcomePage]{
		poll: func(gateway inspect.Gateway) (outcomePage, bool, *ir.Error) {
			page, err := reader.locatePage(ctx, gateway)
			return page, len(page.Ranges) > 0 || reader.needsFirstCursor(&page.Page), err
		},
		send: func(page outcomePage) error {
			outcomes, err := reader.readPage(ctx, page)
			if err != nil {
				return toRPCError(err)
			}
			if len(outcomes) == 0 {
				return errNothingSent // The next heartbeat has the cursor.
			}
			return stream.Send(&hopgatev1.FollowOutcomesResponse{Outcomes: outcomes, Cursor: reader.cursor.String()})
		},
		heartbeat: func(uint64) error {
			return stream.Send(&hopgatev1.FollowOutcomesResponse{Cursor: reader.cursor.String()})
		},
	})
}
