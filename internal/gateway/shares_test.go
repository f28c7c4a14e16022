package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestClientAtItsShareLeavesRoomAndGetsItBack(t *testing.T) {
	const limit, size = 1 << 20, 1000
	sends := repeatSend(2*limit/size-100, newSizedSend(hub, size))
	for name, test := range map[string]struct {
		limits     registry.Limits
		operations []ir.Operation
	}{
		"backlog": {registry.Limits{BacklogBytes: limit}, sends},
		"outbox":  {registry.Limits{OutboxBytes: limit}, sends},
		"backlog through calls": {
			registry.Limits{BacklogBytes: limit},
			slices.Repeat([]ir.Operation{newAmplifierCall("send", 1, size)}, len(sends)),
		},
		"policies": {
			operations: buildOperations(300, func(index int) *ir.Send { return newDistinctSend(hub, index) }),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newBudgetFixture(t, 1)
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits = test.limits })
			var savedCounts []int
			for range 2 {
				f.hub.IsDown = true
				ids, refusal := f.executeHeavy(test.operations...)
				if savedCounts = append(savedCounts, len(ids)); refusal == nil || len(ids) < len(test.operations)/4 {
					t.Fatalf("%d of %d were saved before the refusal %v", len(ids), len(test.operations), refusal)
				}
				f.alpha.Send(10, newSizedSend(hub, size))
				expectCode(t, f.alpha.Execute(newAmplifierCall("send", 10, size))[0].Err, "")
				f.hub.IsDown = false
				f.Finish(ir.Minute)
			}
			if savedCounts[1] < savedCounts[0]-1 { // a later header is longer
				t.Fatalf("the client saved %v messages in its two rounds, expected its whole share back", savedCounts)
			}
		})
	}
}

func TestBacklogForADeadDestinationLeavesRoomForAnother(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 1 << 20 })
	f.beta.IsDown = true
	_, refusal := f.executeHeavy(repeatSend(1500, newSizedSend(beta, 1000))...)
	expectCode(t, refusal, ir.CodeBacklogFull)
	f.sendHeavy(100, newSizedSend(hub, 1000))
}

// The defaults and the reference load are both divided by 1,000.
func TestOneClientCanHoldTheReferenceBacklogOnOneLink(t *testing.T) {
	t.Parallel()
	f, defaults := newBudgetFixture(t, 1), registry.Limits{}.WithDefaults()
	f.reviseLedger(alpha, func(ledger *registry.Ledger) {
		ledger.Limits.BacklogBytes, ledger.Limits.OutboxBytes = defaults.BacklogBytes/1000, defaults.OutboxBytes/1000
	})
	f.hub.IsDown = true
	f.sendHeavy(3500, newSizedSend(hub, 1024))
}

func TestLargePoliciesOfOneClientLeaveRoomInThePool(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	sends := buildOperations(1000, func(index int) *ir.Send {
		send := newDistinctSend([]ir.LedgerID{hub, beta, gamma, bypass}[index/250], index)
		send.Policy.Protocols = append(slices.Repeat([]string{"light_client"}, 63), "committee")
		return send
	})
	f.hub.IsDown, f.GetLedger("bypass").IsDown = true, true
	var refusal *ir.Error
	for chunk := range slices.Chunk(sends, 250) {
		_, refusal = f.executeHeavy(chunk...)
	}
	expectCode(t, refusal, ir.CodeBacklogFull)
	expectCode(t, f.alpha.Execute(sends[:20]...)[19].Err, "")
	f.hub.IsDown, f.GetLedger("bypass").IsDown = false, false
	f.Finish(ir.Minute)
	_, refusal = f.executeHeavy(sends[750:]...)
	expectCode(t, refusal, "")
}

