package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// confirmationConcurrency bounds the requests with which ListFailed asks the source.
const confirmationConcurrency = 16

var (
	errEndOfLog     = errors.New("the end of the log is reached")
	errHasCandidate = errors.New("a message has failed or may fail")
)

// FailedMessage is a message that will never execute.
type FailedMessage struct {
	*Status
	// Message sends it again, at most once while its IdempotencyKey is kept. Its Timeout is 0 and its Path is
	// empty if the source has pruned the event of the send. A send before rules version 3 has no Path either.
	// It is nil unless payloads were requested, and for a failure that is not in the destination's history: no
	// ledger keeps its payload.
	Message *Message `json:"-"`
	// IsOrderUnknown is set if no ledger still records whether the message was ordered. Ordered is then false.
	IsOrderUnknown bool `json:"-"`

	id ir.MessageID
}

// failureScan collects the result of ListFailed.
type failureScan struct {
	client           *Client
	filter           MessageFilter
	includesPayloads bool
	failures         []FailedMessage
	isPruned         bool
	// recordIndex is that of the record that readLog visits. The source's event log ended at sourceEnd before the
	// destination's history was read, which may lack the failures that were settled later.
	recordIndex, sourceEnd uint64
	// eventsPrunedAt is the time of the block after the last pruned part of the source's event log before sourceEnd, or 0.
	eventsPrunedAt ir.Time
}

// ListFailed returns the matching failed messages in the order of their IDs, which is that of their sends.
// filter needs a Source and a Destination. It reads the destination's whole history and the source's event log;
// isComplete is false if a pruned part of those may have had further matches. A failure that the source's outcome
// log lacks too has no Sender or Channel, and matches any. A message that an application sent matches its Caller, or any
// Sender if the source no longer lists it. With includesPayloads it matches none: a client cannot send it again.
func (c *Client) ListFailed(
	ctx context.Context, filter MessageFilter, includesPayloads bool,
) (failures []FailedMessage, isComplete bool, err error) {
	if filter.Source == "" || filter.Destination == "" {
		return nil, false, ir.Errorf(ir.CodeInvalidArgument,
			"a list of failed messages needs a source and a destination")
	}
	if filter.OverdueOnly || filter.UnknownOnly || len(filter.Via) > 0 {
		return nil, false, ir.Errorf(ir.CodeInvalidArgument,
			"a list of failed messages takes none of the filters overdue, unknown and via")
	}
	scan := &failureScan{client: c, filter: filter, includesPayloads: includesPayloads}
	if err := c.CheckFilter(ctx, filter); err != nil {
		return nil, false, err
	}
	bounds, err := c.GetLogBounds(ctx, filter.Source, LogEvents)
	if err != nil {
		return nil, false, err
	}
	if isEmpty, err := scan.checkEmptyAtSource(ctx); isEmpty || err != nil {
		return nil, isEmpty, err
	}
	scan.sourceEnd = bounds.Next
	if err := scan.readLog(ctx, filter.Destination, LogHistory, scan.addDecisions); err != nil {
		return nil, false, err
	}
	if err := scan.confirmAtSource(ctx); err != nil {
		return nil, false, err
	}
	if err := scan.addSettledFailures(ctx); err != nil {
		return nil, false, err
	}
	if err := scan.mergeOutcomeLog(ctx); err != nil {
		return nil, false, err
	}
	slices.SortFunc(scan.failures, func(a, b FailedMessage) int {
		return cmp.Or(a.id.Compare(b.id.Stream), cmp.Compare(a.id.Sequence, b.id.Sequence))
	})
	return scan.failures, !scan.isPruned, nil
}

// checkEmptyAtSource reports whether the source knows that every matching message has executed.
func (s *failureScan) checkEmptyAtSource(ctx context.Context) (bool, error) {
	f := &s.filter
	if !s.client.Registry().GetLedgerByName(f.Source).HasRulesV4() || s.hasRestoredEnd() {
		return false, nil
	}
	gaps, err := s.client.ListMessages(ctx, s.buildCandidateQuery(f.Sender, f.Channel), func(ListedMessage) error { return errHasCandidate })
	if errors.Is(err, errHasCandidate) {
		return false, nil
	}
	return err == nil && len(gaps) == 0, err
}

