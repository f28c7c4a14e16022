package virtualnet_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

// withholdBatch saves a message on alpha, stops the relayers, and returns the batch that they could not deliver.
func (n *pair) withholdBatch() (delayed *ir.Delivery) {
	n.t.Helper()
	n.World.Filter = func(from, to string, frame []byte) bool {
		request, _ := clientwire.DecodeRequest(frame)
		if delivery, err := ir.DecodeDelivery(slices.Clone(request.Payload)); err == nil {
			delayed = delivery
			return false
		}
		return dropCheckpoints(from, to, frame)
	}
	n.saveMessage(alpha, "lost")
	n.waitUntil("a relayer submits the batch", func() bool { return delayed != nil })
	n.powerOff(n.listRelayers())
	n.World.Filter = nil
	return delayed
}

// rollBackWithDelayedBatch returns when alpha serves from a snapshot. No ledger has anything of the lost block.
func rollBackWithDelayedBatch(t *testing.T, protocol string) (n *pair, delayed *ir.Delivery) {
	t.Helper()
	n, disks := startWithoutCheckpoints(t, protocol)
	delayed = n.withholdBatch()
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	return n, delayed
}

func (n *pair) isAlphaStopped() bool {
	return n.GetGateway(alpha) != nil && n.GetGateway(alpha).IsStopped()
}

func (n *pair) requireNoForeignVerdict(id ir.MessageID) {
	n.t.Helper()
	status, _ := n.GetGateway(id.Source).GetSourceStatus(id)
	if status.Verdict != 0 && status.Verdict != ir.VerdictIDConflict {
		n.t.Fatalf("a message with a reused ID has the verdict %s, expected none or id_conflict", status.Verdict)
	}
}

func TestLostBatchThatArrivesAfterTheWitnessAnswerStopsTheLedger(t *testing.T) {
	for _, protocol := range []string{"light_client", "committee"} {
		for _, delay := range []time.Duration{0, 50 * time.Second} {
			t.Run(fmt.Sprintf("%s/delay=%v", protocol, delay), func(t *testing.T) {
				t.Parallel()
				n, delayed := rollBackWithDelayedBatch(t, protocol)
				if delay > 0 {
					n.callAlpha()
					n.Start(n.GetLeader(alpha)) // Its successor does not wait, and must continue the poll.
					n.World.RunFor(delay)
				}
				n.requireCode("", beta, delayed)
				n.World.RunFor(time.Second)
				n.requireStop()
				n.Start(n.GetLeader(alpha))
				n.requireStop()
				n.requireServiceAfterRestore()
			})
		}
	}
}

// A committee's batch alone may be forged. The relayer that delivers it also has the validators' certificate.
func TestRelayerWithALateLostBatchOfACommitteeStopsTheLedger(t *testing.T) {
	t.Parallel()
	n, disks := startWithoutCheckpoints(t, "committee")
	isRelayerCutOff := false
	n.World.Filter = func(from, to string, frame []byte) bool {
		request, _ := clientwire.DecodeRequest(frame)
		_, err := ir.DecodeDelivery(slices.Clone(request.Payload))
		isRelayerCutOff = isRelayerCutOff || err == nil
		return dropCheckpoints(from, to, frame) && (!isRelayerCutOff || !slices.Contains(n.listRelayers(), from))
	}
	n.saveMessage(alpha, "lost")
	n.waitUntil("a relayer submits the batch", func() bool { return isRelayerCutOff })
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	n.World.Filter = nil
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.requireStop()
	n.requireServiceAfterRestore()
}

func TestLateLostBatchStopsTheLedgerAlthoughNewBatchesFollowIt(t *testing.T) {
	t.Parallel()
	n, delayed := rollBackWithDelayedBatch(t, "light_client")
	reused := n.saveMessage(alpha, "other")
	n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
	n.requireCode("", beta, delayed)
	n.startAll(n.listRelayers())
	n.waitForVerdict(n.saveMessage(alpha, "next"))
	n.World.RunFor(20 * time.Second)
	n.World.Heal()
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.requireNoForeignVerdict(reused)
}

func TestLostBatchThatStopsNoLedgerGivesNoForeignVerdict(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 2 * time.Minute} {
		n, delayed := rollBackWithDelayedBatch(t, "committee")
		delayed.Certificate = nil // A relayer need not add it.
		n.World.RunFor(delay)
		if err := n.submitTransaction(beta, delayed).Err; err != nil {
			t.Fatalf("beta refuses the delayed batch: %v", err)
		}
		reused := n.saveMessage(alpha, "other")
		n.startAll(n.listRelayers())
		n.World.RunFor(time.Minute)
		n.requireNoForeignVerdict(reused)
	}
}

func TestLostBatchStopsALedgerWhenItsSkippedWitnessReturns(t *testing.T) {
	for _, backlogCount := range []int{0, 20} {
		t.Run(fmt.Sprintf("backlogCount=%d", backlogCount), func(t *testing.T) {
			t.Parallel()
			n, disks := startWithoutCheckpoints(t, "committee")
			lost := n.saveMessage(alpha, "lost")
			n.waitForVerdict(lost)
			others := slices.Concat(n.listRelayers(), n.listReplicas(beta))
			n.powerOff(others)
			n.restartFrom(disks)
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
			n.skipWitness(alpha, beta)
			n.callAlpha()
			for range backlogCount {
				n.saveMessage(alpha, "other")
				n.World.RunFor(5 * time.Second)
			}
			n.World.RunFor(time.Second) // The followers record the service, so that the successor does not wait.
			n.Start(n.GetLeader(alpha))
			n.waitForLeader(alpha)
			n.World.Filter = nil
			n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta)) // The backlog precedes the first answer.
			n.startAll(others)
			n.World.RunFor(20 * time.Second)
			n.World.Heal()
			n.waitUntil("alpha stops", n.isAlphaStopped)
			n.requireNoForeignVerdict(lost)
		})
	}
}

