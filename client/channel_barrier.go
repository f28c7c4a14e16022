package client

import (
	"slices"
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
	// isRolledBack is set once the ledger has reported, while the barrier was active, that the client is unreconciled.
	isRolledBack atomic.Bool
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

// channelGap keeps a barrier active until a sender gets the error of one of its causes. It is immutable.
type channelGap struct {
	// causes is not empty. It has several entries only after concurrent writes or repeats of a key.
	causes  []gapCause
	release func()
}

// gapCause describes a message that its channel may lack.
type gapCause struct {
	err *ir.Error
	// keyProducer is that of the message's idempotency key, or zero. A repeat of the key gets the ledger's answer.
	keyProducer ir.ProducerID
}

// hasKey reports whether a message of g has the idempotency key that names keyProducer. g may be nil.
func (g *channelGap) hasKey(keyProducer ir.ProducerID) bool {
	return g != nil && keyProducer != (ir.ProducerID{}) &&
		slices.ContainsFunc(g.causes, func(cause gapCause) bool { return cause.keyProducer == keyProducer })
}

// followsRefusal reports whether the ledger has refused each message of g, and only another refused message of its
// producer prevented a resend. Every other cause has an idempotency key, or a fate that stays unknown.
func (g *channelGap) followsRefusal() bool {
	return !slices.ContainsFunc(g.causes, func(cause gapCause) bool {
		return cause.keyProducer != (ir.ProducerID{}) ||
			cause.err.Code == ir.CodeRolledBack || cause.err.Code == ir.CodeTransactionExpired
	})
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

// admitsRepeat reports whether only a gap with the key of keyProducer keeps b active.
func (b *channelBarrier) admitsRepeat(keyProducer ir.ProducerID) bool {
	return b.referenceCount.Load() == 1 && b.gap.Load().hasKey(keyProducer)
}

// addGapCause adds added to the gap, and takes ownership of the reference that release ends.
func (b *channelBarrier) addGapCause(added gapCause, release func()) {
	for !b.gap.CompareAndSwap(nil, &channelGap{causes: []gapCause{added}, release: release}) {
		if b.updateGap(func(causes []gapCause) []gapCause {
			return append(slices.DeleteFunc(causes, func(cause gapCause) bool {
				return cause.keyProducer == added.keyProducer && cause.err.Code == added.err.Code
			}), added)
		}) {
			release()
			return
		}
	}
	b.signalChange()
}

// removeGapCauses removes the causes for which isResolved is true. b may be nil.
func (b *channelBarrier) removeGapCauses(isResolved func(gapCause) bool) {
	if b != nil {
		b.updateGap(func(causes []gapCause) []gapCause { return slices.DeleteFunc(causes, isResolved) })
	}
}

// updateGap applies updateCauses to a copy of the gap's causes, and removes the gap if none remains. It returns false
// if b has no gap.
func (b *channelBarrier) updateGap(updateCauses func([]gapCause) []gapCause) bool {
	for gap := b.gap.Load(); gap != nil; gap = b.gap.Load() {
		switch causes := updateCauses(slices.Clone(gap.causes)); {
		case len(causes) == 0 && b.gap.CompareAndSwap(gap, nil):
			gap.release()
			return true
		case len(causes) > 0 && b.gap.CompareAndSwap(gap, &channelGap{causes: causes, release: gap.release}):
			b.signalChange()
			return true
		}
	}
	return false
}

// takeGap removes and returns the gap. It returns nil if there is none, or if it has the key of keyProducer.
func (b *channelBarrier) takeGap(keyProducer ir.ProducerID) *channelGap {
	for gap := b.gap.Load(); gap != nil && !gap.hasKey(keyProducer); gap = b.gap.Load() {
		if b.gap.CompareAndSwap(gap, nil) {
			gap.release()
			return gap
		}
	}
	return nil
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
		release := b.blockChannels(key)
		b.getBarrier(key).addGapCause(gapCause{keyProducer: keyProducer, err: ir.Errorf(cause.Code,
			"not sent, because the ordered channel %q may lack an earlier message of unknown fate (%s); "+
				"check that message before you send again", key.name, cause.Detail)}, release)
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
			b.active[key] = &channelBarrier{}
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
