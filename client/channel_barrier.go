package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// channelKey identifies one of the client's ordered channels.
type channelKey struct {
	ir.Stream
	name string
}

// getChannelKey returns the channel of an ordered send from source. isOrdered is false for any other value.
func getChannelKey(source ir.LedgerID, value ir.Operation) (key channelKey, isOrdered bool) {
	send, isSend := value.(*ir.Send)
	if !isSend || !send.Ordered {
		return key, false
	}
	stream := ir.Stream{Source: source, Destination: send.Destination, Application: send.Application}
	return channelKey{Stream: stream, name: send.Channel}, true
}

// channelBarrier delays a channel's messages while the source can still save an earlier one whose sender was told
// ErrUnknownFate. Once inactive, it stays so.
type channelBarrier struct {
	referenceCount atomic.Int64
	createdAt      time.Time
	// refusal is set while the ledger refuses a resend of that message.
	refusal atomic.Pointer[resendRefusal]
	gap     atomic.Pointer[channelGap]
	// keyedAnswers maps the ir.ProducerID of an idempotency key to its last resubmitted *transaction with results.
	keyedAnswers sync.Map

	mutex sync.Mutex
	// changed is closed when refusal or gap is set, or a reference is released. It is nil while nobody waits.
	changed chan struct{}
}

// resendAttempt describes an answered transaction of a resendGroup.
type resendAttempt struct {
	signedAt, receivedAt time.Time
	// cancelDelay shortens the delay before the group's next transaction to minResendDelay.
	cancelDelay func()
}

// resendRefusal is a ledger's refusal of a channel's first message in an attempt.
type resendRefusal struct {
	resendAttempt
	err *ir.Error
}

// channelGap keeps a barrier active until a sender gets err, which says that a message of the channel may be missing.
type channelGap struct {
	err     *ir.Error
	release func()
	// keyProducer is that of the message's idempotency key, or zero. A repeat of the key gets the ledger's answer.
	keyProducer ir.ProducerID
}

// setRefusal records err, which may be nil. A rate limit, or a full or expired transaction, only delays later messages.
func (b *channelBarrier) setRefusal(err *ir.Error, attempt resendAttempt) {
	if err == nil || err.Code == ir.CodeRateLimited || err.Code == ir.CodeTooLarge ||
		err.Code == ir.CodeTransactionExpired {
		b.refusal.Store(nil)
		return
	}
	b.refusal.Store(&resendRefusal{resendAttempt: attempt, err: err})
	b.signalChange()
}

// watchChanges returns a channel that the next signalChange closes.
func (b *channelBarrier) watchChanges() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed
}

func (b *channelBarrier) signalChange() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// findKeyGap returns the gap if its message has the idempotency key that names keyProducer, or nil. b may be nil.
func (b *channelBarrier) findKeyGap(keyProducer ir.ProducerID) *channelGap {
	if b == nil || keyProducer == (ir.ProducerID{}) {
		return nil
	}
	if gap := b.gap.Load(); gap != nil && gap.keyProducer == keyProducer {
		return gap
	}
	return nil
}

// admitsRepeat reports whether only the gap of keyProducer keeps b active.
func (b *channelBarrier) admitsRepeat(keyProducer ir.ProducerID) bool {
	return b.referenceCount.Load() == 1 && b.findKeyGap(keyProducer) != nil
}

// removeKeyGap removes the gap of keyProducer, if b has it.
func (b *channelBarrier) removeKeyGap(keyProducer ir.ProducerID) {
	if gap := b.findKeyGap(keyProducer); gap != nil && b.gap.CompareAndSwap(gap, nil) {
		gap.release()
	}
}

// takeGap removes and returns the gap. It returns nil if there is none, or only that of a keyProducer other than zero.
func (b *channelBarrier) takeGap(keyProducer ir.ProducerID) *channelGap {
	gap := b.gap.Load()
	if gap == nil || gap == b.findKeyGap(keyProducer) || !b.gap.CompareAndSwap(gap, nil) {
		return nil
	}
	gap.release()
	return gap
}

// isActive is false for nil.
func (b *channelBarrier) isActive() bool { return b != nil && b.referenceCount.Load() > 0 }

// channelBarriers holds the active barriers of all of a client's producers. The zero value is empty.
type channelBarriers struct {
	mutex  sync.Mutex
	active map[channelKey]*channelBarrier
	// resentAt maps the ir.LedgerID of a source to the time.Time at which a resend last finished a message.
	resentAt sync.Map
}

// findBarrier returns the active barrier of value's channel, or nil.
func (b *channelBarriers) findBarrier(source ir.LedgerID, value ir.Operation) *channelBarrier {
	key, isOrdered := getChannelKey(source, value)
	if !isOrdered {
		return nil
	}
	return b.getBarrier(key)
}

// getBarrier returns the active barrier of the channel with key, or nil.
func (b *channelBarriers) getBarrier(key channelKey) *channelBarrier {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.active[key]
}

// listBarriers returns the active barriers of the channels from source.
func (b *channelBarriers) listBarriers(source ir.LedgerID) (barriers []*channelBarrier) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for key, barrier := range b.active {
		if key.Source == source {
			barriers = append(barriers, barrier)
		}
	}
	return barriers
}

// addGaps makes the next message of each channel in causes fail with the code of its cause.
func (b *channelBarriers) addGaps(causes map[channelKey]*ir.Error, keyProducer ir.ProducerID) {
	for key, cause := range causes {
		gap := &channelGap{release: b.blockChannels(key), keyProducer: keyProducer, err: ir.Errorf(cause.Code,
			"not sent, because the ordered channel %q may lack an earlier message of unknown fate (%s); "+
				"check that message before you send again", key.name, cause.Detail)}
		if barrier := b.getBarrier(key); barrier.gap.CompareAndSwap(nil, gap) {
			barrier.signalChange()
		} else {
			gap.release()
		}
	}
}

// blockChannels keeps the barriers of keys active until release is called.
func (b *channelBarriers) blockChannels(keys ...channelKey) (release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.active == nil {
		b.active = map[channelKey]*channelBarrier{}
	}
	for _, key := range keys {
		if b.active[key] == nil {
			b.active[key] = &channelBarrier{createdAt: time.Now()}
		}
		b.active[key].referenceCount.Add(1)
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, key := range keys {
			barrier := b.active[key]
			if barrier.referenceCount.Add(-1) == 0 {
				delete(b.active, key)
			}
			barrier.signalChange()
		}
	}
}
