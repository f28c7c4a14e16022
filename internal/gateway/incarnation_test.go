package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (f *fixture) signRestore(id ir.LedgerID) []byte {
	record := *f.Registry.GetLedger(id)
	record.Incarnation++
	return f.SignRevision(registry.Records{Ledgers: []registry.Ledger{record}}).Encode()
}

func TestStreamEndsAreRecordedForALedgerThatIsAddedAndRestoredInOneBlock(t *testing.T) {
	f := newFixture(t)
	added := *f.Registry.GetLedger(bypass)
	added.ID, added.Name, added.Validators = bypass+1, "added", "added-validators"
	validators := *f.Registry.GetValidators(bypass)
	validators.Name, validators.Members = added.Validators, []string{"added-1", "added-2", "added-3", "added-4"}
	records := registry.Records{Ledgers: []registry.Ledger{added}, KeySets: []registry.KeySet{validators}}
	for _, name := range validators.Members {
		records.Processes = append(records.Processes, registry.Process{
			Name: name, Role: registry.RoleReplica, Address: name + ":1", APIAddress: name + ":2",
		})
	}
	addition := f.SignRevision(records)
	extended, err := f.Registry.Apply(addition.Revision)
	expectEqual(t, "the addition's error", err, nil)
	f.Registry = extended
	f.alpha.Include(addition.Encode(), nil)
	f.alpha.Include(f.signRestore(added.ID), nil)
	f.Run(ir.Second)
	expectEqual(t, "the installed revision", f.alpha.GetRegistry().Revision(), 2)
	expectEqual(t, "the incarnation of the stream ends", f.alpha.GetStreamEnds(added.ID).Incarnation, 1)
}

func TestDestinationWithoutTheSecondRestoreRefusesItsIncarnation(t *testing.T) {
	f := newFixture(t)
	f.restoreAlpha()
	f.alpha.Send(2, newPinnedSend(ir.Hour))
	f.Settle(ir.Minute)
	f.alpha.Send(1, newPinnedSend(ir.Hour)) // Its watermark closes incarnation 0.
	f.Settle(ir.Minute)

	revision := f.signRestore(alpha)
	for _, ledger := range []*gatewaytest.Ledger{f.alpha, f.hub} {
		ledger.Include(revision, nil)
	}
	f.skipDefaultValidity()
	f.alpha.Send(1, newPinnedSend(ir.Hour))
	f.Run(3 * ir.Second)
	expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, 3)
	f.beta.Include(revision, nil)
	f.RunUntil(ir.Minute, "the execution", func() bool { return f.beta.GetOverview(f.Now).Totals.Executed == 4 })
}

func TestRestoredLedgerRefusesAFirstTransactionThatALostBlockCouldHaveApplied(t *testing.T) {
	f, call := newFixtureWithRules(t, 3), &ir.Call{Application: "script"}
	signedBefore := ir.ClientTransaction{Sender: "user", ValidUntil: f.Now.Add(ir.MaxValidity)}
	f.restoreAlpha()
	refusal := f.submitFirstTransaction(signedBefore, call)
	expectCode(t, refusal, ir.CodeRolledBack)
	expectEqual(t, "the remedy in "+refusal.Detail, strings.Contains(refusal.Detail, "--keys --sender user"), true)
	f.Now = signedBefore.ValidUntil.Add(-ir.Minute)
	expectCode(t, f.submitFirstTransaction(signedBefore, call), ir.CodeRolledBack)

	for name, accepted := range map[string]ir.ClientTransaction{
		"a transaction that is dated after the restore": {ValidUntil: signedBefore.ValidUntil, KeyCreatedAt: f.Now},
		"a validity that no lost block accepted":        {ValidUntil: f.Now.Add(ir.Hour)},
	} {
		expectEqual(t, name, f.submitFirstTransaction(accepted, call), nil)
	}
	f.alpha.Execute(&ir.Reconcile{Sender: "user", Keys: true})
	expectEqual(t, "a reconciled client's transaction", f.submitFirstTransaction(signedBefore, call), nil)
}

func TestRestoreMovesEveryLogAboveTheCursorsOfLostBlocks(t *testing.T) {
	f := newFixture(t)
	toAlpha := newSend(alpha)
	first := f.hub.Send(1, toAlpha)[0]
	f.Settle(ir.Minute)
	expectCode(t, f.alpha.Submit([]byte("malformed"), nil), ir.CodeMalformed)
	f.Run(ir.Second)
	f.restoreAlpha()

	for _, log := range []inspect.Log{inspect.LogEvents, inspect.LogHistory} {
		page := f.alpha.ReadLog(log, 1, 0)
		expectEqual(t, "the first index", page.First, ir.IncarnationSpan+1)
		expectEqual(t, "the record count", len(page.Records), 1)
	}
	expectEqual(t, "the first refusal's index", f.alpha.ListRefusals(1, 1)[0].Index, ir.IncarnationSpan+1)
	expectEqual(t, "the hop count of an earlier message", len(f.Verify(f.Prove(first)).Hops), 1)
	overview := f.alpha.GetOverview(f.Now)
	expectEqual(t, "the end of the history", overview.History.Next, ir.IncarnationSpan+2)
}

