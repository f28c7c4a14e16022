package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/client/internal/ordering"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// maxStallTimeout is below ir.DefaultValidity, so a transaction is never signed twice.
const maxStallTimeout = 30 * time.Minute

// maxWaitingResults bounds the results whose callbacks wait for that of an earlier message to another destination.
const maxWaitingResults = 1 << 19

// ProducerOptions configure a Producer. The zero value is valid.
type ProducerOptions struct {
	// BatchInterval is the shortest time between transactions that are not full. By default a busy producer sends
	// one just before each of the ledger's blocks, and any other producer at most one per 20 ms.
	BatchInterval time.Duration
	// BufferBytes bounds the messages that are not in a transaction yet. The default is 16 MiB. Those that wait
	// for a congested destination take no space from the messages to other destinations.
	BufferBytes int
	// RefuseWhenFull makes Send fail with ir.CodeOverloaded, instead of blocking, while the buffer is full.
	RefuseWhenFull bool
	// RefuseWhenOverloaded makes Send fail at once with the ledger's ir.CodeOverloaded or
	// ir.CodeRateLimited while the ledger refuses this producer's transactions to that destination. It bounds
	// the backlog of an open-loop sender. It is off because buffering hides a short overload (journal/decisions/overload.md).
	RefuseWhenOverloaded bool
	// ContinueAfterRefusal lets an ordered channel continue past a message that failed without an
	// effect. It suits a sender whose messages supersede each other. It is off because the gap cannot be
	// repaired (journal/bugs/sdk/link-rate-limit-skips-ordered-messages.md).
	ContinueAfterRefusal bool
	// StallTimeout, plus the ledger's finality delay, is how long the producer tries a ledger that
	// answers no transaction. It then fails all that it holds, and goes on with later messages. Those of
	// an ordered channel wait until the ledger has saved or excluded its messages with an unknown fate.
	// One that has failed without an effect stops its channel, as described at Send.
	// The default is 2 minutes, and the maximum 30 minutes.
	StallTimeout time.Duration

	// keyCreatedAt is as in ir.ClientTransaction.
	keyCreatedAt ir.Time
	key          keyOrigin
	// keyProducer is the ID that the idempotency key names, or zero.
	keyProducer ir.ProducerID
	// keepsChannelOrder is set if senders do not wait for each result; see channel_order.go.
	keepsChannelOrder bool
}

// operation is an accepted write. done is called exactly once, unless it is withdrawn.
type operation struct {
	value ir.Operation
	size  int
	done  func(ir.OperationResult, error)
	// channel and message are set for an ordered message of a producer with keepsChannelOrder.
	channel *channelEntry
	message ordering.Message
	// queueIndex orders the operations of a sendQueue by age.
	queueIndex uint64
	// transaction is the last one that the operation has entered, or nil.
	transaction *transaction
	// pendingGroup is the result of pendingSends.addSend in Producer.Send, or nil.
	pendingGroup *sync.WaitGroup
	// acceptedAt is set with RefuseWhenOverloaded.
	acceptedAt time.Time
	// result and err are the arguments of done once isFinal is set.
	result  ir.OperationResult
	err     error
	isFinal bool
}

// Producer saves messages on one ledger, once each and in the order of the calls of Send, except that messages to other
// destinations pass those that a limit delays. It batches them into transactions and keeps many transactions in flight.
// It is safe for concurrent use.
type Producer struct {
	client  *Client
	ledger  ir.LedgerID
	options ProducerOptions
	// isResubmission is set if the producer only repeats transactions that another one has abandoned.
	isResubmission bool
	// lifetime ends when the producer stops trying; stopped is closed after the last callback.
	lifetime context.Context
	cancel   context.CancelFunc
	stopped  chan struct{}
	// wake tells the transmitting goroutine that its state changed.
	wake chan struct{}
	// heldUntil is set by recordHold, in Unix nanoseconds, for readers without the mutex.
	heldUntil      atomic.Int64
	formerSessions formerSessions
	// callbackMutex is held during callbacks, which any session may call. It is locked before mutex.
	callbackMutex sync.Mutex

	mutex  sync.Mutex
	queue  sendQueue
	window window
	// lastTag numbers the transmissions of all sessions.
	lastTag uint64
	// processedTag is the last of them that a leader is known to have admitted or refused.
	processedTag uint64
	// blockedAt is the last time at which the stream had blocked the transmitter for minBlockedDuration.
	blockedAt time.Time
	// busySince is when the transmitter last had to wait for anything but its stream, or zero while it does.
	busySince time.Time
	// ledgerScope is from the last heartbeat. It is set from rules version 4 on.
	ledgerScope scope
	// hasRulesV5 is from the last heartbeat too.
	hasRulesV5 bool
	// sender identifies the producer to its ordered channels.
	sender ordering.Producer
	// unreported has the accepted operations whose callbacks are not due yet. It needs keepsChannelOrder.
	unreported []*operation
	// waitingResultCount of them are final.
	waitingResultCount int
	throttle           throttle
	// hasSavedOrdered is set once a message with a channel is saved.
	hasSavedOrdered bool
	// acceptedCount minus finishedCount operations are queued or in flight.
	acceptedCount, finishedCount uint64
	closed                       bool
	// progressAt is the time of the last answer, of the first operation after an idle period, or of the end of a wait for a rate limit.
	progressAt time.Time
	// changed is closed when the queue shrinks or operations finish. It is nil while nobody waits.
	changed chan struct{}
}

