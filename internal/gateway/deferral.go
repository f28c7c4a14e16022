package gateway

import (
	"cmp"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// A pass over deferred items ends after maxFailedRetries in a row, so a full application costs
	// little however many wait. The next pass continues with the following item.
	maxFailedRetries = 16
	// Passes are minPassInterval apart until every item was tried after the application's last write.
	// A handler can also wait for the time or for room to send, so they go on, up to maxPassInterval apart.
	minPassInterval, maxPassInterval = 250, 16 * ir.Second
	maxDeferralReasonSize            = 200
)

// deferrals is the messages and outcome callbacks that an application has deferred.
type deferrals struct {
	Messages, Callbacks passSchedule
	// OwnedCallbacks replaces Callbacks under rules version 3, so that one owner's callbacks delay no other's.
	OwnedCallbacks []*ownedCallbacks `json:",omitempty"`
	// Bytes is the size of the stored messages.
	Bytes share.Quota
	// CallbackBytes counts the deferred callbacks by the owner of their message.
	CallbackBytes share.Quota `json:",omitzero"`
	// Reason is that of the last deferral.
	Reason string
	// The next message to try is the first one from sequence NextSequence of state.InStreams[StreamIndex] on.
	StreamIndex  int
	NextSequence uint64
}

// noteChange schedules every deferred item, because the application's state has changed.
func (d *deferrals) noteChange() {
	d.Messages.UntriedCount, d.Callbacks.UntriedCount = d.Messages.Count, d.Callbacks.Count
	for _, owned := range d.OwnedCallbacks {
		owned.UntriedCount = owned.Count
	}
}

// passSchedule decides when deferred items are tried again.
type passSchedule struct {
	// Count is the number of items, of which UntriedCount were not tried since noteChange.
	Count, UntriedCount uint64
	// Since is the time of the first block that ended with items, or 0.
	Since, LastPassAt ir.Time
	// IsInterrupted is set if the last pass made progress until its budget ended.
	IsInterrupted bool
}

func (s *passSchedule) addItem(now ir.Time) {
	s.Count++
	if s.Since == 0 {
		s.Since, s.LastPassAt = now, now
	}
}

func (s *passSchedule) getNextPass() ir.Time {
	switch {
	case s.Count == 0:
		return ir.Never
	case s.IsInterrupted:
		return s.LastPassAt
	case s.UntriedCount > 0:
		return s.LastPassAt.Add(minPassInterval)
	}
	return s.LastPassAt.Add(min(max(s.LastPassAt.Sub(s.Since)/4, ir.Second), maxPassInterval))
}

// runPass calls retryNext if a pass is due. retryNext reports whether its item left, and then lowers Count.
func (s *passSchedule) runPass(now ir.Time, work *block.WorkMeter, retryNext func() bool) {
	if s.getNextPass() <= now && !work.IsSpent() {
		successCount, failureCount := 0, uint64(0)
		hasMore := func() bool { return failureCount < min(s.Count, maxFailedRetries) }
		for hasMore() && successCount < block.MaxDrainedPerBlock && !work.IsSpent() {
			s.UntriedCount -= min(s.UntriedCount, 1)
			failureCount++
			if retryNext() {
				successCount, failureCount = successCount+1, 0
			}
		}
		s.LastPassAt, s.IsInterrupted = now, hasMore() && successCount > 0
	}
	if s.Count == 0 {
		*s = passSchedule{}
	}
}

// acceptDeferral reports whether a handler's error defers it, and then records the reason.
func (g *Gateway) acceptDeferral(application *application, err error) bool {
	if g.block.HasRulesV1() || !app.IsDeferral(err) {
		return false
	}
	application.state.Deferrals.Reason = cmp.Or(ir.TruncateText(err.Error(), maxDeferralReasonSize), "no reason given")
	return true
}

// storeDeferralReason keeps the reason of the message that was just deferred, for its status.
func (g *Gateway) storeDeferralReason(id ir.MessageID) {
	reason := g.applications[id.Application].state.Deferrals.Reason
	g.block.Store.Set(persist.GetMessageKey(persist.PrefixDeferralReason, id.Stream, id.Sequence), []byte(reason))
}

func (g *Gateway) retryDeferredMessages() {
	for application := range g.rotateApplications() {
		application.state.Deferrals.Messages.runPass(g.block.Time, &g.block.Work, func() bool {
			return g.resumeWaiting(g.selectDeferred(application))
		})
	}
}

// selectDeferred returns the application's deferred messages in round-robin order. There must be one.
func (g *Gateway) selectDeferred(application *application) (*inStream, uint64) {
	d := &application.state.Deferrals
	for ; ; d.StreamIndex, d.NextSequence = (d.StreamIndex+1)%len(g.state.InStreams), 0 {
		stream := g.state.InStreams[d.StreamIndex]
		if stream.Stream.Application != application.name {
			continue
		}
		if next := stream.Waiting.Deferred.List(d.NextSequence, 1); len(next) > 0 {
			d.NextSequence = next[0] + 1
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