func TestRestoreKeepsTheArchiveCursorAndForgetsItsOwner(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.hub.Send(1, newSend(alpha))
		f.Settle(ir.Minute)
	}
	expectCode(t, f.alpha.Execute(&ir.Archive{ID: "moved"})[0].Err, "")
	f.restoreAlpha()
	expectCursor := func(expected uint64) {
		t.Helper()
		expectEqual(t, "the archive cursor", f.alpha.GetOverview(f.Now).History.ArchiveCursor, ir.IncarnationSpan+expected)
	}
	expectCursor(1)
	// This commit was made for the records of a lost block.
	expectCode(t, f.alpha.Execute(&ir.Archive{ID: "current", Index: 2})[0].Err, "")
	expectCursor(1)
	expectCode(t, f.alpha.Execute(&ir.Archive{ID: "current", Index: ir.IncarnationSpan + 2})[0].Err, "")
	expectCursor(3)
	expectCode(t, f.alpha.Execute(&ir.Archive{ID: "moved"})[0].Err, ir.CodeInvalidArgument)
}

// A source that is restored from a backup of rules version 1 asks again for what it had settled.
func TestReleasedResultOfRulesVersion1IsUnknownToARestoredSource(t *testing.T) {
	f := newFixture(t)
	f.alpha.HasRulesV1, f.hub.HasRulesV1 = true, true
	reverse := f.GetLink("hub", "alpha")
	reverse.Filter = func(*ir.Packet) bool { return false }
	id := f.alpha.Send(1, newHubSend("return:result"))[0]
	f.Run(3 * ir.Second)
	f.alpha.HasRulesV1, f.hub.HasRulesV1 = false, false
	settlement := ir.GetSettlementLink(alpha, hub)
	header := ir.Header{ID: ir.MessageID{Stream: hubStream, Sequence: 2}, Deadline: 1}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindExpire, Path: ir.NewPath(settlement), Settled: 1}
	f.deliverForged(settlement, ir.NewPacket(f.Registry.Network(), header.Append(nil), nil, attempt)) // of a lost block
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Incarnation++ })
	f.Run(ir.Second)

	reverse.Filter = nil
	f.Run(5 * ir.Minute)
	f.expectKeys(alpha, "outcome", "")
	f.waitForUnknownOutcome(id)
}

// The backup may be from before the archiver's first run.
func TestRestoredLedgerWithoutAnArchiveCursorKeepsItsHistoryForAnArchiver(t *testing.T) {
	for name, endRetention := range map[string]func(*fixture){
		"detach":  func(f *fixture) { f.alpha.Execute(&ir.DetachArchive{}) },
		"timeout": func(f *fixture) { f.Now = f.Now.Add(24 * ir.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.HistoryBytes = 1 << 10 })
			f.restoreAlpha()
			for _, source := range f.Ledgers[1:] {
				ends := source.GetStreamEnds(alpha)
				f.alpha.Include((&ir.StreamEndsTransaction{StreamEnds: ends, Certificate: f.certify(source.ID, ends)}).Encode(), nil)
			}
			isPruned := func() bool {
				for range 10 {
					f.hub.Send(1, newSend(alpha))
					f.Run(ir.Second)
				}
				return f.alpha.GetOverview(f.Now).History.First > ir.IncarnationSpan+1
			}
			expectEqual(t, "whether the history is pruned after the restore", isPruned(), false)
			endRetention(f)
			expectEqual(t, "whether the history is pruned in the end", isPruned(), true)
		})
	}
}

func TestRestoreReleasesEarlyMessagesOfRulesVersion1(t *testing.T) {
	f := newFixture(t)
	f.alpha.HasRulesV1, f.beta.HasRulesV1 = true, true
	f.dropFirstAttempts(1)
	f.alpha.Send(3, newOrderedSend("stalled"))
	isStalled := func() bool { return len(f.beta.GetOverview(f.Now).StalledChannels) > 0 }
	f.RunUntil(ir.Minute, "the stall", isStalled)
	f.GetLink("alpha", "hub").Filter = func(*ir.Packet) bool { return false }
	f.alpha.HasRulesV1, f.beta.HasRulesV1 = false, false
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Incarnation++ })
	f.Run(ir.Second)
	expectEqual(t, "the stall before the stream ends", isStalled(), true)
	ends := f.alpha.GetStreamEnds(beta)
	f.beta.Include((&ir.StreamEndsTransaction{StreamEnds: ends, Certificate: f.certify(alpha, ends)}).Encode(), nil)
	f.RunUntil(ir.Minute, "the end of the stall", func() bool { return !isStalled() })
	expectEqual(t, "the execution count", f.beta.GetOverview(f.Now).Totals.Executed, 0)
}

func TestRestoreLeavesIdleChannelsOfRulesVersion1Open(t *testing.T) {
	f := newFixture(t)
	f.alpha.HasRulesV1, f.beta.HasRulesV1 = true, true
	f.alpha.Send(2, newOrderedSend("idle"))
	f.Settle(ir.Minute)
	f.alpha.HasRulesV1, f.beta.HasRulesV1 = false, false
	f.restoreAlpha()
	expectCode(t, f.alpha.Execute(newOrderedSend("idle"))[0].Err, ir.CodeRolledBack)
	f.alpha.Execute(&ir.Reconcile{Channels: true})
	id := f.alpha.Send(1, newOrderedSend("idle"))[0]
	f.RunUntil(ir.Minute, "the execution", func() bool { return f.getVerdict(id) == ir.VerdictExecuted })
}
