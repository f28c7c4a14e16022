package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// The phases of a list. The outcome log is read last, so a message that settles meanwhile is repeated and not omitted.
const (
	phaseUnsettled = iota
	phaseSettled
	phaseDone
)

// listPosition is the content of a page token of ListMessages.
type listPosition struct {
	phase     uint64
	unsettled inspect.UnsettledCursor
	// settled.Count entries of its record remain, and all earlier records. Its Index is 0 before the first record.
	settled outcomelog.Cursor
}

func (p *listPosition) encode() string {
	token := wire.AppendUint([]byte{pageTokenVersion, byte(p.phase)}, p.settled.Ledger)
	if p.phase == phaseUnsettled {
		token = p.unsettled.ID.Append(wire.AppendUint(token, p.unsettled.Height))
	} else {
		token = wire.AppendUint(wire.AppendUint(wire.AppendUint(token, p.settled.Index), p.settled.Time), p.settled.Count)
	}
	return base64.RawURLEncoding.EncodeToString(token)
}

func parseListPosition(text string, ledger ir.LedgerID) (p listPosition, _ *ir.Error) {
	if p.settled.Ledger = ledger; text == "" {
		return p, nil
	}
	token, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(token)
	reader.Version(pageTokenVersion)
	p.phase, p.settled.Ledger = reader.Bounded(phaseSettled), ir.ReadLedgerID(reader)
	if p.phase == phaseUnsettled {
		p.unsettled.Height, p.unsettled.ID = reader.Uint(), ir.ReadMessageID(reader)
	} else {
		p.settled.Index, p.settled.Time, p.settled.Count = reader.Uint(), ir.ReadTime(reader), reader.Uint()
	}
	if err != nil || reader.Finish() != nil || p.settled.Ledger != ledger {
		return p, ir.Errorf(ir.CodeInvalidArgument, "page_token is %.80q, expected a next_page_token of this ledger", text)
	}
	return p, nil
}

// messageLister builds one page of ListMessages.
type messageLister struct {
	server   *server
	registry *registry.Registry
	filter   outcomelog.Filter
	listPosition
	limit, size int
	messages    []*hopgatev1.ListedMessage
}

func (s *server) ListMessages(
	ctx context.Context, request *connect.Request[hopgatev1.ListMessagesRequest],
) (*connect.Response[hopgatev1.ListMessagesResponse], error) {
	lister, response := &messageLister{server: s, limit: getPageLength(request.Msg.Limit)}, &hopgatev1.ListMessagesResponse{}
	err := lister.applyRequest(ctx, request.Msg)
	if err == nil && lister.phase == phaseUnsettled {
		err = lister.addUnsettled(ctx)
	}
	if err == nil && lister.phase == phaseSettled && !lister.isFull() {
		err = lister.addSettled(ctx)
	}
	if err == nil && lister.phase == phaseDone {
		response.Gaps, err = lister.listGaps(ctx)
	} else {
		response.NextPageToken = lister.encode()
	}
	if err != nil {
		return nil, toRPCError(err)
	}
	response.Messages = lister.messages
	return connect.NewResponse(response), nil
}

// readReserved is read for a visit that returns the size of its value. It reserves that and a whole response.
func readReserved[T any](ctx context.Context, s *server, visit func(inspect.Gateway) (T, int)) (T, *ir.Error) {
	return retryWithMemory(ctx, func() (T, *ir.Error) {
		value, _, err := read(ctx, s, func(gateway inspect.Gateway) (T, *ir.Error) {
			value, size := visit(gateway)
			return value, getCaller(ctx).response.reserve(size + maxPageBytes)
		})
		return value, err
	})
}

func (l *messageLister) applyRequest(ctx context.Context, request *hopgatev1.ListMessagesRequest) (err *ir.Error) {
	l.filter = outcomelog.Filter{
		Application: request.Application, Sender: request.Sender, Channel: request.Channel, MinSequence: request.MinSequence,
	}
	if request.Since != nil {
		l.filter.Since = request.Since.AsTime()
	}
	if request.Until != nil {
		if l.filter.Until = request.Until.AsTime(); !l.filter.Since.Before(l.filter.Until) {
			return ir.Errorf(ir.CodeInvalidArgument, "until is %s, expected a time after since, which is %s",
				l.filter.Until.Format(time.RFC3339Nano), l.filter.Since.Format(time.RFC3339Nano))
		}
	}
	if l.filter.Verdicts, err = outcomelog.ParseVerdicts(request.Verdicts); err != nil {
		return err
	}
	if l.listPosition, err = parseListPosition(request.PageToken, l.server.Ledger); err != nil {
		return err
	}
	if _, l.registry, err = read(ctx, l.server, func(inspect.Gateway) (any, *ir.Error) { return nil, nil }); err != nil {
		return err
	}
	if destination := l.registry.GetLedgerByName(request.Destination); destination != nil {
		l.filter.Destination = destination.ID
	}
	if request.Sender != "" {
		err = checkClientName(l.registry, "sender", request.Sender)
	}
	return cmp.Or(err, checkStreamFilter(l.registry, request.Destination, request.Application))
}