func TestRateLimitIsDividedAmongTheClientsThatSend(t *testing.T) {
	t.Parallel()
	const rateLimit, seconds = 200, 20
	f := newBudgetFixture(t, 1)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RateLimit = rateLimit })
	var results [][]ir.OperationResult
	for range 10 * seconds {
		heavy := ir.ClientTransaction{Sender: heavyClient, Producer: f.alpha.NewProducer(), Sequence: 1}
		heavy.Operations = repeatSend(rateLimit, newSend(hub))
		expectCode(t, f.alpha.Submit(f.alpha.Sign(heavy), nil), "")
		results = append(results, f.alpha.Post(repeatSend(rateLimit/4/10, newSend(hub))...))
		f.Run(100)
	}
	f.alpha.WaitForResponses()
	for _, result := range slices.Concat(results...) {
		expectCode(t, result.Err, "")
	}
	if saved := f.alpha.GetOverview(f.Now).Totals.Saved; saved < rateLimit*seconds || saved > rateLimit*(seconds+1) {
		t.Fatalf("%d messages were saved in %d s, expected %d per second and one burst", saved, seconds, rateLimit)
	}
}

func TestStalledMessagesDoNotDelayTheReroutingOfOthers(t *testing.T) {
	stallChannels := func(execute func(...ir.Operation)) {
		for _, via := range [][]ir.LedgerID{{alpha, hub, beta}, nil} {
			execute(buildOperations(300, func(index int) *ir.Send {
				send := newOrderedSend(fmt.Sprint(index))
				send.Via = via
				return send
			})...)
		}
	}
	for name, stall := range map[string]func(*fixture){
		"another client's channels": func(f *fixture) {
			stallChannels(func(operations ...ir.Operation) {
				_, refusal := f.executeHeavy(operations...)
				expectCode(f.t, refusal, "")
			})
		},
		"the same client's channels": func(f *fixture) {
			stallChannels(func(operations ...ir.Operation) { f.alpha.Execute(operations...) })
		},
		"another client's resends": func(f *fixture) {
			// Only the first probe settles, so the resends earn no tokens.
			f.GetLink("bypass", "beta").Filter = func(packet *ir.Packet) bool {
				return readHeader(packet).Sender != heavyClient || packet.Attempt.Number == 2
			}
			f.sendHeavy(12_000, newSend(beta))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newBudgetFixture(t, 1)
			f.hub.IsDown = true
			stall(f)
			ids, savedAt := f.alpha.Send(100, newSend(beta)), f.Now
			f.RunUntil(10*ir.Second, "the rerouted messages", func() bool { return f.getVerdict(ids[99]) != 0 })
			t.Logf("the messages executed after %d ms", f.Now.Sub(savedAt))
			f.hub.IsDown, f.GetLink("bypass", "beta").Filter = false, nil
			f.Finish(5 * ir.Minute)
		})
	}
}

func TestOneSendersResultsDoNotDelayAnother(t *testing.T) {
	t.Parallel()
	f, send := newBudgetFixture(t, 1), newAmplifierSend("message", "return", 1, 100)
	f.reviseLedger(hub, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 64 << 10 })
	f.GetLink("hub", "alpha").IsCut, send.Via = true, []ir.LedgerID{alpha, hub}
	heavy, light := f.sendHeavy(1000, send), f.alpha.Send(10, send)
	f.Run(ir.Second)
	expectEqual(t, "the verdict beyond the share", f.getVerdict(heavy[999]), 0)
	expectEqual(t, "the other sender's verdict", f.getVerdict(light[9]), ir.VerdictExecuted)
	f.GetLink("hub", "alpha").IsCut = false
	expectEqual(t, "the execution count", f.Finish(5*ir.Minute).Executed, 1010)
}

func TestOneClientsDeferredCallbacksDoNotGetAnotherRefused(t *testing.T) {
	t.Parallel()
	f, send := newBudgetFixture(t, 1), newSend(hub)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 1 << 10 })
	send.Payload = []byte("callback/await:open")
	f.sendHeavy(100, send)
	f.Settle(ir.Minute)
	_, refusal := f.executeHeavy(send)
	expectCode(t, refusal, ir.CodeBacklogFull)
	f.alpha.Send(1, newSend(hub))
	f.alpha.Execute(&ir.Call{Application: "script", Input: []byte("set:open")})
	f.Finish(ir.Minute)
	f.sendHeavy(100, send)
}

