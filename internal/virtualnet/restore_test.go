package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

func TestConflictOfEarlierIncarnationFreezesNothing(t *testing.T) {
	n := startPair(t, "light_client")
	n.restoreAlpha()
	lost := ir.Checkpoint{Ledger: alpha, Height: 9, Time: 1}
	replacement := ir.Checkpoint{Ledger: alpha, Height: 9, Time: 2}
	body := lightclient.EncodeConflict(
		lost, n.forgeCertificate(alpha, lost), replacement, n.forgeCertificate(alpha, replacement))
	link := n.Registry.GetOutbound(alpha)[0].ID
	n.requireCode(ir.CodeInvalidArgument, beta, &ir.ProtocolTransaction{Link: link, Body: body})
	n.exchangeMessages()
}

func TestRestoreWithEarlierBlockTimeFreezesNothing(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.World.RunFor(time.Minute)
	minLostTime := ir.Time(n.World.Now().UnixMilli())
	n.exchangeMessages()
	for _, name := range n.listReplicas(alpha) {
		n.World.SetClockOffset(name, -30*time.Second)
	}
	n.restartFrom(disks)
	n.restoreAlpha()
	id := n.saveMessage(alpha, "restored")
	if blockTime := n.getOverview(alpha).Time; blockTime >= minLostTime {
		t.Fatalf("alpha's block time is %d, expected one below %d", blockTime, minLostTime)
	}
	n.waitForExecution(id)
	if status := n.getOverview(beta).Inbound[0].Status; status.Counters["freezes"] > 0 {
		t.Errorf("the link from alpha has the status %+v, expected no freeze", status)
	}
}

func TestStreamEndsOfEarlierIncarnationAreRefused(t *testing.T) {
	n := startPair(t, "light_client")
	n.restoreAlpha()
	stale := n.GetGateway(beta).GetStreamEnds(alpha)
	n.exchangeMessages()
	n.signRestore(alpha)
	replayed := &ir.StreamEndsTransaction{StreamEnds: stale, Certificate: n.forgeCertificate(beta, stale)}
	n.requireCode(ir.CodeWrongEndpoint, alpha, replayed)
	replayed.StreamEnds.Incarnation++
	n.requireCode(ir.CodeInvalidSignature, alpha, replayed)
	if _, isEndorsed := n.GetGateway(beta).Endorse(replayed.StreamEnds.Encode()); isEndorsed {
		t.Errorf("beta endorses %+v", replayed.StreamEnds)
	}
}

func TestRepeatedCallbackSendsNothing(t *testing.T) {
	n := startPair(t, "light_client")
	first := n.saveMessage(alpha, "first")
	disks := n.backUpAlpha()
	n.waitUntil("the callback's message executes", func() bool { return n.getOverview(beta).Totals.Executed == 2 })
	n.restartFrom(disks)
	n.restoreAlpha()
	n.waitForExecution(first)
	n.World.RunFor(10 * time.Second)
	if source, destination := n.getOverview(alpha).Totals, n.getOverview(beta).Totals; destination.Executed != 2 ||
		source.CallbackErrors != 1 {
		t.Errorf("the totals are %+v and %+v, expected 1 callback error and 2 executions", source, destination)
	}
	n.saveMessage(alpha, "first")
	n.waitUntil("a new message's callback sends", func() bool { return n.getOverview(beta).Totals.Executed == 4 })
}

func TestTransactionsOfLostBlocksDoNotRunAgain(t *testing.T) {
	n := startPair(t, "light_client")
	signNext := func(previous *ir.ClientTransaction) *ir.ClientTransaction {
		next := *previous
		next.Sequence, next.Acknowledged = previous.Sequence+1, previous.Sequence
		digest, _ := next.Hash(n.Registry.Network())
		next.Signature = n.ClientKeys[next.Sender].Sign(digest)
		return &next
	}
	kept, lost := n.signSend(alpha, "kept producer"), n.signSend(alpha, "lost producer")
	n.requireCode("", alpha, kept)
	disks := n.backUpAlpha()
	for _, transaction := range []*ir.ClientTransaction{signNext(kept), lost, signNext(lost)} {
		n.requireCode("", alpha, transaction)
	}
	n.restartFrom(disks)
	n.restoreAlpha()
	n.requireCode("", alpha, kept)
	for _, transaction := range []*ir.ClientTransaction{signNext(kept), signNext(signNext(kept)), signNext(lost)} {
		n.requireCode(ir.CodeRolledBack, alpha, transaction)
	}
	fresh := n.signSend(alpha, "new producer")
	n.requireCode("", alpha, fresh)
	n.requireCode("", alpha, signNext(fresh))
	if saved := n.getOverview(alpha).Totals.Saved; saved != 3 {
		t.Errorf("alpha has saved %d messages, expected 1 of the backup and 2 of the new producer", saved)
	}
}

