package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// Log names one of a ledger's logs. Records have dense indices from 1 on.
type Log = hopgatev1.Log

// Logs.
const (
	// LogEvents has encoded event.Block records.
	LogEvents = hopgatev1.Log_LOG_EVENTS
	// LogHistory has encoded ir.History records.
	LogHistory = hopgatev1.Log_LOG_HISTORY
)

// streamMethod is a method expression such as service.FollowLog.
type streamMethod[Request, Response any] func(service, context.Context, *connect.Request[Request]) (*connect.ServerStreamForClient[Response], error)

// follow passes a server stream's messages to visit until ctx ends, visit fails, the ledger refuses the request, or
// a certificate fails the handshakes with most replicas.
// After a failure, or if its replica is slow, it opens the stream on another replica with a new request.
func follow[Request, Response any](ctx context.Context, c *Client, ledger ir.LedgerID, method streamMethod[Request, Response], newRequest func() *Request, visit func(*Response) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	policy := failover{client: c}
	replicas := c.awaitReplicas(ctx, ledger)
	// untrusted has the replicas whose handshakes have failed on a certificate since the last message.
	untrusted := map[string]bool{}
	for index := c.selectReader(replicas); ; replicas = c.awaitReplicas(ctx, ledger) {
		current := policy.connect(ctx, replicas, index)
		current.servesOnFollower = true
		lastReplacement := current.replica.monitor.replacement.Load()
		// A large message on a slow link takes longer than any timeout, so each part of it counts.
		streamContext := context.WithValue(current.ctx, readObserverKey{}, func() {
			current.watchdog.Reset(policy.getTimeout())
			c.startPoll(ledger)
			c.startLatencyCheck(replicas, index)
		})
		stream, err := method(current.replica.service, streamContext, connect.NewRequest(newRequest()))
		var visitErr error
		if err == nil {
			for visitErr == nil && stream.Receive() {
				if err = c.checkConfirmation(current.replica); err != nil {
					break
				}
				visitErr = current.handle(func() error { return visit(stream.Msg()) })
				// Only between messages, so that a stream on a slow link makes progress.
				if replacement := current.replica.monitor.replacement.Load(); replacement != lastReplacement {
					err = &replicaError{cause: ir.Errorf(ir.CodeUnavailable, "replica %s is slow", current.replica.name), leader: *replacement}
					break
				}
			}
			err = cmp.Or(err, stream.Err(), io.ErrUnexpectedEOF)
		}
		failure := current.close(err)
		if stream != nil {
			stream.Close()
		}
		if err := cmp.Or(visitErr, ctx.Err()); err != nil {
			return err
		}
		if !failure.isRetryable() {
			return failure.cause
		}
		if refusal, ok := errors.AsType[*certificateError](err); ok {
			if untrusted[current.replica.name] = true; len(untrusted) > len(replicas.endpoints)/2 {
				return ir.AsError(refusal.error, ir.CodeUnauthorized)
			}
		} else if !current.firstMessageAt.IsZero() {
			clear(untrusted)
		}
		index = policy.selectNext(ctx, replicas, index, failure)
	}
}

// FollowLog calls visit once for each record with an index above after, in order, as it becomes
// final. It resumes across failovers and outages until ctx ends or visit fails. With after 0 it
// starts at the oldest retained record; otherwise it fails with ir.CodePruned if a record is gone.
// visit may keep the record.
func (c *Client) FollowLog(ctx context.Context, ledgerName string, log Log, after uint64, visit func(index uint64, record []byte) error) error {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return err
	}
	newRequest := func() *hopgatev1.FollowLogRequest { return &hopgatev1.FollowLogRequest{Log: log, After: after} }
	return follow(ctx, c, ledger, service.FollowLog, newRequest, func(response *hopgatev1.FollowLogResponse) error {
		c.observeRevision(ledger, response.Revision)
		if len(response.Records) > 0 && after > 0 && response.First > after+1 {
			return ir.Errorf(ir.CodePruned, "ledger %s has pruned the records %d to %d of %v; resume after %d or raise the log's limit",
				ledgerName, after+1, response.First-1, log, response.First-1)
		}
		for offset, record := range response.Records {
			after = response.First + uint64(offset)
			if err := visit(after, record); err != nil {
				return err
			}
		}
		return nil
	})
}

// FollowEvents is FollowLog for the event log. The block is valid only during the call of visit.
func (c *Client) FollowEvents(ctx context.Context, ledgerName string, after uint64, visit func(*event.Block) error) error {
	block := &event.Block{}
	return c.FollowLog(ctx, ledgerName, LogEvents, after, func(index uint64, record []byte) error {
		if err := DecodeEventRecord(block, ledgerName, index, record); err != nil {
			return err
		}
		return visit(block)
	})
}

// DecodeEventRecord decodes a record of LogEvents into block, whose memory it reuses. It fails with
// ir.CodeMalformed. It is for callers of FollowLog that decode on another goroutine.
func DecodeEventRecord(block *event.Block, ledgerName string, index uint64, record []byte) error {
	if err := block.Decode(record); err != nil {
		return ir.Errorf(ir.CodeMalformed, "event record %d of ledger %s: %v", index, ledgerName, err)
	}
	block.Index = index // A restore renumbers the records without rewriting them.
	return nil
}

// FollowQuery calls visit with the answer of an application's query, and again whenever it
// changes, until ctx ends or visit fails. Answers that last only briefly may be skipped.
func (c *Client) FollowQuery(ctx context.Context, ledgerName, application string, request []byte, visit func(response []byte) error) error {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return err
	}
	var last []byte
	newRequest := func() *hopgatev1.FollowQueryRequest {
		return &hopgatev1.FollowQueryRequest{Application: application, Request: request}
	}
	return follow(ctx, c, ledger, service.FollowQuery, newRequest, func(response *hopgatev1.FollowQueryResponse) error {
		if response.Response == nil || last != nil && bytes.Equal(last, response.Response) {
			return nil
		}
		last = response.Response
		return visit(last)
	})
}