// NewProducer returns a producer for the ledger called ledgerName with the default options.
func (c *Client) NewProducer(ledgerName string) (*Producer, error) {
	return c.NewProducerWithOptions(ledgerName, ProducerOptions{})
}

// NewProducerWithOptions returns a producer for the ledger called ledgerName. It connects on first use.
func (c *Client) NewProducerWithOptions(ledgerName string, options ProducerOptions) (*Producer, error) {
	ledger, err := c.resolveLedger(c.lifetime, ledgerName)
	if err != nil {
		return nil, err
	}
	options.keepsChannelOrder = true
	id := newProducerID()
	// With either option, waiting for a link's share would make Send fail.
	if !options.RefuseWhenFull && !options.RefuseWhenOverloaded {
		id = id.MarkResending()
	}
	return c.startProducer(ledger, id, options), nil
}

func newProducerID() (id ir.ProducerID) {
	rand.Read(id[:])
	return id
}

func (c *Client) startProducer(ledger ir.LedgerID, id ir.ProducerID, options ProducerOptions) *Producer {
	p := c.newProducer(ledger, id, options)
	go p.run()
	return p
}

func (c *Client) newProducer(ledger ir.LedgerID, id ir.ProducerID, options ProducerOptions) *Producer {
	options.BufferBytes = cmp.Or(options.BufferBytes, 16<<20)
	options.StallTimeout = min(cmp.Or(options.StallTimeout, 2*time.Minute), maxStallTimeout) + c.Registry().GetLedger(ledger).FinalityDelay.Std()
	p := &Producer{
		client:  c,
		ledger:  ledger,
		options: options,
		stopped: make(chan struct{}),
		wake:    make(chan struct{}, 1),
		window:  window{producer: id},
		sender:  ordering.Producer{ContinuesAfterRefusal: options.ContinueAfterRefusal},
	}
	p.lifetime, p.cancel = context.WithCancel(c.lifetime)
	return p
}

// Send accepts message and returns. Unless it returns an error, done is called exactly once: with
// the ID when the message is saved, or with an error, which matches ErrUnknownFate if the message
// may have been saved. The calls of done are in the order of the calls of Send, one at a time;
// they must not wait for this producer. ctx bounds only the wait for buffer space.
//
// A rate limit delays an ordered message. If one fails without an effect, for example with ir.CodeBacklogFull,
// ir.CodePaused or ir.CodeNoPath, the later messages of its channel fail with the same code until the caller calls
// Flush. Below rules version 4, those in flight behind a permanent refusal can still be saved.
//
// A message with an IdempotencyKey fails with ErrProducerKeysUnsupported below rules version 4.
func (p *Producer) Send(ctx context.Context, message Message, done func(ir.MessageID, error)) error {
	send, err := p.client.buildSend(ctx, p.ledger, &message)
	if err != nil {
		return p.client.reportUnbuiltWrite(message.IdempotencyKey, err)
	}
	if message.IdempotencyKey != "" {
		return p.enqueueKeyedSend(ctx, send, &message, done)
	}
	return p.enqueueSend(ctx, send, func(result ir.OperationResult, err error) { done(getSentID(result, err)) })
}

