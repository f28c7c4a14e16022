package client

import (
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client/internal/ordering"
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

// channelEntry is the state machine of a channel, and the means to wait for it. It needs channelTable.mutex.
type channelEntry struct {
	ordering.Channel
	key channelKey
	// changed is closed by the next channelTable.commitChange. It is nil while nobody waits.
	changed chan struct{}
	// refusedAt is the time of the last refusal of a resend, and cancelDelay shortens the delay before the next attempt.
	refusedAt   time.Time
	cancelDelay func()
	// keyedAnswers maps the ID of an idempotency key to its last resubmitted transaction with results.
	keyedAnswers map[ir.ProducerID]*transaction
}

// expediteResend starts the next attempt early, for a message that waits behind a refusal that may be outdated.
func (e *channelEntry) expediteResend() {
	if e.HasRefusal() {
		e.cancelDelay()
	}
}

func (e *channelEntry) addKeyedAnswer(answered *transaction) {
	if e.keyedAnswers == nil {
		e.keyedAnswers = map[ir.ProducerID]*transaction{}
	}
	e.keyedAnswers[answered.Producer] = answered
}

// channelTable holds the channels that are not idle, for all of a client's senders. The zero value is empty.
type channelTable struct {
	// mutex may be locked after Producer.mutex or resendGroups.mutex.
	mutex   sync.Mutex
	entries map[channelKey]*channelEntry
	// resentAt maps the ir.LedgerID of a source to the time.Time at which a resend last finished a message.
	resentAt sync.Map
}

// updateChannel calls update, under the mutex, for the channel with key.
func (t *channelTable) updateChannel(key channelKey, update func(*channelEntry)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[key]
	if entry == nil {
		if t.entries == nil {
			t.entries = map[channelKey]*channelEntry{}
		}
		entry = &channelEntry{key: key}
		t.entries[key] = entry
	}
	update(entry)
	t.commitChange(entry)
}

// updateChannels calls update, under the mutex, for each channel from source that is not idle.
func (t *channelTable) updateChannels(source ir.LedgerID, update func(*channelEntry)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, entry := range t.entries {
		if key.Source == source {
			update(entry)
			t.commitChange(entry)
		}
	}
}

// commitChange wakes the waiters of entry, and removes it if it is idle. It needs the mutex.
func (t *channelTable) commitChange(entry *channelEntry) {
	if entry.changed != nil {
		close(entry.changed)
		entry.changed = nil
	}
	if entry.IsIdle() {
		delete(t.entries, entry.key)
	}
}

// beginRecovery delays the later messages of the channel with key until endRecovery is called.
func (t *channelTable) beginRecovery(key channelKey) (endRecovery func()) {
	t.updateChannel(key, (*channelEntry).BeginRecovery)
	return func() { t.updateChannel(key, (*channelEntry).EndRecovery) }
}

// addGaps adds a gap to each channel in causes. keyProducer is zero without an idempotency key.
func (t *channelTable) addGaps(causes map[channelKey]*ir.Error, keyProducer ir.ProducerID) {
	for key, cause := range causes {
		t.updateChannel(key, func(entry *channelEntry) { entry.AddGap(cause, keyProducer) })
	}
}

// listRecovering returns the channels from source that have a recovery.
func (t *channelTable) listRecovering(source ir.LedgerID) (entries []*channelEntry) {
	t.updateChannels(source, func(entry *channelEntry) {
		if entry.IsRecovering() {
			entries = append(entries, entry)
		}
	})
	return entries
}
