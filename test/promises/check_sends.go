package promises

import (
	"slices"
	"time"
)

// The names of verdicts in the API.
const (
	verdictExecuted         = "executed"
	verdictApplicationError = "application_error"
	verdictExpired          = "expired"
	verdictCancelled        = "cancelled"
	verdictChannelClosed    = "channel_closed"
)

func isExecuted(verdict string) bool {
	return verdict == verdictExecuted || verdict == verdictApplicationError
}

// getVerdict returns the message's verdict by its inbox entry or its status, or "" without either.
func (c *checker) getVerdict(reference Reference) string {
	if c.getExecution(reference) != nil {
		return verdictExecuted
	}
	return c.verdicts[reference]
}

func (c *checker) checkSends(flowIndex uint32) {
	flow := c.Flows[flowIndex]
	var sequences []uint64
	// The rate limit of a source delays an ordered message, which other channels can then pass. None passes an unordered one.
	isOrderPerChannel := c.RateLimitedSources[flow.Source]
	lastSequences := map[uint32]uint64{}
	var lastAnsweredAt time.Duration
	c.report.Counts["sent"] += len(flow.Sends)
	for index, send := range flow.Sends {
		reference := Reference{FlowIndex: flowIndex, SendIndex: uint32(index)}
		if send.AnswerCount != 1 {
			c.failSend("answer_count", reference, "it got %d answers", send.AnswerCount)
		}
		if send.Result == ResultUnknownFate {
			c.report.Counts["unknown_fates"]++
			if entry := c.getExecution(reference); entry != nil {
				sequences = append(sequences, entry.Sequence)
			}
		}
		if send.Result != ResultSaved {
			continue
		}
		sequences = append(sequences, send.Sequence)
		if send.Kind != KindIdempotent {
			var channel uint32
			if isOrderPerChannel {
				channel = send.Channel
			}
			if lastSequence := max(lastSequences[channel], lastSequences[0]); send.Sequence < lastSequence || send.AnsweredAt < lastAnsweredAt {
				c.failSend("saved_out_of_order", reference, "it was saved or answered before the earlier send with sequence %d", lastSequence)
			}
			lastSequences[channel] = send.Sequence
			lastAnsweredAt = send.AnsweredAt
		}
		c.checkSaved(reference)
	}
	slices.Sort(sequences)
	for index := 1; index < len(sequences); index++ {
		if sequences[index] == sequences[index-1] {
			c.fail("id_reused", "two sends have the ID %s/%s/inbox/%d", flow.Source, flow.Destination, sequences[index])
		}
	}
}

func (c *checker) checkSaved(reference Reference) {
	flow, send := c.getSend(reference)
	if send.HasForeignID || send.Sequence == 0 {
		c.failSend("wrong_id", reference, "the source returned an ID outside the stream")
	}
	if elapsed := send.AnsweredAt - send.SentAt; elapsed < flow.SourceFinality-c.tolerance {
		c.failSend("saved_before_final", reference, "it was reported saved after %v; the finality delay is %v", elapsed, flow.SourceFinality)
	}
	if send.Kind == KindImpossibleTimeout {
		c.failSend("impossible_deadline_saved", reference, "its timeout is %v, and the floor %v", send.Timeout, flow.Floor)
	}
	verdict := c.getVerdict(reference)
	if c.isLost(reference, runEnd) {
		c.report.Counts["named_by_a_restore"]++
	}
	if verdict == "" {
		if !c.lacksOutcomeByRestore(reference) {
			c.failSend("no_outcome", reference, "it has no inbox entry and no verdict after the drain")
		}
		return
	}
	c.report.Counts[verdict]++
	isJustified := isExecuted(verdict) || verdict == verdictExpired && send.Kind == KindShortTimeout ||
		verdict == verdictCancelled && (send.Kind == KindCancelled || flow.IsCancelledByRetirement && !flow.EarlyCancellations[send.Sequence]) ||
		verdict == verdictChannelClosed && send.Channel != 0
	if !isJustified {
		c.failSend("failed_without_cause", reference, "its verdict is %s", verdict)
	}
}

// channelState summarizes the sends of an ordered channel so far.
type channelState struct {
	lastCursor uint64
	// hasGap is set after a saved or keyed message that did not execute, hasFailure after one that failed,
	// and hasUnknownFate after one that may have been saved and did not execute, or whose decision a restore has lost.
	hasGap, hasFailure, hasUnknownFate bool
}

func (c *checker) checkChannels(flowIndex uint32) {
	channels := map[uint32]channelState{}
	for index, send := range c.Flows[flowIndex].Sends {
		if send.Channel == 0 {
			continue
		}
		reference := Reference{FlowIndex: flowIndex, SendIndex: uint32(index)}
		state := channels[send.Channel]
		verdict := c.getVerdict(reference)
		if entry := c.getExecution(reference); entry != nil {
			if entry.Cursor < state.lastCursor {
				c.failSend("executed_out_of_order", reference, "it has cursor %d, and a predecessor %d", entry.Cursor, state.lastCursor)
			}
			state.lastCursor = entry.Cursor
		}
		switch {
		case isExecuted(verdict) && state.hasGap:
			c.failSend("gap_skipped", reference, "it executed, but a predecessor on channel %d did not", send.Channel)
		case verdict == verdictChannelClosed && !state.hasFailure && !state.hasUnknownFate:
			c.failSend("closed_without_failure", reference, "no predecessor on channel %d failed", send.Channel)
		}
		if !isExecuted(verdict) {
			// Only the main producer has ContinueAfterRefusal, so a keyed batch must not pass an unsaved message either.
			state.hasGap = state.hasGap || send.Result == ResultSaved || send.Kind == KindIdempotent
			state.hasFailure = state.hasFailure || verdict != ""
			state.hasUnknownFate = state.hasUnknownFate || send.Result == ResultUnknownFate
		}
		state.hasUnknownFate = state.hasUnknownFate || c.isDecisionLost(reference, runEnd)
		channels[send.Channel] = state
	}
}