func (p *Producer) enqueueSend(ctx context.Context, send *ir.Send, done func(ir.OperationResult, error)) error {
	accepted := &operation{
		value: send, size: getSizeBound(send), done: done, pendingGroup: p.client.pendingSends.addSend(p.ledger, send),
	}
	err := p.enqueue(ctx, accepted)
	if err != nil && accepted.pendingGroup != nil {
		accepted.pendingGroup.Done()
	}
	return err
}

func (c *Client) buildSend(ctx context.Context, source ir.LedgerID, message *Message) (*ir.Send, error) {
	return resolve(ctx, c, func(current *registry.Registry) (*ir.Send, error) { return message.buildOperation(current, source) }, source)
}

func getSentID(result ir.OperationResult, err error) (ir.MessageID, error) {
	if err != nil {
		return ir.MessageID{}, err
	}
	if len(result.Sent) != 1 {
		return ir.MessageID{}, newUnknownFateError(ir.Errorf(ir.CodeInternal, "the result of a send has %d IDs, expected 1", len(result.Sent)))
	}
	return result.Sent[0], nil
}

func (p *Producer) enqueue(ctx context.Context, accepted *operation) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.acceptedCount == p.finishedCount {
		p.window.overload = nil // No answer would end it.
	}
	if p.options.RefuseWhenOverloaded && !p.closed {
		if refusal := p.checkOverload(getDestination(accepted.value)); refusal != nil {
			unsent := *refusal
			unsent.Detail = "the message was not sent: " + refusal.Detail
			return &unsent
		}
		accepted.acceptedAt = time.Now()
	}
	for !p.closed && (!p.hasBufferSpace(accepted) || p.waitingResultCount >= maxWaitingResults) {
		if p.options.RefuseWhenFull && p.waitingResultCount >= maxWaitingResults {
			return ir.Errorf(ir.CodeOverloaded, "the producer holds %d results behind a delayed message, and the message was not sent; "+
				"send more slowly to the congested destination", p.waitingResultCount)
		} else if p.options.RefuseWhenFull {
			return ir.Errorf(ir.CodeOverloaded, "the producer's buffer of %d bytes is full, and the message was not sent; send more slowly or raise BufferBytes",
				p.options.BufferBytes)
		}
		if err := p.waitForChange(ctx); err != nil {
			return err
		}
	}
	if p.closed {
		return errClosed
	}
	if p.options.keepsChannelOrder {
		if err := p.acceptInOrder(accepted); err != nil {
			return err
		}
	}
	if p.acceptedCount == p.finishedCount {
		p.progressAt = time.Now()
	}
	isFirst := p.queue.pushOperation(accepted)
	p.acceptedCount++
	hasLimits := len(p.window.paces.paces) > 0 || p.throttle.rate > 0
	if p.queue.count == 1 || isFirst && hasLimits || p.isFullBatch(p.queue.count, p.queue.bytes) {
		p.wakeTransmitter()
	}
	return nil
}

// withdraw removes an operation that is not in a transaction yet, and reports whether it did.
func (p *Producer) withdraw(withdrawn *operation) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := p.queue.count
	if p.queue.removeOperations(func(queued *operation) bool { return queued == withdrawn }); p.queue.count == count {
		return false
	}
	p.finishedCount++
	p.signalChange()
	return true
}

// Flush waits until the callbacks of all messages accepted so far have returned. The ordered channels
// that their failures have stopped then accept messages again. A channel with a gap needs Client.ResumeChannel.
func (p *Producer) Flush(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := p.acceptedCount
	for p.finishedCount < target {
		if err := p.waitForChange(ctx); err != nil {
			return err
		}
	}
	p.resumeChannels(target)
	return nil
}

// Close refuses further messages and flushes. If ctx ends first, the unanswered messages fail.
// Every callback has returned when Close does.
func (p *Producer) Close(ctx context.Context) error {
	p.refuseOperations()
	err := p.Flush(ctx)
	p.cancel()
	<-p.stopped
	return err
}

func (p *Producer) refuseOperations() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	p.signalChange()
}

// waitForChange releases the mutex until signalChange is called or ctx ends.
func (p *Producer) waitForChange(ctx context.Context) error {
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	changed := p.changed
	p.mutex.Unlock()
	defer p.mutex.Lock()
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Producer) signalChange() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

func (p *Producer) wakeTransmitter() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}
