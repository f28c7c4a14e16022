package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func (f *fixture) countOutboxBatches() (count uint64) {
	for _, ledger := range f.Ledgers {
		for _, outbox := range ledger.ListOutboxes() {
			count += outbox.Next - outbox.First
		}
	}
	return count
}

// The stopped link is the second of the path.
func TestBacklogOfAnOutageWaitsAtItsSource(t *testing.T) {
	f := newTwinHubFixture(t)
	f.GetLedger("bypass").IsDown, f.beta.IsDown = true, true
	f.runLoad(100*ir.Second, 1, newSend(beta))
	expectAtMost(t, "the count of batches in outboxes", f.countOutboxBatches(), 100)
	expectEqual(t, "the flag of a withheld message", f.getSourceStatus(f.alpha.Send(1, newSend(beta))[0]).IsWithheld, true)
	f.beta.IsDown = false
	urgent := f.alpha.Send(1, newTimedSend("", 10*ir.Second))[0]
	f.Run(ir.Second)
	expectEqual(t, "the verdict of the new message", f.getVerdict(urgent), ir.VerdictExecuted)
	report := f.Finish(ir.Minute)
	expectEqual(t, "the execution count", report.Executed, report.Saved)
	expectAtMost(t, "the count of probes", report.Retries, 60)
	expectEqual(t, "the source's count of retries", f.countRetries(), report.Retries)
}

// The answer that refutes the reports takes two challenge windows.
func TestFalseStopOfEveryPathExpiresNoMessage(t *testing.T) {
	f := newTwinHubFixture(t)
	f.HasLinkReports = false
	f.reportLink("hub", "gamma", ir.LinkStalled, 0)
	f.reportLink("bypass", "gamma", ir.LinkStalled, 0)
	for round := range 100 {
		if round%50 == 0 { // Without traffic, no answer refutes a report and no timeout confirms it.
			f.Settle(5 * ir.Minute)
			f.Run(3 * ir.Minute)
		}
		for _, slack := range []ir.Duration{5 * ir.Second, ir.Minute, 140 * ir.Second, ir.Hour} {
			send := newTimedSend("", windowFloor+slack)
			send.Destination = gamma
			f.alpha.Post(send)
		}
		f.Run(4 * ir.Second)
	}
	f.Settle(5 * ir.Minute)
	expectEqual(t, "the failure count", f.GetLedger("gamma").GetOverview(f.Now).Totals.Failed, 0)
}

func TestHubThatStopsAgainAndAgainCausesOneRoundOfResends(t *testing.T) {
	f := newTwinHubFixture(t)
	link, otherLink := f.GetLink("hub", "beta"), f.GetLink("bypass", "beta")
	var firstCount uint64
	for round := range 8 { // The paths take turns, so each round has messages behind a stop.
		link.IsCut = true
		f.runLoad(5*ir.Second, 10, newSend(beta))
		link.IsCut = false
		f.runLoad(ir.Second, 10, newSend(beta))
		if link, otherLink = otherLink, link; round == 1 {
			firstCount = f.countRetries()
		}
	}
	expectAtMost(t, "the retry count after each link's first stop", f.Finish(ir.Minute).Retries-firstCount, 20)
}

// A client traces an attempt by the height of its block, which would lead it to a batch without the message.
func TestStatusOmitsAFirstAttemptThatWasNeverSent(t *testing.T) {
	f := newTwinHubFixture(t)
	sent := f.alpha.Send(1, newSend(beta))[0]
	expectEqual(t, "IsWithheld before the outage", f.getSourceStatus(sent).IsWithheld, false)
	f.GetLedger("bypass").IsDown, f.beta.IsDown = true, true
	f.runLoad(100*ir.Second, 1, newSend(beta))
	cancelled := f.alpha.Send(1, newSend(beta))[0]
	savedAt := f.getSourceStatus(cancelled).Attempts[0].Time
	expired := f.alpha.Send(40, newTimedSend("", 10*ir.Second))
	expectEqual(t, "the error of the cancellation", f.alpha.Execute(&ir.Cancel{ID: cancelled})[0].Err, nil)
	f.Run(11 * ir.Second)

	status := f.getSourceStatus(cancelled)
	expectEqual(t, "the attempt count after a cancellation", len(status.Attempts), 1)
	expectEqual(t, "the kind of the listed attempt", status.Attempts[0].Kind.String(), "cancel")
	expectEqual(t, "SavedAt after a cancellation", status.SavedAt, savedAt)
	expectEqual(t, "IsWithheld after a cancellation", status.IsWithheld, false)
	expectEqual(t, "whether StoppedLink is on the path", slices.Contains(status.Attempts[0].Path.Links(), status.StoppedLink), true)
	status = f.getSourceStatus(expired[len(expired)-1])
	expectEqual(t, "the attempt count after the deadline", len(status.Attempts), 1)
	expectEqual(t, "IsWithheld after the deadline", status.IsWithheld, true)
}