func (l *messageLister) isFull() bool { return len(l.messages) >= l.limit || l.size >= maxPageBytes }

// addMatch adds entry if the filter selects it. The caller checks blockTime.
func (l *messageLister) addMatch(entry *outcomelog.Entry, blockTime ir.Time) {
	if !l.filter.MatchEntry(entry) {
		return
	}
	message := &hopgatev1.ListedMessage{
		Id:      l.registry.FormatMessageID(ir.MessageID{Stream: entry.Stream, Sequence: entry.Sequence}),
		Verdict: cmp.Or(convertVerdict(entry.Verdict), outcomelog.PendingName), Result: append([]byte(nil), entry.Result...),
		Sender: entry.Sender, Caller: entry.Caller, Channel: entry.Channel, Resolved: entry.IsResolved, Time: convertTime(blockTime),
	}
	l.messages = append(l.messages, message)
	l.size += outcomeOverhead + len(message.Id) + len(entry.Result) + len(entry.Sender) + len(entry.Caller) + len(entry.Channel)
}

// addUnsettled examines one page of unsettled messages.
func (l *messageLister) addUnsettled(ctx context.Context) *ir.Error {
	if l.filter.Verdicts&outcomelog.UnsettledVerdicts == 0 {
		l.phase = phaseSettled
		return nil
	}
	filter := inspect.UnsettledFilter{Application: l.filter.Application, NeedsResolutionOnly: l.filter.Verdicts&1 == 0}
	if l.filter.Destination != 0 {
		filter.Destination = l.registry.GetLedgerName(l.filter.Destination)
	}
	page, err := readReserved(ctx, l.server, func(gateway inspect.Gateway) (inspect.UnsettledPage, int) {
		l.registry = gateway.GetRegistry()
		return gateway.ReadUnsettledPage(l.unsettled, maxPageLength, filter, l.server.getLedgerTime()), 0
	})
	if err != nil {
		return err
	}
	for index := range page.Statuses {
		status := &page.Statuses[index]
		header, sentAt := &status.Header, status.SavedAt
		if l.isFull() {
			return nil
		}
		if l.filter.IsTooLate(sentAt) {
			l.phase = phaseSettled
			return nil
		}
		entry := outcomelog.Entry{
			Origin:   outcomelog.Origin{Stream: header.ID.Stream, Sender: header.Sender, Caller: status.Caller, Channel: header.Channel},
			Sequence: header.ID.Sequence,
		}
		if status.NeedsResolution {
			entry.Verdict = ir.VerdictUnknown
		}
		if l.unsettled = status.Cursor; !l.filter.IsTooEarly(sentAt) {
			l.addMatch(&entry, sentAt)
		}
	}
	if l.unsettled = page.Next; page.Next.Height == 0 {
		l.phase = phaseSettled
	}
	return nil
}

// listGaps returns the reasons why the ledger may lack messages from filter.Since on.
func (l *messageLister) listGaps(ctx context.Context) (gaps []*hopgatev1.ListGap, err *ir.Error) {
	ledger := l.registry.GetLedger(l.server.Ledger)
	addGap := func(cause string, end ir.Time, format string) {
		if !l.filter.IsTooEarly(end) {
			detail := fmt.Sprintf(format, ledger.Name, end.Std().UTC().Format(time.RFC3339Nano))
			gaps = append(gaps, &hopgatev1.ListGap{Cause: cause, End: convertTime(end), Detail: detail})
		}
	}
	if ledger.Incarnation > 0 {
		restoredAt, _, err := read(ctx, l.server, func(gateway inspect.Gateway) (ir.Time, *ir.Error) {
			return gateway.GetOverview(l.server.getLedgerTime()).Restore.Time, nil
		})
		if err != nil {
			return nil, err
		}
		addGap("restored", restoredAt, "%s was restored at %s, and lacks the messages that it sent after its backup")
	}
	if l.filter.Verdicts&outcomelog.SettledVerdicts == 0 {
		return gaps, nil
	}
	oldestIndex, oldestTime, err := l.readFirstRecord(ctx, 1)
	if err != nil {
		return nil, err
	}
	genesis := l.registry.Genesis() // An added ledger has had no older rules than the network's first ones.
	if oldestIndex > 1 {
		addGap("pruned", oldestTime, "%s has pruned the outcomes that it settled up to %s")
	} else if !cmp.Or(genesis.GetLedger(ledger.ID), genesis.GetSequencer()).HasRulesV4() {
		addGap("older_rules", oldestTime, "%s logs outcomes only under rules version 4, and has none from before %s; "+
			"`hopgate messages --failed` lists the failed ones")
	}
	return gaps, nil
}
