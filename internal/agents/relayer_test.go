package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/linkstate"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

func TestMessagesExecuteAndSettleWithoutRefusals(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.send(6 * time.Second)
		f.waitForExecution(time.Second)
		f.waitForRelease()
		for _, id := range []ir.LedgerID{source, destination} {
			if refusals := f.GetGateway(id).ListRefusals(0, 10); len(refusals) > 0 {
				t.Errorf("ledger %d has refusals: %+v", id, refusals)
			}
		}
	})
}

func TestRunIsDeterministic(t *testing.T) {
	for _, name := range protocolNames {
		var hashes [2]uint64
		for index := range hashes {
			f := newFixture(t, name, ir.Second)
			f.send(time.Second)
			f.World.Crash(f.profile.From.Relayers[0])
			f.send(3 * time.Second)
			hashes[index] = f.World.GetTraceHash()
		}
		if hashes[0] != hashes[1] {
			t.Errorf("%s: two runs from one seed have the traces %x", name, hashes)
		}
	}
}

func TestStandbyTakesOverAndYields(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		primary, standby := f.profile.From.Relayers[0], f.profile.From.Relayers[1]
		f.send(2 * time.Second)
		f.waitForExecution(time.Second)
		f.World.PowerOff(primary)
		f.sendWithTimeout(0)
		f.World.RunFor(finalityDelay + sendInterval)
		f.waitForExecution(2500 * time.Millisecond)
		f.send(2 * time.Second)
		f.waitForExecution(time.Second)
		f.Start(primary)
		f.send(4 * time.Second)
		clear(f.submissions)
		f.send(2 * time.Second)
		f.waitForExecution(time.Second)
		// The standby may be the destination's own relayer, which submits a cursor every five seconds.
		tickCount := int(2 * ir.Second / registry.DefaultBlockInterval)
		if f.submissions[standby] > 1 || f.submissions[primary] < tickCount {
			t.Errorf("submissions after the primary's return: %v", f.submissions)
		}
	})
}

func TestStandbyReleasesTheOutboxOfACrashedPrimary(t *testing.T) {
	f := newFixture(t, lightclient.Name, 0)
	f.send(sendInterval)
	f.World.Crash(f.profile.From.Relayers[0])
	f.waitForRelease()
}

func TestDeliveryContinuesAfterLeaderLoss(t *testing.T) {
	runForEachProtocol(t, func(_ *testing.T, f *fixture) {
		for _, id := range []ir.LedgerID{destination, source} {
			leader := f.GetLeader(id)
			// Isolated from its followers, the leader admits transactions that are never committed.
			followers := slices.DeleteFunc(slices.Clone(f.Registry.GetValidators(id).Members), func(name string) bool { return name == leader })
			f.World.After(1500*time.Millisecond, func() { f.World.Partition([]string{leader}, followers) })
			f.World.After(1900*time.Millisecond, func() { f.World.PowerOff(leader) })
			f.send(6 * time.Second)
			f.savedCount = f.getOverview(source).Totals.Saved
			f.waitForExecution(2 * time.Second)
		}
		f.waitForRelease()
	})
}

func TestBacklogDrainsAfterAllAgentsRestart(t *testing.T) {
	runForEachProtocol(t, func(_ *testing.T, f *fixture) {
		f.send(time.Second)
		var names []string
		for _, process := range f.Registry.Records().Processes {
			if process.Role != registry.RoleReplica {
				names = append(names, process.Name)
				f.World.Crash(process.Name)
			}
		}
		f.send(20 * time.Second)
		for _, name := range names {
			f.Start(name)
		}
		f.waitForExecution(4 * time.Second)
	})
}

func TestDeliveryOverALossyNetwork(t *testing.T) {
	runForEachProtocol(t, func(_ *testing.T, f *fixture) {
		reliable := f.World.GetOptions()
		lossy := reliable
		lossy.LossRate, lossy.DuplicationRate, lossy.ReorderRate = 0.03, 0.02, 0.05
		f.World.SetOptions(lossy)
		f.send(8 * time.Second)
		f.World.SetOptions(reliable)
		f.World.RunFor(time.Second)
		f.savedCount = f.getOverview(source).Totals.Saved
		f.waitForExecution(10 * time.Second)
		f.waitForRelease()
	})
}

func TestPauseAndRateLimitDelayAndLoseNothing(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.reviseLink(func(link *registry.Link) { link.Paused = true })
		f.send(4 * time.Second)
		if executed := f.getOverview(destination).Totals.Executed; executed > 0 {
			t.Fatalf("%d messages crossed a paused link", executed)
		}
		f.reviseLink(func(link *registry.Link) { link.Paused, link.RateLimit = false, 20 })
		f.waitForExecution(10 * time.Second)
	})
}

