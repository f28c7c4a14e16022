package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestSpilledMessageSettlesAfterLaterMessages(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	spilled, send := f.alpha.Send(1, newPinnedSend(0))[0], newSend(beta)
	send.Via = []ir.LedgerID{alpha, bypass, beta}
	later := f.alpha.Send(3000, send)
	f.Run(10 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, later...)
	overdue := f.alpha.ListUnsettled(inspect.UnsettledCursor{}, 10, inspect.UnsettledFilter{OverdueOnly: true}, f.Now)
	expectEqual(t, "the unsettled message", overdue[0].Header.ID, spilled)
	expectCode(t, f.alpha.Execute(&ir.Retry{ID: spilled, Via: send.Via})[0].Err, "")
	f.Finish(10 * ir.Second)
	for _, id := range []ir.MessageID{spilled, later[0], later[2999]} {
		expectEqual(t, "the proof's hop count", len(f.Verify(f.Prove(id)).Hops), 2)
	}
}

func TestPruningStaysBehindArchiveAndLeavesStatusProofs(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.HistoryBytes = 4 << 10 })
	expectCode(t, f.beta.Execute(&ir.Archive{Index: 1})[0].Err, ir.CodeInvalidArgument)
	expectCode(t, f.beta.Execute(&ir.Archive{})[0].Err, "")
	first := f.alpha.Send(1, newSend(beta))[0]
	f.runLoad(6*ir.Second, 1, newSend(beta))
	f.Settle(ir.Minute)
	expectEqual(t, "the first retained record", f.beta.ReadLog(inspect.LogHistory, 0, 0).First, 1)
	f.Run(5 * ir.Second)
	expectCode(t, f.beta.Execute(&ir.Archive{Index: 10})[0].Err, "")
	expectEqual(t, "the first retained record", f.beta.ReadLog(inspect.LogHistory, 0, 0).First, 11)
	for sequence := uint64(1); sequence <= 12; sequence++ {
		proof := f.Prove(ir.MessageID{Stream: first.Stream, Sequence: sequence})
		expectEqual(t, "whether the proof is a status", proof.Status != nil, sequence <= 10)
		expectEqual(t, "the proved verdict", f.Verify(proof).Outcome.Verdict, ir.VerdictExecuted)
	}
	for _, statement := range []ir.Statement{
		ir.Status{ID: first, Verdict: ir.VerdictExpired}, ir.Status{ID: ir.MessageID{Stream: first.Stream, Sequence: 99}, Verdict: ir.VerdictExecuted},
		ir.Cursor{Link: f.GetLink("hub", "beta").ID, Sequence: 999}, ir.Checkpoint{Ledger: beta, Height: 1, Time: 1},
	} {
		if _, ok := f.beta.Endorse(statement.Encode()); ok {
			t.Fatalf("the false statement %+v is endorsed", statement)
		}
	}
	f.Finish(ir.Minute)
}

func TestPrunedCheckpointIsThatOfTheLastPrunedRecord(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.HistoryBytes = 256 })
	expectCode(t, f.beta.Execute(&ir.Archive{})[0].Err, "")
	f.runLoad(2*ir.Second, 1, newSend(beta))
	f.Settle(ir.Minute)
	expectEqual(t, "the checkpoint before any pruning", f.beta.GetPrunedCheckpoint(), ir.Checkpoint{})
	records := f.beta.ReadLog(inspect.LogHistory, 0, 1<<30).Records
	for _, index := range []int{1, 10, len(records)} {
		f.Run(5 * ir.Second)
		expectCode(t, f.beta.Execute(&ir.Archive{Index: uint64(index)})[0].Err, "")
		expected, err := ir.DecodeHistoryCheckpoint(records[index-1])
		expectEqual(t, "the decoding error", err, nil)
		expectEqual(t, "the pruned checkpoint", f.beta.GetPrunedCheckpoint(), expected)
	}
}

func TestStalledArchiveDelaysOutcomesAndLosesNoJourney(t *testing.T) {
	const quota, limit = 256, 64 * 256
	for _, remedy := range []string{"archive", "detach", "raise the quota"} {
		t.Run(remedy, func(t *testing.T) {
			f := newFixture(t)
			f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.HistoryBytes = quota })
			expectCode(t, f.beta.Execute(&ir.Archive{})[0].Err, "")
			var ids []ir.MessageID
			for range 20 {
				ids = slices.Concat(ids, f.alpha.Send(1, newSend(beta)), f.alpha.Send(1, newOrderedSend("c")))
			}
			expiring, transit, outgoing := f.alpha.Send(1, newPinnedSend(5*ir.Second)), f.alpha.Send(1, newSend(gamma)), f.beta.Send(1, newSend(alpha))
			f.Run(ir.Minute)
			history := f.beta.GetOverview(f.Now).History
			expectEqual(t, "the first retained record", history.First, 1)
			expectEqual(t, "the first proof's hop count", len(f.Verify(f.Prove(ids[0])).Hops), 2)
			if history.Bytes < limit || history.Bytes > limit+1024 {
				t.Fatalf("the history holds %d bytes, expected %d plus at most one record", history.Bytes, limit)
			}
			expectEqual(t, "the last message's verdict", f.getVerdict(ids[len(ids)-1]), 0)
			expectEqual(t, "whether a refusal is logged", f.countRefusals(beta, ir.CodeBacklogFull) > 0, true)
			f.expectVerdict(ir.VerdictExecuted, ids[0], transit[0], outgoing[0])

			switch remedy {
			case "archive":
				expectCode(t, f.beta.Execute(&ir.Archive{Index: history.Next - 1})[0].Err, "")
			case "detach":
				expectCode(t, f.beta.Execute(&ir.DetachArchive{})[0].Err, "")
			default: // 64 times this quota overflows.
				f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.HistoryBytes = 1 << 60 })
			}
			direct := f.hub.Send(1, newSend(beta))[0]
			f.RunUntil(ir.Second, "a new message executes without a retry", func() bool { return f.getVerdict(direct) == ir.VerdictExecuted })
			f.Finish(5 * ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, ids...)
			f.expectVerdict(ir.VerdictExpired, expiring...)
		})
	}
}