func TestOneClientsRefusalsDoNotPushOthersOutOfTheLog(t *testing.T) {
	t.Parallel()
	const heavyCount = 9000
	f, failing := newBudgetFixture(t, 1), newAmplifierSend("outcome", "fail", 1, 0)
	ids := f.alpha.Send(1, failing)
	f.sendHeavy(heavyCount, failing)
	ids = append(ids, f.alpha.Send(1, failing)...)
	f.Finish(ir.Minute)
	for _, id := range ids {
		hasID := func(refusal inspect.Refusal) bool { return refusal.ID == id }
		expectEqual(t, "the refusal is logged", slices.ContainsFunc(f.alpha.ListRefusals(0, heavyCount), hasID), true)
	}
	expectEqual(t, "the refusal count", f.countRefusals(alpha, ir.CodeApplicationError), heavyCount+2)
}

func TestProducersAndResponsesHaveSharesThatExpire(t *testing.T) {
	for name, outputSize := range map[string]int{"producers": 1, "responses": ir.MaxCallOutputSize} {
		t.Run(name, func(t *testing.T) {
			gateway.SetProducerLimits(t, 20, 1<<20)
			f, call := newBudgetFixture(t, 1), newAmplifierCall("return", 1, outputSize)
			for range 2 {
				for range min(15, 3<<18/outputSize) {
					_, refusal := f.executeHeavy(call)
					expectCode(t, refusal, "")
				}
				_, refusal := f.executeHeavy(call)
				expectCode(t, refusal, ir.CodeBacklogFull)
				expectCode(t, f.alpha.Execute(call)[0].Err, "")
				f.Now = f.Now.Add(ir.ProducerRetention + ir.Hour)
			}
		})
	}
}

func TestAcknowledgedResponsesGiveTheShareBack(t *testing.T) {
	gateway.SetProducerLimits(t, 20, 32<<20)
	f := newBudgetFixture(t, 1)
	transaction := ir.ClientTransaction{Sequence: 1}
	transaction.Operations = slices.Repeat([]ir.Operation{newAmplifierCall("return", 1, ir.MaxCallOutputSize)}, 16)
	for ; transaction.Sequence <= 24; transaction.Sequence++ {
		expectCode(t, f.submitHeavy(transaction).Err, "")
	}
	expectCode(t, f.submitHeavy(transaction).Err, ir.CodeBacklogFull)
	for ; transaction.Sequence <= 60; transaction.Sequence++ {
		transaction.Acknowledged = transaction.Sequence - 1
		expectCode(t, f.submitHeavy(transaction).Err, "")
	}
}

func TestMessagesFromBeforeTheUpgradeCountAgainstNoShare(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.alpha.HasRulesV1 = true
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 1 << 20 })
	f.hub.IsDown = true
	own, foreign := f.sendHeavy(800, newSizedSend(hub, 1000)), f.alpha.Send(1, newSizedSend(hub, 0))
	f.alpha.HasRulesV1 = false
	f.sendHeavy(100, newSizedSend(hub, 1000))
	_, refusal := f.executeHeavy(&ir.Retry{ID: own[0]})
	expectCode(t, refusal, "")
	_, refusal = f.executeHeavy(&ir.Cancel{ID: foreign[0]})
	expectCode(t, refusal, ir.CodeUnauthorized)
	f.hub.IsDown = false
	f.Finish(ir.Minute)
	expectEqual(t, "the held shares", f.alpha.CountHeldShares(), 0)
}

