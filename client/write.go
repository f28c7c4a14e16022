package client

import (
	"bytes"
	"context"
	"io"
	"reflect"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// maxKeyClockSkew is how far the clock of the machine that created an idempotency key may be ahead.
const maxKeyClockSkew = time.Minute

// blockedSendInterval is how often a waiting send checks whether another producer can save it sooner.
const blockedSendInterval = time.Second

// Send saves message on the ledger called source and returns its ID once that is final. It needs
// no other ledger. Concurrent calls share transactions.
func (c *Client) Send(ctx context.Context, source string, message Message) (ir.MessageID, error) {
	ledger, err := c.resolveLedger(ctx, source)
	if err != nil {
		return ir.MessageID{}, c.reportUnbuiltWrite(message.IdempotencyKey, err)
	}
	send, err := c.buildSend(ctx, ledger, &message)
	if err != nil {
		return ir.MessageID{}, c.reportUnbuiltWrite(message.IdempotencyKey, err)
	}
	return getSentID(c.executeWithKey(ctx, ledger, send, message.IdempotencyKey, message.KeyCreatedAt))
}

// Call describes a call of an application.
type Call struct {
	Application string
	Input       []byte
	// IdempotencyKey and KeyCreatedAt are as in Message.
	IdempotencyKey string
	KeyCreatedAt   time.Time
}

// CallResult is what a successful call did.
type CallResult struct {
	Output []byte
	// Sent lists the messages that the application sent.
	Sent []ir.MessageID
}

// Call runs an application's OnCall handler on the ledger called ledgerName and returns once that is final.
func (c *Client) Call(ctx context.Context, ledgerName string, call Call) (CallResult, error) {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return CallResult{}, c.reportUnbuiltWrite(call.IdempotencyKey, err)
	}
	if err := checkText("application", call.Application); err != nil {
		return CallResult{}, err
	}
	if len(call.Input) > ir.MaxPayloadSize {
		return CallResult{}, ir.Errorf(ir.CodeTooLarge, "input has %d bytes, the limit is %d", len(call.Input), ir.MaxPayloadSize)
	}
	value := &ir.Call{Application: call.Application, Input: bytes.Clone(call.Input)}
	result, err := c.executeWithKey(ctx, ledger, value, call.IdempotencyKey, call.KeyCreatedAt)
	return CallResult{Output: result.Output, Sent: result.Sent}, err
}

// Cancel asks the source for cancel attempts. The message may still execute: the destination decides.
func (c *Client) Cancel(ctx context.Context, id ir.MessageID) error {
	if _, err := c.resolveMessageID(ctx, id); err != nil {
		return err
	}
	_, err := c.execute(ctx, id.Source, &ir.Cancel{ID: id})
	return err
}

// Retry asks the source for one more attempt now, over path if it is not empty.
func (c *Client) Retry(ctx context.Context, id ir.MessageID, path []string) error {
	if _, err := c.resolveMessageID(ctx, id); err != nil {
		return err
	}
	via, err := resolve(ctx, c, func(current *registry.Registry) ([]ir.LedgerID, error) { return ResolvePath(current, path) }, id.Source)
	if err == nil {
		_, err = c.execute(ctx, id.Source, &ir.Retry{ID: id, Via: via})
	}
	return err
}

// CommitArchive reports that an archive holds the ledger's history up to the record at index.
func (c *Client) CommitArchive(ctx context.Context, ledgerName string, index uint64) error {
	return c.MoveArchiveCursor(ctx, ledgerName, ir.Archive{Index: index})
}

// MoveArchiveCursor is CommitArchive for an archive with an ID, which keeps other archives from moving the cursor.
func (c *Client) MoveArchiveCursor(ctx context.Context, ledgerName string, archive ir.Archive) error {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err == nil {
		_, err = c.execute(ctx, ledger, &archive)
	}
	return err
}

// DetachArchive removes the ledger's archive cursor. The ledger then prunes history that is not archived.
func (c *Client) DetachArchive(ctx context.Context, ledgerName string) error {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err == nil {
		_, err = c.execute(ctx, ledger, &ir.DetachArchive{})
	}
	return err
}

// execute runs one operation and waits for its result.
func (c *Client) execute(ctx context.Context, ledger ir.LedgerID, value ir.Operation) (ir.OperationResult, error) {
	return c.executeWithKey(ctx, ledger, value, "", time.Time{})
}

