package destination

import (
	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// storeDeferralReason keeps the reason of the message that was just deferred, for its status.
func (d *Destination) storeDeferralReason(id ir.MessageID) {
	reason := d.host.Find(id.Application).GetDeferralReason()
	d.block.Store.Set(persist.GetMessageKey(persist.PrefixDeferralReason, id.Stream, id.Sequence), []byte(reason))
}

// selectDeferred returns the application's deferred messages in round-robin order. There must be one.
func (d *Destination) selectDeferred(application string, cursor *apphost.MessageCursor) (*inStream, uint64) {
	for ; ; cursor.StreamIndex, cursor.NextSequence = (cursor.StreamIndex+1)%len(d.state.InStreams), 0 {
		stream := d.state.InStreams[cursor.StreamIndex]
		if stream.Stream.Application != application {
			continue
		}
		if next := stream.Waiting.Deferred.List(cursor.NextSequence, 1); len(next) > 0 {
			cursor.NextSequence = next[0] + 1
			return stream, next[0]
		}
	}
}

// ListDeferredStreams returns the streams that have deferred messages.
func (d *Destination) ListDeferredStreams() (streams []inspect.DeferredStream) {
	for _, stream := range d.state.InStreams {
		if deferred := &stream.Waiting.Deferred; !deferred.IsEmpty() {
			streams = append(streams, inspect.DeferredStream{
				Stream: stream.Stream, Count: deferred.GetCardinality(), FirstSequence: deferred.Minimum(),
			})
		}
	}
	return streams
}

func (d *Destination) retryDeferredMessages() {
	d.host.RunMessagePasses(func(application string, cursor *apphost.MessageCursor) bool {
		return d.resumeWaiting(d.selectDeferred(application, cursor))
	})
}