// mergeOutcomeLog completes the failures without a Sender, or removes them if the source lists them for another client or
// channel. It adds those that the destination's history and the source's event log have both pruned.
func (s *failureScan) mergeOutcomeLog(ctx context.Context) error {
	current, found, hasUnknownSender := s.client.Registry(), map[string]*Status{}, false
	for _, failure := range s.failures {
		found[failure.ID] = failure.Status
		hasUnknownSender = hasUnknownSender || failure.IsOrderUnknown || failure.Sender == "" && s.filter.Sender != ""
	}
	mayLackFailures := s.isPruned && s.eventsPrunedAt > 0
	if !hasUnknownSender && !mayLackFailures || !current.GetLedgerByName(s.filter.Source).HasRulesV4() {
		return nil
	}
	isExcluded := map[string]bool{}
	_, err := s.client.ListMessages(ctx, s.buildCandidateQuery("", ""), func(listed ListedMessage) error {
		origin := Status{Sender: listed.Sender, Caller: listed.Caller, Channel: listed.Channel}
		if s.includesPayloads {
			origin.Caller = ""
		}
		isMatch, status := s.filter.matchStatus(&origin, nil), found[listed.ID]
		if status == nil && isMatch && mayLackFailures && listed.State == StateFailed && !listed.Time.After(s.eventsPrunedAt.Std()) {
			id, err := current.ParseMessageID(listed.ID)
			if err != nil {
				return err
			}
			status = &Status{ID: listed.ID, DecidedAt: listed.Time, Hops: []Hop{}}
			status.setVerdict(listed.Verdict, nil)
			s.failures = append(s.failures, FailedMessage{Status: status, IsOrderUnknown: true, id: id})
		}
		if status != nil && status.Sender == "" {
			status.Sender, status.Caller, status.Channel = listed.Sender, listed.Caller, listed.Channel
			isExcluded[listed.ID] = !isMatch
		}
		return nil
	})
	s.failures = slices.DeleteFunc(s.failures, func(failure FailedMessage) bool { return isExcluded[failure.ID] })
	return err
}

// buildCandidateQuery selects the messages of sender on channel that have failed or may fail. An empty name matches all.
func (s *failureScan) buildCandidateQuery(sender, channel string) MessageQuery {
	f := &s.filter
	return MessageQuery{
		Source: f.Source, Destination: f.Destination, Application: f.Application, Sender: sender, Channel: channel,
		MinSequence: f.MinSequence, Verdicts: []string{"failed", "pending"},
	}
}

// readLog visits the records that a log has now. A busy ledger can prune the oldest ones meanwhile.
func (s *failureScan) readLog(ctx context.Context, ledgerName string, log Log, visit func(record []byte) error) error {
	bounds, err := s.client.GetLogBounds(ctx, ledgerName, log)
	for after, end := uint64(0), bounds.Next; err == nil; bounds, err = s.client.GetLogBounds(ctx, ledgerName, log) {
		if bounds.First > after+1 {
			// A restore renumbers the log from its incarnation's offset on, which prunes nothing.
			isRenumbered := after == 0 && bounds.First%ir.IncarnationSpan <= 1
			after, s.isPruned = bounds.First-1, s.isPruned || !isRenumbered
		}
		if after+1 >= end {
			return nil
		}
		err := s.client.FollowLog(ctx, ledgerName, log, after, func(index uint64, record []byte) error {
			after, s.recordIndex, s.isPruned = index, index, s.isPruned || index != after+1
			if err := visit(record); err != nil || index+1 < end {
				return err
			}
			return errEndOfLog
		})
		if errors.Is(err, errEndOfLog) {
			return nil
		}
		if ir.GetCode(err) != ir.CodePruned {
			return err
		}
	}
	return err
}

// matchFailure returns the status of a failure that the filter selects, or nil.
func (s *failureScan) matchFailure(header *ir.Header, verdict ir.Verdict, decidedAt ir.Time) *Status {
	current, id := s.client.Registry(), header.ID
	if registry.CheckName(id.Application) != nil {
		return nil // No source saves such a message, and none accepts its ID in a request.
	}
	status := &Status{
		ID: current.FormatMessageID(id), DecidedAt: decidedAt.Std(), Hops: []Hop{},
		Sender: header.Sender, Channel: header.Channel, Ordered: header.ChannelSequence > 0,
	}
	status.setVerdict(verdict.String(), nil)
	filter := s.filter
	if header.Sender == "" && !s.includesPayloads {
		filter.Sender = ""
	}
	if current.GetLedgerName(id.Source) != s.filter.Source || id.Sequence < s.filter.MinSequence ||
		current.GetLedgerName(id.Destination) != s.filter.Destination || !filter.matchStatus(status, nil) ||
		s.filter.Application != "" && id.Application != s.filter.Application {
		return nil
	}
	return status
}