// The followers may not have recorded the service yet, and the successor then waits for the witness instead of stopping.
func TestLostBatchEndsTheServiceOfASuccessorThatFollowsASkipAtOnce(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprintf("delay=%v", delay), func(t *testing.T) {
			t.Parallel()
			n, disks := startWithoutCheckpoints(t, "committee")
			lost := n.saveMessage(alpha, "lost")
			n.waitForVerdict(lost)
			others := slices.Concat(n.listRelayers(), n.listReplicas(beta))
			n.powerOff(others)
			n.restartFrom(disks)
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
			n.skipWitness(alpha, beta)
			n.callAlpha()
			n.World.RunFor(delay)
			n.Start(n.GetLeader(alpha))
			n.World.Filter = nil
			n.startAll(others)
			n.World.RunFor(20 * time.Second)
			if _, blockers := n.findWaitingLeader(alpha); !slices.ContainsFunc(blockers, witness.Blocker.IsContradiction) {
				n.waitUntil("alpha stops", n.isAlphaStopped)
			}
		})
	}
}

// forgeDeliveryAt makes beta accept a batch of a block that alpha never had, with blockTime.
func (n *pair) forgeDeliveryAt(blockTime ir.Time) {
	n.requireCode("", beta, n.newForgedDelivery(blockTime))
}

func (n *pair) newForgedDelivery(blockTime ir.Time) *ir.Delivery {
	link := n.getAlphaProfile().ID
	sequence := n.GetGateway(beta).GetInbound(link).Admitted + 1
	position := forge.Position{Sequence: sequence, Height: 1e6 + sequence, Time: blockTime}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link)}
	packet := ir.NewPacket(n.Registry.Network(), []byte("header"), nil, attempt)
	delivery, err := n.newForge().Deliver(link, position, packet)
	n.requireNoError(err)
	return delivery
}

// startWithRestartedAlpha returns a pair whose alpha has just restarted on its own disks, and a time of that outage.
func startWithRestartedAlpha(t *testing.T, protocol string) (n *pair, outageTime ir.Time) {
	t.Helper()
	n = startPair(t, protocol)
	n.exchangeMessages()
	n.World.RunFor(2 * time.Minute)
	outageTime = n.getOverview(alpha).Time.Add(ir.Second)
	n.restartFrom(n.backUpAlpha())
	n.callAlpha()
	return n, outageTime
}

func TestForgedBatchOfACommitteeStopsNoRestartedLedger(t *testing.T) {
	t.Parallel()
	n, outageTime := startWithRestartedAlpha(t, "committee")
	n.forgeDeliveryAt(outageTime)
	if n.World.RunUntil(n.isAlphaStopped, 2*time.Minute) {
		t.Fatal("alpha stops although it lost no block, and its validators' keys are not stolen")
	}
	n.callAlpha()
}

func TestSkipEndsTheStopByAForgedBatchForThatRestart(t *testing.T) {
	t.Parallel()
	n, outageTime := startWithRestartedAlpha(t, "light_client")
	n.forgeDeliveryAt(outageTime)
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.requireCode(ir.CodeUnauthorized, alpha, &ir.EvidenceDismissal{})
	leader := n.GetLeader(alpha)
	n.World.Post(leader, func() { n.GetReplica(leader).SkipWitnesses([]ir.LedgerID{beta}) })
	n.waitUntil("the stop ends", func() bool { return !n.isAlphaStopped() })
	n.forgeDeliveryAt(outageTime + 1)
	n.Start(leader)
	if n.World.RunUntil(n.isAlphaStopped, time.Minute) {
		t.Fatal("alpha stops again after the skip")
	}
	n.callAlpha()
}

func TestForgedBatchStopsNoLedgerOutsideTheLimitsOfARestart(t *testing.T) {
	for name, submitForgery := range map[string]func(n *pair, outageTime ir.Time){
		"dated before the outage": func(n *pair, outageTime ir.Time) {
			n.forgeDeliveryAt(outageTime.Add(-2 * ir.Second))
		},
		"dated after the outage": func(n *pair, _ ir.Time) { n.forgeDeliveryAt(n.getOverview(alpha).Time) },
		"accepted after a minute": func(n *pair, outageTime ir.Time) {
			n.World.RunFor(61 * time.Second)
			n.forgeDeliveryAt(outageTime)
		},
		"submitted report": func(n *pair, outageTime ir.Time) {
			forged := ir.Checkpoint{Ledger: alpha, Height: 1e6, Time: outageTime}
			n.requireCode(ir.CodeUnauthorized, alpha, &ir.LostDeliveryReport{Witness: beta, Checkpoint: forged})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, outageTime := startWithRestartedAlpha(t, "light_client")
			submitForgery(n, outageTime)
			n.Start(n.GetLeader(alpha))
			if n.World.RunUntil(n.isAlphaStopped, time.Minute) {
				t.Fatal("alpha stops although it lost no block")
			}
			n.callAlpha()
		})
	}
}
