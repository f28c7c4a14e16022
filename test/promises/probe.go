package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/verifier"
)

const (
	// The interval between the statuses of a message starts at minPollInterval and grows by half.
	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 30 * time.Second
	retryInterval   = time.Second
	// unsavedOffset, added to a sequence, gives one that no stream reaches.
	unsavedOffset = 1 << 40
)

// isTransient reports whether err says only that a ledger did not answer, or awaits its restore, which it records.
func (r *recorder) isTransient(err error) bool {
	code := ir.GetCode(err)
	if code == ir.CodeRolledBack {
		r.rollbackError.Store(&err)
	}
	return code == ir.CodeUnavailable || code == ir.CodeOverloaded || code == ir.CodeRateLimited || code == ir.CodeRolledBack
}

// retryRead repeats read while its error is transient and ctx lasts.
func (r *recorder) retryRead(ctx context.Context, read func() error) error {
	for {
		if err := read(); !r.isTransient(err) || !sleepFor(ctx, retryInterval) {
			return err
		}
	}
}

// sendRepeatedly sends message under one idempotency key: with firstTimeout, which provokes unknown
// fates, then from the second client, and after the outcome both unchanged and with another payload.
func (r *recorder) sendRepeatedly(ctx context.Context, reference Reference, message client.Message, firstTimeout time.Duration) {
	message.IdempotencyKey = r.formatKey(reference)
	send := func(ctx context.Context, sender *client.Client, isConflicting bool) (ir.MessageID, error) {
		id, err := sender.Send(ctx, r.flows[reference.FlowIndex].Source, message)
		appendLocked(r, &r.record.Repeats, Repeat{
			Reference:     reference,
			Result:        classifyResult(err),
			Sequence:      id.Sequence,
			IsConflicting: isConflicting,
		})
		return id, err
	}
	firstContext, cancel := context.WithTimeout(ctx, firstTimeout)
	id, err := send(firstContext, r.client, false)
	cancel()
	if err != nil {
		// A refusal of the repeat says nothing about an earlier call whose fate is unknown.
		if repeatID, repeatErr := send(ctx, r.repeatClient, false); classifyResult(repeatErr) != ResultRefused {
			id, err = repeatID, repeatErr
		}
	}
	r.recordAnswer(reference, id, err)
	if err != nil {
		return
	}
	r.followMessage(ctx, reference, id, KindIdempotent)
	_, _ = send(ctx, r.repeatClient, false) // send records the result.
	message.Payload = append(slices.Clone(message.Payload), 0)
	_, _ = send(ctx, r.repeatClient, true) // send records the result.
}

// followMessage records a saved message's statuses until one after its outcome, and its proof.
func (r *recorder) followMessage(ctx context.Context, reference Reference, id ir.MessageID, kind Kind) {
	if kind == KindCancelled {
		r.flows[reference.FlowIndex].cancelRequests.Store(id.Sequence, true)
		_ = r.client.Cancel(ctx, id) // Whether or not the request is saved, either outcome is valid.
	}
	if kind == KindPlain {
		unsaved := ir.MessageID{Stream: id.Stream, Sequence: id.Sequence + unsavedOffset}
		if _, err := r.client.GetStatus(ctx, unsaved); err == nil {
			appendLocked(r, &r.record.UnsavedAnswers, r.client.FormatMessageID(unsaved))
		}
	}
	for interval := minPollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		if isTerminal, _ := r.recordStatus(ctx, reference, id); isTerminal { // The final read reports a lasting error.
			break
		}
		if !sleepFor(ctx, interval) {
			return
		}
	}
	r.recordProof(ctx, reference, id)
	if sleepFor(ctx, retryInterval) {
		_, _ = r.recordStatus(ctx, reference, id) // The final read reports a lasting error.
	}
}

// sampleEntry starts, for EntryReadRate entries per second, a status on every reader and a proof. A
// lagging replica has not applied the entry's block yet, so a read that is not linearizable misses the outcome.
func (r *recorder) sampleEntry(ctx context.Context, entry Entry) {
	if entry.IsForeign || entry.HasForeignID || rand.Float64()*(r.options.Rate+r.options.KeyedRate) >= r.options.EntryReadRate {
		return
	}
	id := ir.MessageID{Stream: r.flows[entry.FlowIndex].stream, Sequence: entry.Sequence}
	for _, reader := range r.readers {
		r.entryReads.Go(func() {
			_, _ = r.appendStatus(ctx, reader, &r.record.EntryStatuses, entry.Reference, id) // An error is no answer, so it cannot be stale.
		})
	}
	r.entryReads.Go(func() { r.recordProof(ctx, entry.Reference, id) })
}

