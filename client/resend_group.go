package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client/internal/ordering"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
)

// refusedResendBytesPerSecond is the rate to which a resendGroup backs off while all its channels are refused.
const refusedResendBytesPerSecond = 32 << 10

// channelResend holds the messages of one ordered channel that the client sends again.
type channelResend struct {
	key      channelKey
	messages []*operation
	// batchLength is the number of messages in the next transaction. It doubles while they are saved.
	batchLength int
	attempt     ordering.Attempt
	// isRefused is set if the last attempt's refusal fails the later messages of the channel.
	isRefused   bool
	endRecovery func()
}

// resendGroup is a set of resends to one source that share transactions.
type resendGroup struct {
	// added has the resends that runResendGroup has not taken yet.
	added []*channelResend
	// channels, messageCount and size cover every resend that was ever added.
	channels           map[channelKey]bool
	messageCount, size int
}

// resendGroups holds the latest running group of each source. mutex also guards the fields of every group.
type resendGroups struct {
	mutex  sync.Mutex
	latest map[ir.LedgerID]*resendGroup
}

// startResends blocks each channel of refused until none of its messages has a transient refusal. A group with
// several channels fits into one transaction.
func (c *Client) startResends(refused map[channelKey][]*operation) {
	c.resends.mutex.Lock()
	defer c.resends.mutex.Unlock()
	if c.resends.latest == nil {
		c.resends.latest = map[ir.LedgerID]*resendGroup{}
	}
	for key, messages := range refused {
		size := 0
		for _, message := range messages {
			size += message.size
		}
		group := c.resends.latest[key.Source]
		if group == nil || group.channels[key] || group.messageCount+len(messages) > ir.MaxOperations ||
			group.size+size > maxBatchBytes {
			group = &resendGroup{channels: map[channelKey]bool{}}
			c.resends.latest[key.Source] = group
			go c.runResendGroup(key.Source, group)
		}
		resend := &channelResend{key: key, messages: messages, batchLength: 1, endRecovery: c.channels.beginRecovery(key)}
		group.added, group.channels[key] = append(group.added, resend), true
		group.messageCount += len(messages)
		group.size += size
	}
}

// takeAdded returns group.added followed by running. If that is empty, group accepts no further resend.
func (g *resendGroups) takeAdded(ledger ir.LedgerID, group *resendGroup, running []*channelResend) []*channelResend {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	running, group.added = slices.Concat(group.added, running), nil
	if len(running) == 0 && g.latest[ledger] == group {
		delete(g.latest, ledger)
	}
	return running
}

// canBackOff reports whether each resend of group has a refusal, through which a waiting sender cancels the delay.
func (g *resendGroups) canBackOff(group *resendGroup, running []*channelResend) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(group.added) == 0 &&
		!slices.ContainsFunc(running, func(resend *channelResend) bool { return !resend.isRefused })
}

// runResendGroup submits one transaction at a time, with messages of every unfinished channel of group.
func (c *Client) runResendGroup(ledger ir.LedgerID, group *resendGroup) {
	builder := c.newProducer(ledger, newProducerID(), ProducerOptions{}) // It does not run.
	backoff := maxResendDelay
	for running := c.resends.takeAdded(ledger, group, nil); len(running) > 0; {
		sample := c.getIncarnationSample(ledger) // builder receives no heartbeat.
		builder.queue, builder.ledgerScope = sendQueue{}, scope{isSet: sample.acceptsScopes, incarnation: sample.incarnation}
		for _, resend := range running {
			for _, message := range resend.messages[:resend.batchLength] {
				builder.queue.pushOperation(message)
			}
			c.channels.updateChannel(resend.key, func(entry *channelEntry) { resend.attempt = entry.BeginAttempt() })
		}
		batch := builder.takeBatch(nil, time.Now())
		builder.window.push(batch)
		running[0].batchLength -= builder.queue.count // Only a group with one channel can exceed a transaction.
		final := c.awaitFinalFates(ledger, builder.window.transactions, false)
		if c.lifetime.Err() != nil {
			return
		}
		builder.window.transactions = nil // The next transaction acknowledges this one.
		if final[0].refusal != nil {
			builder.window.reset()
		}
		refused, gaps := selectRefusedMessages(ledger, final, false)
		for key := range refused {
			c.channels.updateChannel(key, func(entry *channelEntry) {
				if entry.IsRolledBack() {
					delete(refused, key)
					gaps[key] = ir.Errorf(ir.CodeRolledBack, "its source was restored")
				}
			})
		}
		c.channels.addGaps(gaps, ir.ProducerID{})
		delay, cancelDelay := context.WithCancel(c.lifetime)
		receivedAt := time.Now()
		backoff = min(2*max(backoff, maxResendDelay), time.Duration(batch.size)*time.Second/refusedResendBytesPerSecond)
		running = c.advanceResends(running, refused, gaps, cancelDelay, func() {
			backoff = 0
			c.channels.resentAt.Store(ledger, time.Now())
		})
		if len(refused) > 0 {
			timeutil.Sleep(c.lifetime, minResendDelay)
			timeutil.Sleep(delay, maxResendDelay-minResendDelay)
		}
		for delay.Err() == nil && time.Since(receivedAt) < backoff && c.resends.canBackOff(group, running) {
			timeutil.Sleep(delay, maxResendDelay)
		}
		cancelDelay()
		running = c.resends.takeAdded(ledger, group, running)
	}
}

// advanceResends applies the results of an attempt, and returns the unfinished resends. Those that
// were refused only because of earlier operations come first, so that a refused channel starves no other.
func (c *Client) advanceResends(
	running []*channelResend, refused map[channelKey][]*operation, gaps map[channelKey]*ir.Error,
	cancelDelay, onProgress func(),
) []*channelResend {
	var notRun, others []*channelResend
	refusedStreams := map[ir.Stream]bool{}
	for _, resend := range running {
		remaining := refused[resend.key]
		finishedCount := resend.batchLength - len(remaining)
		if finishedCount > 0 {
			onProgress()
		}
		resend.messages = slices.Concat(remaining, resend.messages[resend.batchLength:])
		resend.batchLength = min(max(2*finishedCount, 1), len(resend.messages))
		var refusal *ir.Error
		if len(remaining) > 0 {
			refusal = remaining[0].result.Err
		}
		isNotRun := refusal != nil && strings.HasPrefix(refusal.Detail, ir.NotRunPrefix)
		if isNotRun && !refusedStreams[resend.key.Stream] {
			refusal = nil // It is the refusal of another stream.
		} else if refusal != nil {
			refusedStreams[resend.key.Stream] = true
		}
		c.channels.updateChannel(resend.key, func(entry *channelEntry) {
			entry.EndAttempt(resend.attempt, refusal)
			if resend.isRefused = entry.HasRefusal(); resend.isRefused {
				entry.refusedAt, entry.cancelDelay = time.Now(), cancelDelay
			}
		})
		switch {
		case len(resend.messages) == 0 || gaps[resend.key] != nil: // Further messages would skip those of the gap.
			resend.endRecovery()
		case isNotRun:
			notRun = append(notRun, resend)
		default:
			others = append(others, resend)
		}
	}
	return append(notRun, others...)
}
