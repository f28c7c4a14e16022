package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// storeDeferralReason keeps the reason of the message that was just deferred, for its status.
func (g *Gateway) storeDeferralReason(id ir.MessageID) {
	reason := g.host.Find(id.Application).GetDeferralReason()
	g.block.Store.Set(persist.GetMessageKey(persist.PrefixDeferralReason, id.Stream, id.Sequence), []byte(reason))
}

// selectDeferred returns the application's deferred messages in round-robin order. There must be one.
func (g *Gateway) selectDeferred(application string, cursor *apphost.MessageCursor) (*inStream, uint64) {
	for ; ; cursor.StreamIndex, cursor.NextSequence = (cursor.StreamIndex+1)%len(g.state.InStreams), 0 {
		stream := g.state.InStreams[cursor.StreamIndex]
		if stream.Stream.Application != application {
			continue
		}
		if next := stream.Waiting.Deferred.List(cursor.NextSequence, 1); len(next) > 0 {
			cursor.NextSequence = next[0] + 1
			return stream, next[0]
		}
	}
}

func (g *Gateway) listDeferredStreams() (streams []inspect.DeferredStream) {
	for _, stream := range g.state.InStreams {
		if deferred := &stream.Waiting.Deferred; !deferred.IsEmpty() {
			streams = append(streams, inspect.DeferredStream{
				Stream: stream.Stream, Count: deferred.GetCardinality(), FirstSequence: deferred.Minimum(),
			})
		}
	}
	return streams
}

func (g *Gateway) retryDeferredMessages() {
	g.host.RunMessagePasses(func(application string, cursor *apphost.MessageCursor) bool {
		return g.resumeWaiting(g.selectDeferred(application, cursor))
	})
}
