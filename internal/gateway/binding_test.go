package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

var hubStream = ir.Stream{Source: alpha, Destination: hub, Application: "script"}

// forgeHubMessages makes hub execute the sequences first to last of hubStream with the keys of the link's
// committee alone. Each attempt has the watermark settled.
func (f *fixture) forgeHubMessages(first, last, settled uint64) {
	f.t.Helper()
	link := f.GetLink("alpha", "hub").ID
	var packets []*ir.Packet
	for sequence := first; sequence <= last; sequence++ {
		header := ir.Header{ID: ir.MessageID{Stream: hubStream, Sequence: sequence}, Deadline: f.Now.Add(ir.Hour)}
		attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link), Settled: settled}
		packets = append(packets, ir.NewPacket(f.Registry.Network(), header.Append(nil), nil, attempt))
		if len(packets) == ir.MaxBatchPackets || sequence == last {
			f.deliverForged(link, packets...)
			packets = nil
		}
	}
}

// pruneHubDigests makes hub drop the digests up to sequence through with a forged watermark.
func (f *fixture) pruneHubDigests(through uint64) {
	settled := through + gateway.RetainedDigests
	f.forgeHubMessages(settled+1, settled+1, settled)
	f.Run(10 * ir.Second)
	f.hub.Execute(&ir.Call{Application: "script"})
}

func newHubSend(commands string) *ir.Send {
	return &ir.Send{Destination: hub, Application: "script", Payload: []byte(commands), Via: []ir.LedgerID{alpha, hub}}
}

func (f *fixture) getSourceStatus(id ir.MessageID) inspect.SourceStatus {
	f.t.Helper()
	status, err := f.Ledgers[id.Source-1].GetSourceStatus(id)
	expectCode(f.t, err, "")
	return status
}

func (f *fixture) expectEndorsed(statement ir.Status, expected bool) {
	f.t.Helper()
	if _, isEndorsed := f.Ledgers[statement.GetSigner()-1].Endorse(statement.Encode()); isEndorsed != expected {
		f.t.Fatalf("the endorsement of %+v is %t, expected %t", statement, isEndorsed, expected)
	}
}

func (f *fixture) waitForUnknownOutcome(id ir.MessageID) {
	f.t.Helper()
	f.RunUntil(2*ir.Minute, "an unknown outcome", func() bool { return f.getSourceStatus(id).NeedsResolution })
}

func (f *fixture) executeAsUser(operation ir.Operation) (err *ir.Error) {
	transaction := ir.ClientTransaction{
		Sender: "user", Producer: f.alpha.NewProducer(), Sequence: 1, Operations: []ir.Operation{operation},
	}
	expectCode(f.t, f.alpha.Submit(f.alpha.Sign(transaction), func(r ir.Response) { err = r.Results[0].Err }), "")
	f.alpha.WaitForResponses()
	return err
}

func TestForgedIDsFailGenuineMessagesUntilTheStreamIsAdvanced(t *testing.T) {
	f := newFixture(t)
	f.forgeHubMessages(1, 4096, 4096)
	f.RotateKeys(0, f.Registry.Records().KeySets...)
	f.Run(ir.Minute)

	ordered := newOrderedHubSend("set:genuine")
	id := f.alpha.Send(1, ordered)[0]
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictIDConflict, id)
	f.expectKeys(alpha, "outcome", "outcome/hub/1=id_conflict:;")
	f.expectKeys(hub, "genuine", "")
	expectCode(t, f.alpha.Execute(ordered)[0].Err, ir.CodeChannelClosed)
	f.expectEndorsed(ir.Status{ID: id, Verdict: ir.VerdictIDConflict, BySource: true}, true)
	f.expectEndorsed(ir.Status{ID: id, Verdict: ir.VerdictExecuted, BySource: true}, false)
	f.expectEndorsed(ir.Status{ID: id, Verdict: ir.VerdictIDConflict, Digest: f.getSourceStatus(id).Digest, BySource: true}, true)
	f.expectEndorsed(ir.Status{ID: id, Verdict: ir.VerdictIDConflict, Digest: ir.Hash{1}, BySource: true}, false)
	f.expectEndorsed(ir.Status{ID: id, Verdict: ir.VerdictExecuted, Digest: f.getSourceStatus(id).Digest}, false)
	f.expectEndorsed(ir.Status{ID: id, Verdict: ir.VerdictExecuted}, false)
	expectEqual(t, "the conflict sequence", f.alpha.GetOverview(f.Now).Streams[0].ConflictSequence, 1)

	advance := &ir.AdvanceStream{Destination: hub, Application: "script", Next: 4097}
	expectCode(t, f.executeAsUser(advance), ir.CodeUnauthorized)
	results := f.alpha.Execute(newHubSend(""), advance, newHubSend("set:genuine"))
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictIDConflict, results[0].Sent...)
	f.expectVerdict(ir.VerdictExecuted, ir.MessageID{Stream: hubStream, Sequence: 4097})
	f.expectKeys(hub, "genuine", "genuine=1;")
	overview := f.alpha.GetOverview(f.Now)
	expectEqual(t, "the conflict count", overview.Totals.IDConflicts, 2)
	expectEqual(t, "the number of listed streams", len(overview.Streams), 0)
}