func TestExpiryCrossesTheSettlementLink(t *testing.T) {
	f := newFixture(t, committee.Name, 0)
	for _, attestor := range f.profile.KeySets[committee.RoleAttestor].Members {
		f.World.Crash(attestor)
	}
	f.sendWithTimeout(2 * ir.Second)
	f.waitUntil(time.Minute, "the message settles", func() bool { return f.getOverview(source).Totals.Settled == 1 })
	if totals := f.getOverview(destination).Totals; totals.Failed != 1 || totals.Executed != 0 {
		t.Errorf("the destination's totals are %+v, expected one failure", totals)
	}
}

func TestCommitteeAsksOnlyAThreshold(t *testing.T) {
	f := newFixture(t, committee.Name, 0)
	attestors := f.profile.KeySets[committee.RoleAttestor].Members
	f.World.PowerOff(attestors[0])
	f.World.PowerOff(attestors[3])
	f.send(time.Second)
	f.waitForRelease()
	requestCount := 0
	f.World.Filter = func(_, _ string, frame []byte) bool {
		if agent.FrameKind(frame[0]) == agent.FrameSignRequest {
			requestCount++
		}
		return true
	}
	f.send(sendInterval)
	if requestCount != 5 {
		t.Errorf("%d signature requests for one checkpoint, expected 5", requestCount)
	}
	f.waitForExecution(time.Second)
}

func TestInvalidAttestorSignatureCostsOnlyTime(t *testing.T) {
	f := newFixture(t, committee.Name, 0)
	keySet := f.profile.KeySets[committee.RoleAttestor]
	f.ProcessKeys[keySet.Members[1]][keySet.Epochs[0].Keys[1]] = signature.NewPrivateKey(signature.Seed{1})
	f.send(time.Second)
	f.waitForExecution(time.Second)
	if count := f.getOverview(destination).Refusals[ir.CodeInvalidSignature]; count != 1 {
		t.Errorf("%d invalid_signature refusals, expected 1", count)
	}
}

func TestKeyRotationReachesEveryProcessFromOneLedger(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.send(time.Second)
		keySets := slices.Clone(f.current.Records().KeySets)
		for index := range keySets {
			keySet := &keySets[index]
			added := registry.Epoch{Threshold: keySet.Epochs[0].Threshold}
			for memberIndex, member := range keySet.Members {
				added.Keys = append(added.Keys, f.ProcessKeys[member].Add(signature.NewPrivateKey(signature.Seed{1, byte(index), byte(memberIndex)})))
			}
			revoked := keySet.Epochs[0]
			revoked.Revoked = true
			keySet.Epochs, keySet.Active = []registry.Epoch{revoked, added}, 2
		}
		f.revise(registry.Records{KeySets: keySets}, destination)
		f.send(2 * time.Second)
		f.waitForExecution(15 * time.Second)
		f.waitForRelease()
		for _, process := range f.Registry.Records().Processes {
			if process.Role != registry.RoleReplica && f.GetRegistry(process.Name).Revision() != 1 {
				t.Errorf("%s has not learned the revision", process.Name)
			}
		}
	})
}

func TestFrozenLinkResumesAfterUnfreeze(t *testing.T) {
	f := newFixture(t, lightclient.Name, 0)
	var checkpoints [2]ir.Checkpoint
	var certificates [2]ir.Quorum
	for index := range checkpoints {
		checkpoints[index] = ir.Checkpoint{Ledger: source, Height: 7, Time: f.getTime(), Root: ir.Hash{byte(1 + index)}}
		certificates[index] = f.sign(f.profile.Validators, f.profile.GetThreshold(), checkpoints[index].Hash(f.Registry.Network()))
	}
	f.submit(destination, &ir.ProtocolTransaction{Link: linkID, Body: lightclient.EncodeConflict(checkpoints[0], certificates[0], checkpoints[1], certificates[1])})
	f.send(3 * time.Second)
	if overview := f.getOverview(destination); overview.Totals.Executed > 0 || overview.Refusals[ir.CodeLinkFrozen] == 0 {
		t.Fatalf("the link is not frozen: %+v", overview)
	}
	f.reviseLink(func(link *registry.Link) { link.UnfreezeCount++ })
	f.waitForExecution(2 * time.Second)
}