func TestListUnsettledPages(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	var expected, listed []ir.MessageID
	for _, send := range []*ir.Send{newSend(gamma), newPinnedSend(0), newSend(hub), newPinnedSend(ir.Minute), newPinnedSend(0)} {
		expected = append(expected, f.alpha.Send(5, send)...)
	}
	readPage := func(after inspect.UnsettledCursor) []inspect.SourceStatus {
		return f.alpha.ListUnsettled(after, 3, inspect.UnsettledFilter{}, f.Now)
	}
	for page := readPage(inspect.UnsettledCursor{}); len(page) > 0; page = readPage(page[len(page)-1].Cursor) {
		for _, status := range page {
			listed = append(listed, status.Header.ID)
		}
	}
	if !slices.Equal(listed, expected) {
		t.Fatalf("the pages hold %v, expected %v", listed, expected)
	}
	countOverdue := func(now ir.Time) int {
		filter := inspect.UnsettledFilter{OverdueOnly: true}
		return len(f.alpha.ListUnsettled(inspect.UnsettledCursor{}, 99, filter, now))
	}
	expectEqual(t, "the overdue count", countOverdue(f.Now), 0)
	expectEqual(t, "the later overdue count", countOverdue(f.Now.Add(ir.Minute)), 25)
	f.hub.IsDown = false
	f.Finish(ir.Minute)
}

func TestFindArrivalFollowsMessage(t *testing.T) {
	f := newFixture(t)
	f.runLoad(ir.Second, 1, newSend(hub))
	id := f.alpha.Send(1, newSend(gamma))[0]
	status, _ := f.alpha.GetSourceStatus(id)
	height, path := status.Attempts[0].Height, status.Attempts[0].Path
	expectEqual(t, "the arrival before the delivery", f.hub.FindArrival(path[0], height), inspect.Arrival{})
	f.Finish(ir.Minute)
	for _, link := range path.Links() {
		height = f.Ledgers[f.Registry.GetProfile(link).To.ID-1].FindArrival(link, height).Height
	}
	expectEqual(t, "the last arrival's height", height, f.GetLedger("gamma").GetDestinationStatus(id).Height)
}

func TestProducersAreForgotten(t *testing.T) {
	f := newFixture(t)
	transaction := ir.ClientTransaction{Sequence: 1, Operations: repeatSend(1, newSend(beta))}
	signed := f.alpha.Sign(transaction)
	expectCode(t, f.alpha.Submit(signed, func(ir.Response) {}), "")
	f.Settle(ir.Minute)
	f.Now = f.Now.Add(ir.ProducerRetention + ir.Hour)
	f.alpha.Execute()
	expectCode(t, f.alpha.Submit(signed, nil), ir.CodeTransactionExpired)
	expectEqual(t, "the saved count", f.Finish(ir.Minute).Saved, 1)
}

func TestOnlyItsOwnerMovesTheArchiveCursor(t *testing.T) {
	f := newFixture(t)
	f.runLoad(2*ir.Second, 1, newSend(beta))
	f.Settle(ir.Minute)
	for _, step := range []struct {
		operation      ir.Operation
		expectedCode   ir.Code
		expectedCursor uint64
	}{
		{&ir.Archive{Index: 3}, "", 4},
		{&ir.Archive{Index: 2, ID: "first"}, "", 3},
		{&ir.Archive{Index: 1, ID: "first"}, "", 3},
		{&ir.Archive{Index: 4, ID: "second"}, ir.CodeInvalidArgument, 3},
		{&ir.Archive{Index: 4}, ir.CodeInvalidArgument, 3},
		{&ir.Archive{Index: 1, ID: "second", ReplacesOwner: true}, "", 2},
		{&ir.Archive{Index: 4, ID: "first"}, ir.CodeInvalidArgument, 2},
		{&ir.DetachArchive{}, "", 0},
		{&ir.Archive{Index: 4, ID: "first"}, "", 5},
	} {
		expectCode(t, f.beta.Execute(step.operation)[0].Err, step.expectedCode)
		expectEqual(t, "the archive cursor", f.beta.GetOverview(f.Now).History.ArchiveCursor, step.expectedCursor)
	}
}