func TestStuckMessageDoesNotFillTheResultQuotaOfAnotherClient(t *testing.T) {
	t.Parallel()
	f, stuck := newBudgetFixture(t, 1), newSizedSend(hub, 0)
	f.reviseLedger(hub, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 256 << 10 })
	f.HasLinkReports = true // The filter drops all resends, so no message may try the path over bypass.
	f.GetLedger("bypass").IsDown, stuck.Via = true, []ir.LedgerID{alpha, bypass, beta, hub}
	ids := f.sendHeavy(1, stuck)
	// The acknowledgement of this message is lost, so its result must outlast those of its successors.
	unacknowledged := newAmplifierSend("message", "return", 1, 1)
	unacknowledged.Via = []ir.LedgerID{alpha, hub}
	f.GetLink("alpha", "hub").Filter = func(packet *ir.Packet) bool { return packet.Attempt.Number == 1 }
	f.GetLink("hub", "alpha").Filter = func(*ir.Packet) bool { return false }
	ids = append(ids, f.sendHeavy(100, unacknowledged)...)
	f.Run(5 * ir.Second)
	f.GetLink("hub", "alpha").Filter = nil
	for range 10 {
		light := f.alpha.Send(100, newAmplifierSend("message", "return", 1, ir.MaxResultSize))
		f.Run(4 * ir.Second)
		f.expectVerdict(ir.VerdictExecuted, light...)
	}
	expectEqual(t, "the unsettled count", f.alpha.GetOverview(f.Now).Streams[0].Unsettled, uint64(len(ids)))
	f.GetLedger("bypass").IsDown, f.GetLink("alpha", "hub").Filter = false, nil
	f.Finish(2 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestTransitFromManySourcesLeavesRoomForTheHubsClients(t *testing.T) {
	t.Parallel()
	const hubID, destinationID, ledgerCount = 1, 2, 10
	ledgers, links := "ledgers:\n", "links:\n"
	for id := hubID; id <= ledgerCount; id++ {
		if ledgers += fmt.Sprintf("- {name: l%d, replicas: 4, finality_delay_ms: 100}\n", id); id != hubID {
			links += fmt.Sprintf("- {between: [l1, l%d], protocol: light_client}\n", id)
		}
	}
	network := gatewaytest.New(t, 1, ledgers+links+"clients: [{name: user}]", budgetApplications...)
	f := &fixture{Network: network, t: t, hub: network.Ledgers[0]}
	f.reviseLedger(hubID, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = 256 << 10 })
	f.Ledgers[destinationID-1].IsDown = true
	for _, f.alpha = range f.Ledgers[destinationID:] {
		f.sendHeavy(600, newSizedSend(destinationID, 500))
		f.Run(ir.Second)
	}
	f.hub.Send(1, newSizedSend(destinationID, 1000))
}

func TestRetryCreditsOfEarlierClientsPassToALaterOne(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.alpha.Send(1, newSend(hub))
	alone := f.alpha.EarnRetryCredits("client0")
	for ownerCount := uint64(2); ownerCount <= 10; ownerCount++ {
		if credits := f.alpha.EarnRetryCredits(fmt.Sprint("client", ownerCount)); credits < alone/ownerCount {
			t.Fatalf("client %d has earned %d credits, expected at least %d", ownerCount, credits, alone/ownerCount)
		}
	}
}

func TestSharesAreGivenBackAfterARecovery(t *testing.T) {
	for name, run := range map[string]func(*fixture){
		"conflict": func(f *fixture) {
			f.forgeHubMessages(1, 1, 0)
			f.sendHeavy(3, newOrderedHubSend(""))
		},
		"resolution": func(f *fixture) {
			f.forgeHubMessages(1, 1000+gateway.RetainedDigests, 0)
			f.pruneHubDigests(1000)
			id := f.sendHeavy(1, newOrderedHubSend(""))[0]
			f.waitForUnknownOutcome(id)
			f.alpha.Post(&ir.Resolve{ID: id, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}})
		},
		"restore": func(f *fixture) {
			f.dropFirstAttempts(1)
			f.sendHeavy(3, newOrderedSend("c"))
			f.Run(2 * ir.Second)
			f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Incarnation++ })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			run(f)
			expectEqual(t, "a share is held", f.alpha.CountHeldShares() > 0, true)
			f.Settle(5 * ir.Minute)
			for _, ledger := range f.Ledgers {
				expectEqual(t, fmt.Sprint("the held shares of ledger ", ledger.ID), ledger.CountHeldShares(), 0)
			}
		})
	}
}
