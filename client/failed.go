package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// FailedMessage is a message that its destination decided not to execute.
type FailedMessage struct {
	*Status
	// Message sends it again. It has neither the original's timeout nor its pinned path.
	Message Message `json:"-"`

	id ir.MessageID
}

var errEndOfLog = errors.New("the end of the log is reached")

// ListFailed returns the matching failed messages in the order of their IDs, which is that of their sends.
// filter needs a Source and a Destination. It reads the destination's whole history; isComplete is false if a
// part of that is pruned, which may have had further matches.
func (c *Client) ListFailed(
	ctx context.Context, filter MessageFilter, includesPayloads bool,
) (failures []FailedMessage, isComplete bool, err error) {
	isComplete, err = c.scanFailures(ctx, filter, func(failure FailedMessage) {
		if !includesPayloads {
			failure.Message.Payload = nil
		}
		failure.Message.Payload = bytes.Clone(failure.Message.Payload) // It would keep its whole record in memory.
		failures = append(failures, failure)
	})
	if err != nil {
		return nil, false, err
	}
	slices.SortFunc(failures, func(a, b FailedMessage) int {
		return cmp.Or(a.id.Compare(b.id.Stream), cmp.Compare(a.id.Sequence, b.id.Sequence))
	})
	return failures, isComplete, nil
}

func (c *Client) scanFailures(ctx context.Context, filter MessageFilter, visit func(FailedMessage)) (bool, error) {
	if filter.Source == "" || filter.Destination == "" {
		return false, ir.Errorf(ir.CodeInvalidArgument, "a list of failed messages needs a source and a destination")
	}
	if err := c.checkFilter(ctx, filter); err != nil {
		return false, err
	}
	bounds, err := c.GetLogBounds(ctx, filter.Destination, LogHistory)
	isComplete, after := true, uint64(0)
	// A busy destination can prune the oldest records while they are read.
	for end := bounds.Next; err == nil; bounds, err = c.GetLogBounds(ctx, filter.Destination, LogHistory) {
		if bounds.First > after+1 {
			after, isComplete = bounds.First-1, false
		}
		if after+1 >= end {
			return isComplete, nil
		}
		err := c.FollowLog(ctx, filter.Destination, LogHistory, after, func(index uint64, record []byte) error {
			after, isComplete = index, isComplete && index == after+1
			if err := visitFailures(c.Registry(), &filter, index, record, visit); err != nil || index+1 < end {
				return err
			}
			return errEndOfLog
		})
		if errors.Is(err, errEndOfLog) {
			return isComplete, nil
		}
		if ir.GetCode(err) != ir.CodePruned {
			return isComplete, err
		}
	}
	return false, err
}

func visitFailures(
	current *registry.Registry, filter *MessageFilter, index uint64, record []byte, visit func(FailedMessage),
) error {
	history, err := ir.DecodeHistory(current.Network(), record)
	if err != nil {
		return ir.Errorf(ir.CodeMalformed, "history record %d of ledger %s: %v", index, filter.Destination, err)
	}
	for _, decision := range history.Decisions {
		verdict, packet := decision.Outcome.Verdict, decision.Packet
		if verdict == ir.VerdictExecuted || verdict == ir.VerdictApplicationError {
			continue
		}
		header, err := ir.DecodeHeader(packet.Header)
		if err != nil {
			return ir.AsError(err, ir.CodeMalformed)
		}
		status := &Status{
			ID: current.FormatMessageID(header.ID), DecidedAt: history.Checkpoint.Time.Std(), Hops: []Hop{},
			Sender: header.Sender, Channel: header.Channel, Ordered: header.ChannelSequence > 0, Deadline: header.Deadline.Std(),
		}
		status.setVerdict(verdict.String(), nil)
		if current.GetLedgerName(header.ID.Source) != filter.Source || !filter.matchStatus(status) ||
			header.ID.Sequence < filter.MinSequence || filter.Application != "" && header.ID.Application != filter.Application {
			continue
		}
		policy := Policy{Protocols: header.Policy.Protocols, MinThreshold: header.Policy.MinThreshold, MaxHops: header.Policy.MaxHops}
		for _, excluded := range header.Policy.ExcludedLedgers {
			policy.ExcludedLedgers = append(policy.ExcludedLedgers, current.GetLedgerName(excluded))
		}
		visit(FailedMessage{id: header.ID, Status: status, Message: Message{
			Destination: filter.Destination, Application: header.ID.Application, Payload: packet.Payload,
			Channel: header.Channel, Ordered: status.Ordered, Policy: policy,
		}})
	}
	return nil
}