func (s *failureScan) addDecisions(record []byte) error {
	current := s.client.Registry()
	history, err := ir.DecodeHistory(current.Network(), record)
	if err != nil {
		return ir.Errorf(ir.CodeMalformed, "a history record of ledger %s: %v", s.filter.Destination, err)
	}
	for _, decision := range history.Decisions {
		if decision.Outcome.Verdict.IsExecuted() {
			continue
		}
		header, err := ir.DecodeHeader(decision.Packet.Header)
		if err != nil {
			return ir.AsError(err, ir.CodeMalformed)
		}
		status := s.matchFailure(&header, decision.Outcome.Verdict, history.Checkpoint.Time)
		if status == nil {
			continue
		}
		status.Digest = decision.Packet.Digest.String()
		failure := FailedMessage{Status: status, id: header.ID}
		if s.includesPayloads {
			failure.Message = s.rebuildMessage(&header, decision.Packet.Payload)
			failure.Message.IdempotencyKey, failure.Message.KeyCreatedAt = "resend-"+status.Digest, status.DecidedAt
		}
		s.failures = append(s.failures, failure)
	}
	return nil
}

func (s *failureScan) rebuildMessage(header *ir.Header, payload []byte) *Message {
	original := header.Policy
	policy := Policy{Protocols: original.Protocols, MinThreshold: original.MinThreshold, MaxHops: original.MaxHops}
	for _, excluded := range original.ExcludedLedgers {
		policy.ExcludedLedgers = append(policy.ExcludedLedgers, s.client.Registry().GetLedgerName(excluded))
	}
	return &Message{
		Destination: s.filter.Destination, Application: header.ID.Application, Payload: bytes.Clone(payload),
		Channel: header.Channel, Ordered: header.ChannelSequence > 0, Policy: policy,
	}
}

// confirmAtSource drops the decisions about messages that the source does not have under their IDs. Sending one
// of those again would execute a forged or a rolled-back payload.
func (s *failureScan) confirmAtSource(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(confirmationConcurrency)
	batchLength := 1
	if s.client.Registry().GetLedgerByName(s.filter.Source).HasRulesV4() { // Every replica then has GetSettlements.
		batchLength = maxReadBatchLength
	}
	for batch := range slices.Chunk(s.failures, batchLength) {
		group.Go(func() error {
			settlements, err := s.readSettlements(ctx, batch)
			for index, source := range settlements {
				// A source that has pruned the digest compared it when it settled.
				isSettledAlike := source.Digest == "" && source.Verdict == batch[index].Verdict && !source.Resolved
				if source.Digest != batch[index].Digest && !isSettledAlike {
					batch[index].Status = nil
				}
			}
			return err
		})
	}
	err := group.Wait()
	s.failures = slices.DeleteFunc(s.failures, func(failure FailedMessage) bool { return failure.Status == nil })
	return err
}

func (s *failureScan) readSettlements(ctx context.Context, failures []FailedMessage) ([]*hopgatev1.Settlement, error) {
	if len(failures) > 1 {
		queries := make([]messageQuery, len(failures))
		for index, failure := range failures {
			queries[index] = messageQuery{id: failure.id, text: failure.ID}
		}
		return s.client.readSettlements(ctx, queries)
	}
	request := &hopgatev1.GetSourceStatusRequest{Id: failures[0].ID}
	response, err := read(ctx, s.client, failures[0].id.Source, service.GetSourceStatus, request)
	if err != nil && ir.GetCode(err) != ir.CodeUnknownMessage {
		return nil, err
	}
	source := response.GetStatus()
	return []*hopgatev1.Settlement{{Digest: source.GetDigest(), Verdict: source.GetVerdict(), Resolved: source.GetResolved()}}, nil
}