// executeWithKey is like execute. With an idempotencyKey the operation is sequence 1 of
// the producer that the key names; otherwise it goes through the ledger's shared producer.
func (c *Client) executeWithKey(
	ctx context.Context, ledger ir.LedgerID, value ir.Operation, idempotencyKey string, keyCreatedAt time.Time,
) (ir.OperationResult, error) {
	if pendingGroup := c.pendingSends.addSend(ledger, value); pendingGroup != nil {
		defer pendingGroup.Done() // An unknown fate has a recovery by then.
	}
	if idempotencyKey != "" || !keyCreatedAt.IsZero() {
		origin, err := c.findKeyOrigin(ledger, idempotencyKey, keyCreatedAt)
		if err != nil {
			return ir.OperationResult{}, err
		}
		write := c.newKeyedWrite(ledger, idempotencyKey)
		options := ProducerOptions{
			StallTimeout: c.config.RequestTimeout, keyProducer: write.producer, key: origin, keyCreatedAt: origin.createdAt,
		}
		result, err := c.executeKeyedWrite(ctx, write, value, options)
		if key, isOrdered := getChannelKey(ledger, value); isOrdered && (err == nil || result.Err != nil) {
			c.channels.updateChannel(key, func(entry *channelEntry) { entry.RecordKeyedAnswer(write.producer) })
		}
		return result, c.recordKeyedResult(write, origin, value, result, err)
	}
	if _, err := c.awaitAdmission(ctx, ledger, value, ir.ProducerID{}); err != nil {
		return ir.OperationResult{}, err
	}
	return c.getSharedProducer(ledger, value).awaitResult(ctx, value)
}

// sharedProducerKey separates the types of operations, so that a refused send holds back no cancel or commit.
type sharedProducerKey struct {
	ledger        ir.LedgerID
	operationType reflect.Type
	// application is set for the calls of a known application, so that one that waits for a link holds back no other
	// application's. A worker's lease depends on those of the inbox.
	application string
	// destination is set while a refusal holds all sends of the common producer, so that a congested path holds back no other.
	destination ir.LedgerID
}

func isKnownApplication(current *registry.Registry, name string) bool {
	return name == inbox.Name || current.GetApplication(name) != nil
}