func TestOneForgedMessageUnderACommitmentFailsOnlyItsID(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	link.IsCut = true
	ids := f.alpha.Send(9, newHubSend("return:result"))
	packets, err := ir.DecodeBundle(f.Registry.Network(), f.ReadDelivery(link.ID, 1).Body)
	expectEqual(t, "the error", err, nil)
	packets[4] = ir.NewPacket(f.Registry.Network(), packets[4].Header, []byte("return:result "), packets[4].Attempt)
	f.deliverForged(link.ID, packets...)
	link.IsCut = false
	f.Settle(ir.Minute)
	expectEqual(t, "the refusal count", f.countRefusals(alpha, ir.CodeInvalidOutcome), 1)
	f.expectVerdict(ir.VerdictIDConflict, ids[4])
	f.expectVerdict(ir.VerdictExecuted, append(ids[:4:4], ids[5:]...)...)
	f.expectKeys(alpha, "outcome/hub/9", "outcome/hub/9=executed:result;")
}

func TestPrunedDigestLeavesTheOutcomeToAnAdministrator(t *testing.T) {
	f := newFixture(t)
	f.forgeHubMessages(1, 1000, 0)
	f.forgeHubMessages(1002, 1000+gateway.RetainedDigests, 0)
	f.pruneHubDigests(1000)
	send := newHubSend("")
	send.Timeout = 5 * ir.Minute
	ids := f.alpha.Send(2, send)
	cancelled := &ir.Resolve{ID: ids[0], Outcome: ir.Outcome{Verdict: ir.VerdictCancelled}}
	expectCode(t, f.alpha.Execute(cancelled)[0].Err, ir.CodeInvalidArgument)
	f.waitForUnknownOutcome(ids[1])

	retryCount := f.alpha.GetOverview(f.Now).Totals.Retried
	f.RotateKeys(0, f.Registry.Records().KeySets...)
	f.Run(10 * ir.Minute)
	overview := f.alpha.GetOverview(f.Now)
	expectEqual(t, "the retry count", overview.Totals.Retried, retryCount)
	expectEqual(t, "the unknown count", overview.Streams[0].NeedsResolution, 2)
	f.expectKeys(alpha, "outcome", "")
	expectCode(t, f.alpha.Execute(&ir.Cancel{ID: ids[0]})[0].Err, ir.CodeInvalidArgument)
	expectCode(t, f.executeAsUser(cancelled), ir.CodeUnauthorized)

	later := f.alpha.Execute(&ir.AdvanceStream{Destination: hub, Application: "script", Next: 1001}, send)[1].Sent[0]
	filter := inspect.UnsettledFilter{NeedsResolutionOnly: true}
	listed := f.alpha.ListUnsettled(inspect.UnsettledCursor{}, 9, filter, f.Now)
	expectEqual(t, "the listed count", len(listed), 2)
	executed := &ir.Resolve{ID: ids[1], Outcome: ir.Outcome{Verdict: ir.VerdictExecuted, Result: []byte("checked")}}
	for index, result := range f.alpha.Execute(cancelled, executed, cancelled) {
		expectCode(t, result.Err, []ir.Code{"", "", ir.CodeAlreadySettled}[index])
	}
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, later)
	f.expectKeys(alpha, "outcome",
		"outcome/hub/1=cancelled:;outcome/hub/1001=executed:;outcome/hub/2=executed:checked;")
	expectEqual(t, "IsResolved", f.getSourceStatus(ids[1]).IsResolved, true)
	f.expectEndorsed(ir.Status{ID: ids[1], Verdict: ir.VerdictExecuted, BySource: true}, false)
	expectEqual(t, "the backlog", f.alpha.GetOverview(f.Now).BacklogBytes, 0)
}