func TestIdleAgentsSendFewFrames(t *testing.T) {
	for _, name := range protocolNames {
		f := newFixture(t, name, 6*ir.Second)
		f.send(time.Second)
		f.waitForRelease()
		f.World.RunFor(10 * time.Second)
		frameCounts := map[string]int{}
		f.World.Filter = func(from, _ string, frame []byte) bool {
			if kind := clientwire.Kind(frame[0]); kind == clientwire.KindSubmit || kind == clientwire.KindCertify ||
				kind > clientwire.MaxKind && !linkstate.IsFrame(frame) {
				t.Errorf("%s: idle process %s sent a frame of kind %#x", name, from, kind)
			} else if kind.IsRequest() {
				frameCounts[from]++
			}
			return true
		}
		f.World.RunFor(10 * time.Second)
		for process, count := range frameCounts {
			if count > 80 {
				t.Errorf("%s: idle process %s sent %d requests in 10 s", name, process, count)
			}
		}
	}
}

func TestRelayerBacksOffWhenSubmissionsVanish(t *testing.T) {
	f := newFixture(t, lightclient.Name, 0)
	// Refusals shrink the relayer's window to one batch, with which it polls after every submission.
	f.reviseLink(func(link *registry.Link) { link.RateLimit = 1 })
	f.send(2 * time.Second)
	droppedCount := 0
	f.World.Filter = func(_, _ string, frame []byte) bool {
		isDropped := clientwire.Kind(frame[0]) == clientwire.KindSubmit
		if isDropped {
			droppedCount++
		}
		return !isDropped
	}
	f.World.RunFor(10 * time.Second)
	if droppedCount == 0 || droppedCount > 100 {
		t.Errorf("the relayers made %d submissions in 10 s, expected 1 to 100", droppedCount)
	}
}

// An overloaded receiver answers a poll after seconds, and its leader changes often.
func TestRelayerResumesItsWindowAfterALeaderChange(t *testing.T) {
	const answerDelay = 400 * time.Millisecond
	f := newSilentFixture(t, lightclient.Name, 0, sendInterval)
	members := f.Registry.GetValidators(destination).Members
	f.World.Crash(f.profile.From.Relayers[1])
	for _, member := range members {
		f.World.SetLinkDelay(member, f.profile.From.Relayers[0], answerDelay)
	}
	f.send(2 * time.Second)
	f.World.Partition(members[:1], members[1:2], members[2:3], members[3:])
	f.send(3 * time.Second)
	f.World.Heal()
	f.send(2 * time.Second)
	if executedCount := f.getOverview(destination).Totals.Executed; executedCount+10 < f.savedCount {
		t.Errorf("%d of %d messages have executed 2 s after the partition, expected all but 10", executedCount, f.savedCount)
	}
}

// A new leader admits in the order of arrival, so one link's whole backlog would delay the oldest batches of the others.
func TestRelayerSubmitsAShortWindowAfterAdmittedBatchesAreLost(t *testing.T) {
	const maxBurstCount = 12
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 70 * time.Millisecond {
		f := newFixture(t, lightclient.Name, 0)
		f.World.Crash(f.profile.From.Relayers[1])
		f.send(time.Second)
		leader, members := f.GetLeader(destination), f.Registry.GetValidators(destination).Members
		followers := slices.DeleteFunc(slices.Clone(members), func(name string) bool { return name == leader })
		// In some rounds a poll confirms a batch that is admitted and never committed.
		f.World.After(time.Second+offset, func() { f.World.Partition([]string{leader}, followers[:1], followers[1:2], followers[2:]) })
		f.World.After(1400*time.Millisecond+offset, func() { f.World.PowerOff(leader) })
		f.send(3 * time.Second)
		f.World.Heal()
		submittedCount, burstCount, hasAnswer := 0, 0, false
		f.World.Filter = func(from, to string, frame []byte) bool {
			switch kind := clientwire.Kind(frame[0]); {
			case kind == clientwire.KindSubmit && hasAnswer && from == f.profile.From.Relayers[0] && slices.Contains(followers, to):
				submittedCount++
			case kind == clientwire.KindReply && to == f.profile.From.Relayers[0] && slices.Contains(followers, from) && burstCount == 0:
				burstCount, hasAnswer = submittedCount, true
			}
			return true
		}
		f.waitForExecution(5 * time.Second)
		if burstCount == 0 || burstCount > maxBurstCount {
			t.Errorf("with an offset of %s the relayer submitted %d batches between two answers, expected 1 to %d", offset, burstCount, maxBurstCount)
		}
	}
}