func (c *Client) getSharedProducer(ledger ir.LedgerID, value ir.Operation) *Producer {
	key := sharedProducerKey{ledger: ledger, operationType: reflect.TypeOf(value)}
	if call, isCall := value.(*ir.Call); isCall && isKnownApplication(c.Registry(), call.Application) {
		key.application = call.Application
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if send, isSend := value.(*ir.Send); isSend && c.producers[key] != nil && time.Now().UnixNano() < c.producers[key].heldUntil.Load() {
		key.destination = send.Destination
	}
	if c.producers[key] == nil {
		c.producers[key] = c.startProducer(ledger, newProducerID(), ProducerOptions{StallTimeout: c.config.RequestTimeout})
	}
	return c.producers[key]
}

// awaitResult enqueues value and waits for its result or the end of ctx.
func (p *Producer) awaitResult(ctx context.Context, value ir.Operation) (ir.OperationResult, error) {
	var result ir.OperationResult
	var resultErr error
	finished := make(chan struct{})
	pending := &operation{value: value, size: getSizeBound(value), done: func(final ir.OperationResult, err error) {
		result, resultErr = final, err
		close(finished)
	}}
	if err := p.enqueue(ctx, pending); err != nil {
		return ir.OperationResult{}, err
	}
	ticker := time.NewTicker(blockedSendInterval)
	defer ticker.Stop()
	for {
		select {
		case <-finished:
			return result, resultErr
		case <-ticker.C:
			if other := p.findBypass(value); other != nil && p.withdraw(pending) {
				return other.awaitResult(ctx, value)
			}
		case <-ctx.Done():
			if p.withdraw(pending) {
				return ir.OperationResult{}, ctx.Err()
			}
			if key, isOrdered := getChannelKey(p.ledger, value); isOrdered {
				endRecovery := p.client.channels.beginRecovery(key)
				go func() {
					<-finished // A producer that abandons the message begins its own recovery before this.
					p.recoverMessage(key, pending, resultErr)
					endRecovery()
				}()
			}
			return ir.OperationResult{}, newUnknownFateError(ctx.Err())
		}
	}
}

// findBypass returns another producer for value, if that is a send which p holds behind a send to another destination that
// waits for a link's rate limit. Only a shared producer has both.
func (p *Producer) findBypass(value ir.Operation) *Producer {
	send, isSend := value.(*ir.Send)
	if !isSend || !p.isRateLimitedElsewhere(send.Destination) {
		return nil
	}
	if other := p.client.getSharedProducer(p.ledger, value); other != p {
		return other
	}
	return nil
}

func (p *Producer) isRateLimitedElsewhere(destination ir.LedgerID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.ContainsFunc(p.window.paces.paces, func(active *pace) bool { return active.refusal.Code == ir.CodeRateLimited }) {
		return false
	}
	isOther := func(ahead *operation) bool { return getDestination(ahead.value) != destination }
	if len(p.window.transactions) > 0 {
		return isOther(p.window.transactions[0].operations[0])
	}
	return slices.ContainsFunc(slices.Collect(p.queue.iterateHeads()), isOther)
}

// SubmitTransaction submits an encoded transaction of any kind to the ledger's leader and returns
// the final response. A refusal of the whole transaction is the error. After a failover the
// transaction is submitted again, so it must be safe to repeat.
func (c *Client) SubmitTransaction(ctx context.Context, ledgerName string, encoded []byte) (ir.Response, error) {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return ir.Response{}, err
	}
	if len(encoded) > ir.MaxTransactionSize {
		return ir.Response{}, ir.Errorf(ir.CodeTooLarge, "transaction has %d bytes, the limit is %d", len(encoded), ir.MaxTransactionSize)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := c.config.RequestTimeout + c.Registry().GetLedger(ledger).FinalityDelay.Std()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	policy := failover{client: c}
	replicas := c.awaitReplicas(ctx, ledger)
	mayBeFinal := false
	var last *replicaError
	for index := replicas.selectFrom(int(replicas.leader.Load())); ; replicas = c.getReplicas(ledger) {
		results, failure, unrefused := submitOnce(policy.connect(ctx, replicas, index), encoded)
		if failure == nil {
			replicas.leader.Store(int32(index))
			return ir.Response{Results: results}, nil
		}
		mayBeFinal, err = mayBeFinal || unrefused, failure.cause
		if failure.isRetryable() {
			if last == nil || ctx.Err() == nil && !failure.hidesCause(last) { // A try that ctx has ended says nothing about the ledger.
				last = failure
			}
			if failure.isRateLimitWait() {
				timer.Reset(failure.cause.RetryAfter.Std() + timeout)
			}
			index = policy.selectNext(ctx, replicas, index, failure)
			if ctx.Err() == nil && c.lifetime.Err() == nil {
				continue
			}
			err = newUnreachableError(replicas, last)
		}
		if mayBeFinal {
			err = newUnknownFateError(err)
		}
		return ir.Response{}, err
	}
}

// submitOnce submits encoded over current, which it closes. unrefused is set if the ledger may apply it.
func submitOnce(current *connection, encoded []byte) (results []ir.OperationResult, failure *replicaError, unrefused bool) {
	stream := current.replica.service.SubmitStream(current.ctx)
	defer stream.CloseResponse() //nolint:errcheck // The stream is cancelled by then.
	defer stream.CloseRequest()  //nolint:errcheck // The stream is cancelled by then.
	_ = stream.Send(nil)         // This sends the headers. Receive reports the cause of a failure.
	for {
		response, err := stream.Receive()
		if err == nil && !unrefused {
			err = current.failover.client.checkConfirmation(current.replica)
		}
		if err != nil {
			failure = current.close(err)
			return nil, failure, unrefused && !failure.isOverloadRefusal()
		}
		if response.Tag != 0 {
			_ = current.close(io.EOF)
			results, failure = decodeResponse(response)
			return results, failure, failure == nil || failure.mayBecomeFinal()
		}
		_ = current.handle(func() error { return nil })
		if !unrefused {
			unrefused = true
			_ = stream.Send(&hopgatev1.SubmitStreamRequest{Tag: 1, Transaction: encoded}) // Receive reports the cause of a failure.
		}
	}
}