func (r *recorder) chooseReader() *client.Client { return r.readers[rand.IntN(len(r.readers))] }

func (r *recorder) recordStatus(ctx context.Context, reference Reference, id ir.MessageID) (isTerminal bool, err error) {
	return r.appendStatus(ctx, r.chooseReader(), &r.record.Statuses, reference, id)
}

func (r *recorder) appendStatus(ctx context.Context, reader *client.Client, answers *[]StatusAnswer, reference Reference, id ir.MessageID) (isTerminal bool, err error) {
	answer := StatusAnswer{Reference: reference, AskedAt: r.getElapsed()}
	status, err := reader.GetStatus(ctx, id)
	answer.AnsweredAt, answer.IsUnknown = r.getElapsed(), ir.GetCode(err) == ir.CodeUnknownMessage
	if err != nil && !answer.IsUnknown {
		return false, err
	}
	if err == nil {
		if decision := status.Unconfirmed; decision != nil { // within the fault model it is this message's outcome
			answer.IsUnconfirmed = true
			answer.IsSourceUnreachable = status.State == client.StatePending && status.OutcomeUnknown &&
				slices.Contains(status.Unreachable, r.flows[reference.FlowIndex].Source)
			status.Verdict, status.Digest = decision.Verdict, decision.Digest
			status.State = client.State(ir.ParseVerdict(decision.Verdict).GetStatus())
		}
		answer.State = string(status.State)
		answer.Verdict = status.Verdict
		var digest ir.Hash
		_ = digest.UnmarshalText([]byte(status.Digest)) // A pruned digest is empty, and stays zero.
		answer.Digest, answer.NeedsResolution = newDigestPrefix(digest), status.BlockedBy == client.BlockedByOperator
		answer.IsExplained = status.At != "" && status.BlockedBy != "" && status.Reason != ""
		answer.IsDestinationUnreachable = status.OutcomeUnknown && slices.Contains(status.Unreachable, r.flows[reference.FlowIndex].Destination)
	}
	appendLocked(r, answers, answer)
	if answer.IsUnconfirmed && !answer.NeedsResolution { // The error makes the final read wait for a confirmed outcome.
		return true, ir.Errorf(ir.CodeUnavailable, "the source has not confirmed the outcome of %s", status.ID)
	}
	return answer.Verdict != "" || answer.IsUnknown || answer.NeedsResolution, nil
}

func (r *recorder) recordProof(ctx context.Context, reference Reference, id ir.MessageID) {
	var proof *ir.Proof
	err := r.retryRead(ctx, func() (err error) {
		proof, err = r.chooseReader().GetProof(ctx, id)
		return err
	})
	if err != nil && ctx.Err() != nil {
		r.addError("get the proof of %s: %v", r.client.FormatMessageID(id), err)
		return
	}
	answer := ProofAnswer{IsMissing: true, AnsweredAt: r.getElapsed()}
	if err == nil {
		answer, err = r.verifyProof(proof, id)
	}
	answer.Reference = reference
	if err != nil {
		answer.Error = err.Error()
	}
	appendLocked(r, &r.record.Proofs, answer)
}

func (r *recorder) verifyProof(proof *ir.Proof, id ir.MessageID) (ProofAnswer, error) {
	encoded, err := proofjson.Encode(r.genesis, proof)
	if err != nil {
		return ProofAnswer{}, err
	}
	if proof, err = proofjson.Parse(r.genesis, encoded); err != nil {
		return ProofAnswer{}, err
	}
	report, err := verifier.VerifyMessageProof(r.genesis, standard.NewSet(), proof, verifier.Expectation{AllowsUnbound: true})
	if err != nil {
		return ProofAnswer{}, err
	}
	answer := ProofAnswer{HasForeignID: report.ID != id, Verdict: report.Outcome.Verdict.String()}
	answer.Digest = newDigestPrefix(report.Digest)
	if report.Packet == nil {
		return answer, nil
	}
	header := report.Header
	answer.Checksum = computeChecksum(header.Sender, header.Channel, header.ChannelSequence != 0, report.Packet.Payload)
	answer.Deadline, answer.DecidedAt = header.Deadline.Std(), report.Checkpoint.Time.Std()
	for _, hop := range report.Packet.Hops() {
		profile := report.Registry.GetProfile(hop.Link)
		answer.Hops = append(answer.Hops, ProofHop{
			From: profile.From.Name, To: profile.To.Name, SentAt: hop.Checkpoint.Time.Std(), ReceivedAt: hop.ReceivedAt.Std(),
			Delay: (profile.From.FinalityDelay + profile.Link.ChallengeWindow).Std(),
		})
	}
	return answer, nil
}