func TestResultReleasedByAForgedWatermarkIsNotReportedAsEmpty(t *testing.T) {
	for name, delay := range map[string]ir.Duration{"before the acknowledgement": 0, "after its loss": 3 * ir.Second} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.GetLink("hub", "alpha").Filter = func(packet *ir.Packet) bool {
				return delay == 0 || packet.Attempt.Number > 1
			}
			f.alpha.Send(1, newHubSend(""))
			f.Settle(ir.Minute) // the next acknowledgement is a whole interval away
			ids := f.alpha.Send(2, newHubSend("return:result"))
			f.RunUntil(ir.Second, "the execution", func() bool { return f.getVerdict(ids[1]) != 0 })
			f.Run(delay)
			f.forgeHubMessages(3, 3, 2)
			f.waitForUnknownOutcome(ids[0])
			f.Run(ir.Minute)
			f.expectKeys(alpha, "outcome", "outcome/hub/1=executed:;outcome/hub/3=executed:result;")
		})
	}
}

func TestUnboundAcknowledgementSettlesNothingButAMatchStillDoes(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	link.IsCut = true
	id := f.alpha.Send(1, newHubSend("return:result"))[0]
	failed := []ir.OutcomeRange{{First: 1, Count: 1, Outcome: ir.Outcome{Verdict: ir.VerdictExpired}}}
	settlement := ir.GetSettlementLink(hub, alpha)
	f.deliverForged(settlement,
		f.newForgedPacket(settlement, ir.KindAcknowledge, "script", 0, ir.EncodeAcknowledgementV1(failed)))
	f.waitForUnknownOutcome(id)
	link.IsCut = false
	f.Settle(ir.Minute)
	f.expectKeys(alpha, "outcome", "outcome/hub/1=executed:result;")
}

func TestOutcomesOfRulesVersion1CountOnlyForMessagesSavedBeforeTheUpgrade(t *testing.T) {
	for name, isLost := range map[string]bool{"acknowledgement in flight": false, "acknowledgement lost": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.alpha.HasRulesV1, f.hub.HasRulesV1 = true, true
			forward, reverse := f.GetLink("alpha", "hub"), f.GetLink("hub", "alpha")
			reverse.IsCut = true
			decided := f.alpha.Send(1, newHubSend("return:decided"))[0]
			f.RunUntil(3*ir.Second, "the acknowledgement", func() bool { return len(f.hub.ListOutboxes()) > 0 })
			forward.IsCut = true
			f.alpha.Send(1, newHubSend("return:saved"))
			settlement := ir.GetSettlementLink(alpha, hub)
			f.deliverForged(settlement, f.newForgedPacket(settlement, ir.KindExpire, "script", 3, nil))

			f.alpha.HasRulesV1, f.hub.HasRulesV1, forward.IsCut, reverse.IsCut = false, false, false, false
			reverse.Filter = func(packet *ir.Packet) bool { return !isLost || packet.Attempt.Number > 1 }
			ids := f.alpha.Send(2, newHubSend("return:new"))
			f.Run(ir.Second)
			expectEqual(t, "settled by version 1", f.getSourceStatus(decided).Verdict != 0, !isLost)
			f.waitForUnknownOutcome(ids[0])
			f.Run(ir.Minute)
			f.expectKeys(alpha, "outcome",
				"outcome/hub/1=executed:decided;outcome/hub/2=executed:saved;outcome/hub/4=executed:new;")
			f.expectEndorsed(ir.Status{ID: decided, Verdict: ir.VerdictExecuted}, true)
			f.expectEndorsed(ir.Status{ID: ids[1], Verdict: ir.VerdictExecuted}, false)
		})
	}
}

func TestAdvanceKeepsUnsettledMessagesAndGivesNoSkippedID(t *testing.T) {
	const next = 1 << 30
	f := newFixture(t)
	f.dropFirstAttempts(2)
	ids := f.alpha.Send(3, newSend(beta))
	for advance, expected := range map[ir.AdvanceStream]ir.Code{
		{Destination: beta, Application: "script", Next: next}:      "",
		{Destination: beta, Application: "script", Next: 2}:         "",
		{Destination: beta, Application: "script", Next: 1<<64 - 1}: ir.CodeInvalidArgument,
		{Destination: beta, Application: "other", Next: next}:       ir.CodeUnknownApplication,
		{Destination: alpha, Application: "script", Next: next}:     ir.CodeUnknownLedger,
	} {
		results := f.alpha.Post(&advance)
		t.Cleanup(func() { expectCode(t, results[0].Err, expected) })
	}
	ids = append(ids, f.alpha.Send(2000, newSend(beta))...)
	expectEqual(t, "the first sequence after the advance", ids[3].Sequence, next)
	expectEqual(t, "the unsettled count", f.alpha.GetOverview(f.Now).Streams[0].Unsettled, 2003)
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
	skipped := ir.MessageID{Stream: ids[0].Stream, Sequence: 4}
	_, err := f.alpha.GetSourceStatus(skipped)
	expectCode(t, err, ir.CodeUnknownMessage)
	f.expectEndorsed(ir.Status{ID: skipped, Verdict: ir.VerdictExecuted, BySource: true}, false)
}