func TestWaitingMessageOfTheBackupDoesNotExecuteAgain(t *testing.T) {
	n := startPair(t, "light_client")
	id := n.saveMessage(beta, "deferred")
	n.World.RunFor(2 * time.Second)
	disks := n.backUpAlpha()
	n.waitForExecution(id)
	n.restartFrom(disks)
	n.restoreAlpha()
	n.World.RunFor(time.Minute)
	if overview := n.getOverview(alpha); overview.Totals.Executed+overview.Applications[0].DeferredCount > 0 {
		t.Errorf("alpha has %+v and %+v, expected no executed or deferred message",
			overview.Totals, overview.Applications)
	}
}

func TestOrderedChannelsAcrossRestore(t *testing.T) {
	n := startPair(t, "light_client")
	saveOrdered := func(source ir.LedgerID) ir.MessageID {
		send := &ir.Send{Destination: alpha + beta - source, Application: inbox.Name, Channel: "orders", Ordered: true}
		return n.submitTransaction(source, n.SignOperations(source, send)).Results[0].Sent[0]
	}
	requireVerdicts := func(expected map[ir.LedgerID]ir.Verdict) {
		t.Helper()
		for _, source := range []ir.LedgerID{alpha, beta} {
			id := saveOrdered(source)
			var status inspect.SourceStatus
			n.waitUntil("the message is settled", func() bool {
				status, _ = n.GetGateway(source).GetSourceStatus(id)
				return status.Verdict != 0
			})
			if status.Verdict != expected[source] {
				t.Fatalf("%s is %s, expected %s", n.Registry.FormatMessageID(id), status.Verdict, expected[source])
			}
		}
	}
	bothExecuted := map[ir.LedgerID]ir.Verdict{alpha: ir.VerdictExecuted, beta: ir.VerdictExecuted}
	requireVerdicts(bothExecuted)
	disks := n.backUpAlpha()
	requireVerdicts(bothExecuted)
	n.restartFrom(disks)
	saveOrdered(beta) // Its outcome becomes unknown.
	n.restoreAlpha()
	send := &ir.Send{Destination: beta, Application: inbox.Name, Channel: "orders", Ordered: true}
	err := n.submitTransaction(alpha, n.SignOperations(alpha, send)).Results[0].Err
	if err == nil || err.Code != ir.CodeRolledBack {
		t.Fatalf("the send on the backup's idle channel has the error %v, expected rolled_back", err)
	}
	n.reconcileAlpha(&ir.Reconcile{Channels: true})
	requireVerdicts(map[ir.LedgerID]ir.Verdict{alpha: ir.VerdictExecuted, beta: ir.VerdictChannelClosed})
}

func TestBothEndsRestoredTogether(t *testing.T) {
	n := startPair(t, "committee")
	n.exchangeMessages()
	disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta))...)
	n.exchangeMessages()
	n.restartFrom(disks)
	records := slices.Clone(n.Registry.Records().Ledgers)
	for index := range records {
		records[index].Incarnation++
	}
	n.installRevision(alpha, registry.Records{Ledgers: records})
	n.World.RunFor(20 * time.Second)
	if outbound, inbound := n.exchangeMessages(); min(outbound.Sequence, inbound.Sequence) <= ir.IncarnationSpan {
		t.Errorf("the sequences are %d and %d, expected two of incarnation 1", outbound.Sequence, inbound.Sequence)
	}
}

func TestClaimsOfLostBlocksAreNotChallenged(t *testing.T) {
	n := startPair(t, "optimistic")
	disks := n.backUpAlpha()
	watchers := n.Registry.GetOutbound(alpha)[0].KeySets[optimistic.RoleWatcher].Members
	for _, name := range watchers {
		n.World.Crash(name)
	}
	n.saveMessage(alpha, "lost")
	n.World.RunFor(time.Second)
	n.restartFrom(disks)
	n.restoreAlpha()
	n.waitUntil("beta has the revision", func() bool { return n.getOverview(beta).Revision == 1 })
	for _, name := range watchers {
		n.Start(name)
	}
	n.World.RunFor(10 * time.Second)
	counters := n.getOverview(beta).Inbound[0].Status.Counters
	if counters["claims"] != 1 || counters["challenges"] > 0 {
		t.Errorf("the link from alpha has the counters %v, expected 1 claim and no challenge", counters)
	}
}
