package promises

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// checkStatuses also collects each message's first verdict.
func (c *checker) checkStatuses() {
	c.report.Counts["statuses"] = len(c.Statuses)
	c.report.Counts["entry_statuses"] = len(c.EntryStatuses)
	for _, status := range slices.Concat(c.Statuses, c.EntryStatuses) {
		c.checkDigest(status.Reference, "status", status.Digest)
		switch {
		case status.NeedsResolution && c.mayNeedResolution(status.Reference, status.AnsweredAt):
			if status.Verdict != "" {
				c.checkTerminal(status)
			}
		case status.IsUnknown && c.isSaveLost(status.Reference, status.AnsweredAt):
			if c.getExecution(status.Reference) != nil && !c.isDecisionLost(status.Reference, status.AnsweredAt) {
				c.failSend("saved_yet_unknown", status.Reference, "it executed, and a status at %v says to send it again", status.AnsweredAt)
			}
		case status.NeedsResolution:
			c.failSend("outcome_unknown", status.Reference, "at %v it waited for an administrator", status.AnsweredAt)
		case status.IsUnknown:
			c.failSend("saved_yet_unknown", status.Reference, "a status at %v returned unknown_message", status.AnsweredAt)
		case status.IsUnconfirmed && !status.IsSourceUnreachable:
			c.failSend("status_malformed", status.Reference, "at %v it was unconfirmed without an unreachable source",
				status.AnsweredAt)
		case status.Verdict == "":
			c.checkPending(status)
		default:
			c.checkTerminal(status)
		}
	}
}

// checkDigest requires an answer of the named kind to be about the message that was sent.
func (c *checker) checkDigest(reference Reference, kind string, digest DigestPrefix) {
	if _, send := c.getSend(reference); digest != 0 && send.Digest != 0 {
		c.report.Counts["compared_digests"]++
		if digest != send.Digest {
			c.failSend("other_message", reference, "its %s has the digest %016x, expected %016x", kind, digest,
				send.Digest)
		}
	}
}

func (c *checker) checkPending(status StatusAnswer) {
	if status.State != "pending" || !status.IsExplained {
		c.failSend("status_malformed", status.Reference, "the status %q has no verdict and no location, blocker or reason", status.State)
	}
	entry := c.getExecution(status.Reference)
	switch {
	case c.verdicts[status.Reference] == "" && (entry == nil || entry.SeenAt > status.AskedAt):
	case status.IsDestinationUnreachable:
		// The status says that the outcome is unknown, so it does not contradict the observed one.
		c.report.Counts["pending_without_destination"]++
	case c.isDecisionLost(status.Reference, status.AnsweredAt):
	default:
		c.failSend("status_regressed", status.Reference, "it was pending at %v, after its outcome was observed", status.AskedAt)
	}
}

func (c *checker) checkTerminal(status StatusAnswer) {
	_, send := c.getSend(status.Reference)
	expectedState := "failed"
	if isExecuted(status.Verdict) {
		expectedState = "executed"
	}
	if status.State != expectedState {
		c.failSend("status_malformed", status.Reference, "the status %q has the verdict %s", status.State, status.Verdict)
	}
	if first := c.verdicts[status.Reference]; first == "" {
		c.verdicts[status.Reference] = status.Verdict
	} else if first != status.Verdict {
		c.failSend("verdict_changed", status.Reference, "its verdict was %s, then %s", first, status.Verdict)
	}
	switch isInInbox := c.getExecution(status.Reference) != nil; {
	case isInInbox && status.Verdict != verdictExecuted:
		c.failSend("failed_yet_executed", status.Reference, "it is in the inbox, with the verdict %s", status.Verdict)
	case !isInInbox && status.Verdict == verdictExecuted && !c.isDecisionLost(status.Reference, runEnd):
		c.failSend("executed_yet_missing", status.Reference, "it is executed, but not in the inbox")
	}
	elapsed := status.AnsweredAt - send.SentAt
	if isExecuted(status.Verdict) && c.isBelowFloor(status.Reference, status.AnsweredAt) {
		c.failSend("executed_before_floor", status.Reference, "its status was executed after %v", elapsed)
	}
	if status.Verdict == verdictExpired && elapsed < send.Timeout-2*c.tolerance {
		c.failSend("expired_before_deadline", status.Reference, "its status was expired after %v; its timeout is %v", elapsed, send.Timeout)
	}
}

func (c *checker) checkProof(proof ProofAnswer) {
	c.report.Counts["proofs"]++
	if proof.IsMissing && c.isLost(proof.Reference, proof.AnsweredAt) {
		return
	}
	if proof.Error != "" {
		c.failSend("proof_invalid", proof.Reference, "%s", proof.Error)
		return
	}
	c.checkDigest(proof.Reference, "proof", proof.Digest)
	_, send := c.getSend(proof.Reference)
	if verdict := c.getVerdict(proof.Reference); proof.HasForeignID || proof.Verdict != verdict || len(proof.Hops) > 0 && proof.Checksum != send.Checksum {
		c.failSend("proof_mismatch", proof.Reference, "the proof has another ID, message or verdict (%s, expected %s)", proof.Verdict, verdict)
	}
	if len(proof.Hops) == 0 {
		c.report.Counts["status_proofs"]++
		return
	}
	c.checkHops(proof)
	// The deadline is the time of the send's block plus the timeout. That block may follow the answer "unknown fate".
	savedAt := proof.Deadline.Add(-send.Timeout).Sub(c.Start)
	if savedAt < send.SentAt-c.tolerance || send.Result != ResultUnknownFate && savedAt > send.AnsweredAt+c.tolerance {
		c.failSend("wrong_deadline", proof.Reference, "its deadline implies a block at %v, outside [%v, %v]", savedAt, send.SentAt, send.AnsweredAt)
	}
	switch lateness := proof.DecidedAt.Sub(proof.Deadline); {
	case isExecuted(proof.Verdict) && lateness > 0:
		c.failSend("executed_after_deadline", proof.Reference, "it executed %v after its deadline", lateness)
	case proof.Verdict == verdictExpired && lateness < 0:
		c.failSend("expired_before_deadline", proof.Reference, "it expired %v before its deadline", -lateness)
	}
}

func (c *checker) checkHops(proof ProofAnswer) {
	flow, _ := c.getSend(proof.Reference)
	ledger := flow.Source
	isBroken := len(proof.Hops) > ir.MaxHops
	visited := map[string]bool{ledger: true}
	var arrivedAt time.Time
	for index, hop := range proof.Hops {
		// A ledger receives and forwards a packet in one block.
		isBroken = isBroken || hop.From != ledger || visited[hop.To] || index > 0 && !hop.SentAt.Equal(arrivedAt)
		ledger = hop.To
		arrivedAt = hop.ReceivedAt
		visited[hop.To] = true
		if elapsed := hop.ReceivedAt.Sub(hop.SentAt); elapsed < hop.Delay-c.tolerance {
			c.failSend("hop_too_early", proof.Reference, "hop %d took %v; its finality delay and window are %v", index+1, elapsed, hop.Delay)
		}
	}
	if isBroken || ledger != flow.Destination {
		c.failSend("path_broken", proof.Reference, "its hops are %v", proof.Hops)
	}
}
