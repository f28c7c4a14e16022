// Package ordering is the state machine with which a client keeps an ordered channel from skipping a message.
//
// Invariant: once a message has failed, no later message of its channel is transmitted until the caller resumes the
// channel explicitly. While a message has an unknown fate, no later one is transmitted either.
//
//	From        Event                                      To
//	any         BeginRecovery                              Recovering
//	Recovering  the last EndRecovery                       Open
//	Recovering  AddGap                                     Gap
//	Open        Message.Fail                               Stopped, for that message's Producer
//	Stopped     Flush, Resume, Reconcile                   Open
//	Gap         Resume, Reconcile, RecordKeyedAnswer       Open
//
// The conditions can overlap. Gap then takes precedence over Stopped, and Stopped over Recovering.
// The package has no clock, lock or I/O. The caller serializes all calls for one Channel and its messages.
package ordering

import (
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// notSentPrefix starts the detail of each error of this package.
const notSentPrefix = "not sent, because "

// IsChannelError reports whether err is the error of a channel. Its code is that of an earlier message's failure.
func IsChannelError(err error) bool {
	return err != nil && strings.HasPrefix(ir.AsError(err, ir.CodeInternal).Detail, notSentPrefix)
}

// State is the state of a Channel for one sender.
type State string

// The states of a Channel.
const (
	// Open admits messages.
	Open State = "open"
	// Recovering delays messages, because the ledger may still save an earlier one of unknown fate.
	Recovering State = "recovering"
	// Stopped fails the messages of one Producer, because an earlier one of it has failed without an effect.
	Stopped State = "stopped"
	// Gap fails every message, because the channel may lack an earlier one of unknown fate.
	Gap State = "gap"
)

// Channel is a client's state of one ordered channel. The zero value is Open.
type Channel struct {
	// recoveryCount is the number of BeginRecovery calls without an EndRecovery.
	recoveryCount int
	// lastAttempt is the last result of BeginAttempt.
	lastAttempt Attempt
	// refusal is the ledger's answer to refusedAttempt, or nil.
	refusal        *ir.Error
	refusedAttempt Attempt
	isRolledBack   bool
	gaps           []gap
	// producers has those with unreported messages or a stop.
	producers map[*Producer]*producerState
}

// gap describes a message that the channel may lack.
type gap struct {
	// err is the error of later messages.
	cause, err *ir.Error
	// key identifies the message's idempotency key. It is zero without one.
	key ir.ProducerID
}

// Attempt numbers the transactions that resend a channel's messages of unknown fate.
type Attempt uint64

// GetState returns the state for producer, which is nil for a sender that waits for each result.
func (c *Channel) GetState(producer *Producer) State {
	switch state := c.producers[producer]; {
	case len(c.gaps) > 0:
		return Gap
	case state != nil && state.stop != nil:
		return Stopped
	case c.recoveryCount > 0:
		return Recovering
	}
	return Open
}

// IsIdle reports whether c can be replaced with the zero value.
func (c *Channel) IsIdle() bool {
	return c.recoveryCount == 0 && len(c.gaps) == 0 && len(c.producers) == 0
}

// IsRecovering reports whether the ledger may still save a message of unknown fate.
func (c *Channel) IsRecovering() bool { return c.recoveryCount > 0 }

// BeginRecovery must precede the report of an unknown fate to its sender.
func (c *Channel) BeginRecovery() { c.recoveryCount++ }

// EndRecovery ends one BeginRecovery. Each of its messages is saved, or has an AddGap or another BeginRecovery.
func (c *Channel) EndRecovery() {
	if c.recoveryCount--; c.recoveryCount == 0 {
		c.refusal, c.isRolledBack = nil, false
	}
}

// BeginAttempt must precede the signing of a resend.
func (c *Channel) BeginAttempt() Attempt {
	c.lastAttempt++
	return c.lastAttempt
}

// GetLastAttempt returns the argument of AdmitWrite and CheckRecovery for a call that starts now.
func (c *Channel) GetLastAttempt() Attempt { return c.lastAttempt }

// EndAttempt records the transient refusal of the first unsaved message of attempt, or nil.
// A rate limit, or a full or expired transaction, only delays later messages. Any other refusal fails them.
func (c *Channel) EndAttempt(attempt Attempt, refusal *ir.Error) {
	c.refusal, c.refusedAttempt = nil, attempt
	if refusal != nil &&
		!slices.Contains([]ir.Code{ir.CodeRateLimited, ir.CodeTooLarge, ir.CodeTransactionExpired}, refusal.Code) {
		c.refusal = ir.Errorf(refusal.Code,
			notSentPrefix+"the resend of an earlier message of its ordered channel was refused: %s", refusal.Detail)
	}
}

// HasRefusal reports whether the last EndAttempt fails later messages.
func (c *Channel) HasRefusal() bool { return c.refusal != nil }

// MarkRolledBack records that the source was restored during the recovery, whose resends must then end in a gap.
func (c *Channel) MarkRolledBack() { c.isRolledBack = c.recoveryCount > 0 }

// IsRolledBack reports whether MarkRolledBack was called during the current recovery.
func (c *Channel) IsRolledBack() bool { return c.isRolledBack }

// AddGap records that the channel may lack a message because of cause. key is zero without an idempotency key.
// It stops the producers with untransmitted messages, which would otherwise precede the repair after a Resume.
func (c *Channel) AddGap(cause *ir.Error, key ir.ProducerID) {
	c.removeGaps(func(g gap) bool { return g.key == key && g.err.Code == cause.Code })
	err := ir.Errorf(cause.Code, notSentPrefix+"its ordered channel may lack an earlier message of unknown fate (%s); "+
		"check that message, and then call Client.ResumeChannel", cause.Detail)
	c.gaps = append(c.gaps, gap{cause: cause, err: err, key: key})
	for _, state := range c.producers {
		if state.lastAccepted > state.lastTransmitted {
			state.stopAt(state.lastTransmitted+1, newStopError(cause))
		}
	}
}

func (c *Channel) removeGaps(isRemoved func(gap) bool) { c.gaps = slices.DeleteFunc(c.gaps, isRemoved) }

// AdmitWrite decides about a message whose sender waits for its result. startedAfter is as in CheckRecovery.
// A gap admits only the repeat of its key. Unless isAdmitted or err is set, the message waits for a change.
func (c *Channel) AdmitWrite(startedAfter Attempt, key ir.ProducerID) (isAdmitted bool, err *ir.Error) {
	isRepeat := key != ir.ProducerID{} && slices.ContainsFunc(c.gaps, func(g gap) bool { return g.key == key })
	if len(c.gaps) > 0 && !isRepeat {
		return false, c.gaps[0].err
	}
	return c.CheckRecovery(startedAfter)
}

// CheckRecovery reports whether the recovery has ended, or returns the refusal of an attempt after startedAfter.
// The refusal of an earlier attempt may be outdated.
func (c *Channel) CheckRecovery(startedAfter Attempt) (hasEnded bool, err *ir.Error) {
	if c.refusedAttempt > startedAfter {
		err = c.refusal
	}
	return c.recoveryCount == 0, err
}

// RecordKeyedAnswer removes the gaps of key, whose sender has received the result that the ledger stores for it.
func (c *Channel) RecordKeyedAnswer(key ir.ProducerID) {
	c.removeGaps(func(g gap) bool { return g.key == key })
}

// Resume removes all gaps and stops.
func (c *Channel) Resume() {
	c.gaps = nil
	c.removeStops(func(*Producer, *producerState) bool { return true })
}

// Reconcile removes the gaps and stops that a restore has caused. The first reconciliation of a restore removes the
// other stops too, so that the lost messages can go first.
func (c *Channel) Reconcile(isFirst bool) {
	c.removeGaps(func(g gap) bool { return g.err.Code == ir.CodeRolledBack })
	c.removeStops(func(_ *Producer, state *producerState) bool { return isFirst || state.stop.Code == ir.CodeRolledBack })
}
