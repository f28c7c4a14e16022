package apphost

import (
	"cmp"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/block"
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
	MessageCursor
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
func (h *Host) acceptDeferral(application *Application, err error) bool {
	if h.block.HasRulesV1() || !app.IsDeferral(err) {
		return false
	}
	application.state.Deferrals.Reason = cmp.Or(ir.TruncateText(err.Error(), maxDeferralReasonSize), "no reason given")
	return true
}

// MessageCursor belongs to the destination: the next deferred message to try is the first one from NextSequence of its
// stream at StreamIndex on.
type MessageCursor struct {
	StreamIndex  int
	NextSequence uint64
}

// RunMessagePasses calls retryNext for each deferred message that is due. It reports whether that message has left.
func (h *Host) RunMessagePasses(retryNext func(application string, cursor *MessageCursor) bool) {
	for application := range h.rotateApplications() {
		deferred := &application.state.Deferrals
		deferred.Messages.runPass(h.block.Time, &h.block.Work, func() bool { return retryNext(application.name, &deferred.MessageCursor) })
	}
}

// AddDeferredMessage schedules the passes for a message that the destination has stored at now.
func (a *Application) AddDeferredMessage(now ir.Time) { a.state.Deferrals.Messages.addItem(now) }

// RemoveDeferredMessage undoes AddDeferredMessage.
func (a *Application) RemoveDeferredMessage() { a.state.Deferrals.Messages.Count-- }

// GetDeferralReason returns the reason of the last deferral.
func (a *Application) GetDeferralReason() string { return a.state.Deferrals.Reason }

// GetDeferredBytes returns the account to which the destination charges the application's stored messages.
func (a *Application) GetDeferredBytes() *share.Quota { return &a.state.Deferrals.Bytes }