func TestAcknowledgementTakesLessThanAByteAMessage(t *testing.T) {
	const messageCount = 4000
	f, size := newFixture(t), 0
	f.GetLink("hub", "alpha").Filter = func(packet *ir.Packet) bool {
		size += len(packet.Payload)
		return true
	}
	f.alpha.Send(messageCount, newHubSend(""))
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
	if t.Logf("%d bytes acknowledge %d messages", size, messageCount); size == 0 || size > messageCount/4 {
		t.Fail()
	}
}

func newOrderedHubSend(commands string) *ir.Send {
	send := newHubSend(commands)
	send.Channel, send.Ordered = "orders", true
	return send
}

func TestForgedExecutionDoesNotReleaseTheSuccessorOfAGenuineMessage(t *testing.T) {
	f := newFixture(t)
	f.forgeHubMessages(1, 1, 0)
	ids := f.alpha.Send(2, newOrderedHubSend("set:genuine"))
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictIDConflict, ids[0])
	f.expectVerdict(ir.VerdictChannelClosed, ids[1])
	f.expectKeys(hub, "genuine", "")
}

func TestSuccessorOfAnUnknownOutcomeFollowsTheResolution(t *testing.T) {
	for _, verdict := range []ir.Verdict{ir.VerdictExecuted, ir.VerdictCancelled} {
		t.Run(verdict.String(), func(t *testing.T) {
			f := newFixture(t)
			f.forgeHubMessages(1, 1000+gateway.RetainedDigests, 0)
			f.pruneHubDigests(1000)
			advance := &ir.AdvanceStream{Destination: hub, Application: "script", Next: 1 << 20}
			results := f.alpha.Execute(newOrderedHubSend(""), advance, newOrderedHubSend(""))
			predecessor, successor := results[0].Sent[0], results[2].Sent[0]
			f.waitForUnknownOutcome(predecessor)
			f.Run(ir.Minute)
			expectEqual(t, "the successor's verdict", f.getVerdict(successor), 0)
			expectCode(t, f.alpha.Execute(&ir.Resolve{ID: predecessor, Outcome: ir.Outcome{Verdict: verdict}})[0].Err,
				"")
			f.Settle(2 * ir.Minute)
			f.expectVerdict(verdict, successor)
		})
	}
}

func TestForgedWaitingMessagesDoNotOutliveRevocation(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	var packets []*ir.Packet
	for sequence, predecessor := range []uint64{2: 1, 3: 2, 9: 1} {
		header := ir.Header{
			ID:     ir.MessageID{Stream: hubStream, Sequence: uint64(sequence)},
			Sender: "admin", Channel: "orders", ChannelSequence: predecessor + 1, Deadline: f.Now.Add(ir.Hour),
			Extension: ir.HeaderExtension{ApplicationVersion: 1, Predecessor: predecessor,
				PredecessorDigest: ir.Hash{1}},
		}
		if attempt := (ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link.ID)}); predecessor > 0 {
			packets = append(packets,
				ir.NewPacket(f.Registry.Network(), header.Append(nil), []byte("set:forged"), attempt))
		}
	}
	f.deliverForged(link.ID, packets...)
	link.Filter = func(packet *ir.Packet) bool { return readHeader(packet).ID.Sequence > 1 }
	results := f.alpha.Execute(repeatSend(3, newOrderedHubSend(""))...)
	waiting := f.hub.GetDestinationStatus(results[1].Sent[0])
	expectEqual(t, "the waiting digest", waiting.GetDigest(), packets[0].Digest)
	expectEqual(t, "the genuine message's packet", waiting.Match(results[1].Digests[0]).Packet, nil)
	f.RotateKeys(0, f.Registry.Records().KeySets...)
	f.Run(20 * ir.Second)
	link.Filter = nil
	f.Settle(2 * ir.Minute)
	for _, result := range results {
		f.expectVerdict(ir.VerdictExecuted, result.Sent...)
	}
	f.expectKeys(hub, "forged", "")
}