// addSettledFailures adds the failures that only the source records: ID conflicts, resolutions, and decisions that
// the destination has lost or pruned. It also sets the timeouts and pinned paths of the rebuilt messages, which
// their headers lack.
func (s *failureScan) addSettledFailures(ctx context.Context) error {
	listed, unlisted := map[ir.MessageID]*Message{}, map[ir.MessageID]*settledFailure{}
	for _, failure := range s.failures {
		listed[failure.id] = failure.Message
	}
	wasPruned := s.isPruned
	overview, err := s.client.GetOverview(ctx, s.filter.Source)
	if err == nil && len(s.failures) > 0 {
		err = s.client.readRevisions(ctx, s.failures[0].id.Source) // A pinned path can have a new link.
	}
	if err != nil {
		return err
	}
	if err := s.readEvents(ctx, func(e *event.Event, at ir.Time) {
		if _, isListed := listed[e.ID]; e.Kind == event.Saved && listed[e.ID] != nil {
			listed[e.ID].Timeout = e.Message.Deadline.Sub(at).Std()
			listed[e.ID].Path = s.getPinnedPath(e)
		} else if e.Kind == event.Settled && !e.Verdict.IsExecuted() && !isListed && s.recordIndex < s.sourceEnd &&
			s.client.Registry().GetLedgerName(e.ID.Destination) == s.filter.Destination {
			unlisted[e.ID] = &settledFailure{verdict: e.Verdict, settledAt: at}
		}
	}); err != nil {
		return err
	}
	// Without a conflict or a restore, the destination's history has every failure, so pruned events hide none.
	if !s.hasRestoredEnd() && overview.GetTotals().GetIdConflicts() == 0 {
		s.isPruned = wasPruned
	}
	if len(unlisted) == 0 {
		return nil
	}
	defer func(wasPruned bool) { s.isPruned = wasPruned }(s.isPruned)
	err = s.readEvents(ctx, func(e *event.Event, _ ir.Time) {
		if failure := unlisted[e.ID]; failure != nil && e.Kind == event.Saved {
			failure.header = &ir.Header{
				ID: e.ID, Sender: e.Message.Sender, Channel: e.Message.Channel,
				ChannelSequence: e.Message.ChannelSequence,
			}
		}
	})
	for id, failure := range unlisted {
		// A message whose send is pruned may be of the sender and the channel that the filter selects.
		header := cmp.Or(failure.header, &ir.Header{ID: id, Sender: s.filter.Sender, Channel: s.filter.Channel})
		if status := s.matchFailure(header, failure.verdict, failure.settledAt); status != nil {
			if failure.header == nil {
				status.Sender, status.Channel = "", ""
			}
			s.failures = append(s.failures, FailedMessage{Status: status, IsOrderUnknown: failure.header == nil, id: id})
		}
	}
	return err
}

// getPinnedPath returns the names of the ledgers that the sender of saved chose, or nil.
func (s *failureScan) getPinnedPath(saved *event.Event) []string {
	if !saved.IsPinned {
		return nil
	}
	names := []string{s.filter.Source}
	for _, link := range saved.Attempt.Path.Links() {
		if profile := s.client.Registry().GetProfile(link); profile != nil {
			names = append(names, profile.To.Name)
		}
	}
	return names
}

// settledFailure is a failure in the source's event log. header is nil if the event of the send is pruned.
type settledFailure struct {
	verdict   ir.Verdict
	settledAt ir.Time
	header    *ir.Header
}

func (s *failureScan) hasRestoredEnd() bool {
	current := s.client.Registry()
	return current.GetLedgerByName(s.filter.Source).Incarnation > 0 ||
		current.GetLedgerByName(s.filter.Destination).Incarnation > 0
}

func (s *failureScan) readEvents(ctx context.Context, visit func(e *event.Event, blockTime ir.Time)) error {
	lastIndex := uint64(0)
	return s.readLog(ctx, s.filter.Source, LogEvents, func(record []byte) error {
		var block event.Block
		if err := block.Decode(record); err != nil {
			return ir.Errorf(ir.CodeMalformed, "an event record of ledger %s: %v", s.filter.Source, err)
		}
		if s.recordIndex != lastIndex+1 && s.recordIndex < s.sourceEnd {
			s.eventsPrunedAt = block.Time
		}
		lastIndex = s.recordIndex
		for index := range block.Events {
			visit(&block.Events[index], block.Time)
		}
		return nil
	})
}
