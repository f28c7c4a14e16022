package client

import (
	"sync"
	"sync/atomic"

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
	// refusal is set while the ledger refuses a resend of that message.
	refusal atomic.Pointer[ir.Error]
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
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.active[key]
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
			if b.active[key].referenceCount.Add(-1) == 0 {
				delete(b.active, key)
			}
		}
	}
}
