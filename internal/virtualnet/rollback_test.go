package virtualnet_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestRolledBackLedgerStopsAndIsRestored(t *testing.T) {
	for _, protocol := range []string{"light_client", "committee", "optimistic"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			n := startPair(t, protocol)
			_, kept := n.exchangeMessages()
			disks := n.backUpAlpha()
			lostOutbound, lostInbound := n.exchangeMessages()
			n.restartFrom(disks)
			n.requireStop()

			proof, refusal := n.GetGateway(alpha).BuildProof(kept)
			if refusal != nil {
				t.Fatal(refusal)
			}
			if _, isEndorsed := n.GetGateway(alpha).Endorse(proof.GetStatement().Encode()); isEndorsed {
				t.Error("the stopped ledger endorses a checkpoint")
			}
			delayed := n.saveMessage(beta, "sent during the stop")
			n.World.RunFor(10 * time.Second)
			replacement, _ := n.GetGateway(alpha).GetCheckpoint(n.getOverview(alpha).Height)
			n.restoreAlpha()
			if _, isEndorsed := n.GetGateway(alpha).Endorse(replacement.Encode()); isEndorsed {
				t.Error("the restored ledger endorses a block that has the height of a lost one")
			}
			if _, isEndorsed := n.GetGateway(alpha).Endorse(proof.GetStatement().Encode()); !isEndorsed {
				t.Error("the restored ledger does not endorse a checkpoint from before the backup")
			}
			if outbound, _ := n.exchangeMessages(); outbound.Sequence != ir.IncarnationSpan+1 {
				t.Errorf("the first sequence of incarnation 1 is %d", outbound.Sequence)
			}
			n.World.RunFor(time.Minute)
			skipped := ir.MessageID{Stream: lostOutbound.Stream, Sequence: lostOutbound.Sequence + 1}
			verdict := n.GetGateway(beta).GetDestinationStatus(skipped).Outcome.Verdict
			if verdict != ir.VerdictUnknown {
				t.Errorf("a skipped sequence has the verdict %d at the destination, so it can still execute", verdict)
			}
			overview, expected := n.getOverview(alpha), []inspect.SequenceRange{
				{Stream: lostOutbound.Stream, First: lostOutbound.Sequence, Last: ir.IncarnationSpan},
				{Stream: lostInbound.Stream, First: lostInbound.Sequence, Last: delayed.Sequence},
			}
			if overview.Totals.Executed != 2 || !slices.Equal(overview.Restore.UnknownRanges, expected) {
				t.Errorf("alpha has %+v and %+v, expected 2 executions and %+v",
					overview.Totals, overview.Restore, expected)
			}
			for _, link := range n.getOverview(beta).Inbound {
				if counters := link.Status.Counters; counters["freezes"]+counters["lies"]+counters["challenges"] > 0 {
					t.Errorf("the link from alpha has the counters %v", counters)
				}
			}
		})
	}
}

func TestRolledBackMajorityStops(t *testing.T) {
	n := startPair(t, "committee")
	n.exchangeMessages()
	replicas := n.listReplicas(alpha)
	n.World.Partition(replicas[:3], replicas[3:])
	disks := n.copyDisks(replicas[:3]...)
	n.World.RunFor(5 * time.Second)
	n.exchangeMessages()
	n.restartFrom(disks)
	n.World.Heal()
	n.requireStop()
}

func TestLaggingLeaderCountsOnlyMembersThatAnswer(t *testing.T) {
	n := startPair(t, "committee")
	n.exchangeMessages()
	replicas := n.listReplicas(alpha)
	disks := n.copyDisks(replicas[:3]...)
	n.exchangeMessages() // Only the two lagging replicas keep these blocks, so one of them leads.
	n.World.Partition(replicas[:3], replicas[3:])
	n.World.RunFor(5 * time.Second)
	n.exchangeMessages()
	n.restartFrom(disks)
	n.World.Heal()
	n.World.Partition(replicas[:1], replicas[3:]) // They do not learn of the third restart.
	n.requireStop()
}

func TestForcedRecoveryThatLosesBlocksStops(t *testing.T) {
	n := startPair(t, "committee")
	replicas := n.listReplicas(alpha)
	disks := n.copyDisks(replicas[:3]...)
	n.exchangeMessages()
	n.World.PowerOff(replicas[3])
	n.World.PowerOff(replicas[4])
	n.isForced, n.lostReplicas = true, replicas[3:]
	n.restartFrom(disks)
	n.requireStop()
}

func TestDestinationStopsBeforeItsFirstAcknowledgement(t *testing.T) {
	n := startPair(t, "committee")
	disks := n.backUpAlpha()
	n.saveMessage(beta, "executed in a lost block")
	n.waitUntil("the message executes", func() bool { return n.getOverview(alpha).Totals.Executed == 1 })
	n.World.RunFor(20 * time.Millisecond)
	if outbound := n.getOverview(alpha).Outbound; len(outbound) > 0 {
		t.Fatalf("alpha has sent %+v, expected no batch", outbound)
	}
	n.restartFrom(disks)
	n.requireStop()
}

func TestRollbackBeforeKeyRotationStops(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.exchangeMessages()
	n.restartFrom(disks)
	n.requireStop()
}

func TestSecondRollbackNeedsAnotherIncarnation(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.exchangeMessages()
	for incarnation := ir.Incarnation(1); incarnation <= 2; incarnation++ {
		n.restartFrom(disks)
		n.requireStop()
		n.restoreAlpha()
		if outbound, _ := n.exchangeMessages(); outbound.Sequence != incarnation.GetOffset()+1 {
			t.Errorf("the first sequence of incarnation %d is %d", incarnation, outbound.Sequence)
		}
	}
}

func TestRestoreSignedBeforeTheStartPrecedesEverySend(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	for _, name := range n.listReplicas(alpha) {
		n.World.PowerOff(name)
	}
	n.signRestore(beta)
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	if id := n.saveMessage(alpha, "outbound"); id.Sequence != ir.IncarnationSpan+1 {
		t.Errorf("the first sequence after the start is %d, expected one of incarnation 1", id.Sequence)
	}
}

func TestUnreachableWitnessDelaysServiceAndStopsTheLedgerLater(t *testing.T) {
	for _, protocol := range []string{"light_client", "optimistic"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			n := startPair(t, protocol)
			disks := n.backUpAlpha()
			for range 40 {
				n.saveMessage(alpha, "lost")
			}
			n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
			n.restartFrom(disks)
			n.powerOff(n.listRelayers()) // They would bring the witness's certificate.
			n.World.RunFor(2 * time.Second)
			var errs []error
			for _, name := range n.listReplicas(alpha) {
				n.World.Post(name, func() {
					n.GetReplica(name).Read(func(_ statemachine.Machine, err *ir.Error) {
						if err != nil {
							errs = append(errs, err)
						}
					})
				})
			}
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
			n.skipWitness(alpha, beta)
			if len(errs) != len(disks) {
				t.Errorf("reads during the wait have the errors %v, expected one per replica", errors.Join(errs...))
			}
			// The ledger passes its lost heights.
			for range 100 {
				n.saveMessage(alpha, "undetected")
			}
			n.World.Heal()
			n.waitForAlphaStop()
			n.startAll(n.listRelayers())
			n.restoreAlpha()
			n.exchangeMessages()
		})
	}
}

func TestRestartWithoutLossDoesNotStop(t *testing.T) {
	n := startPair(t, "committee")
	for delay := range 10 {
		id := n.saveMessage(alpha, "kept")
		n.World.RunFor(time.Duration(delay) * 30 * time.Millisecond)
		n.restartFrom(n.backUpAlpha())
		n.waitForLeader(alpha)
		n.waitForExecution(id)
	}
}

func TestOnlyValidKeysOfTheLedgerStopIt(t *testing.T) {
	n := startPair(t, "committee")
	future := ir.Checkpoint{Ledger: alpha, Height: 1 << 30, Time: 1}
	byNeighbour := &ir.CheckpointTransaction{Checkpoint: future, Certificate: n.forgeCertificate(beta, future)}
	n.requireCode(ir.CodeInvalidSignature, alpha, byNeighbour)
	n.requireCode(ir.CodeInvalidSignature, beta, byNeighbour)
	n.exchangeMessages()

	byStolenKeys := &ir.CheckpointTransaction{Checkpoint: future, Certificate: n.forgeCertificate(alpha, future)}
	n.requireCode("", beta, byStolenKeys)
	n.requireCode("", alpha, byStolenKeys)
	delayed := n.saveMessage(beta, "sent during the stop")
	n.replaceKeys(func(first *registry.Epoch) { first.ValidUntil = 1 })
	n.requireStop()
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.requireCode(ir.CodeInactiveProfile, alpha, byStolenKeys)
	n.waitForExecution(delayed)

	// The witness has replaced the forged checkpoint, so it still reveals a real rollback.
	disks := n.backUpAlpha()
	if outbound, _ := n.exchangeMessages(); outbound.Sequence != 2 {
		t.Errorf("the sequence after a false stop is %d, expected 2", outbound.Sequence)
	}
	n.restartFrom(disks)
	n.requireStop()
}

func TestLeaderChangeDoesNotWaitForWitnesses(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
	n.Start(n.GetLeader(alpha))
	if !n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, 4*time.Second) {
		t.Error("alpha has no leader 4 s of virtual time after the restart of one replica")
	}
}

func TestStallingWitnessCanBeSkipped(t *testing.T) {
	n := startPair(t, "light_client")
	for _, name := range n.listReplicas(beta) {
		n.World.Start(name, func(env actor.Environment) actor.Actor { return &stallingWitness{pair: n, env: env} })
	}
	n.restartFrom(n.backUpAlpha())
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
	n.skipWitness(alpha, beta)
}

// stallingWitness answers every query with a new transaction that the asking ledger admits.
type stallingWitness struct {
	pair *pair
	env  actor.Environment
}

func (*stallingWitness) Start()            {}
func (*stallingWitness) Disconnect(string) {}

func (w *stallingWitness) Receive(from string, frame []byte) {
	if clientwire.IsWitnessFrame(frame) {
		report := []byte{0, 0, 0, 0, byte(beta), 4, 0} // It has no time and no evidence, and says that beta serves.
		items := [][]byte{report, w.pair.signSend(alpha, "stalling").Encode()}
		w.env.Send(from, clientwire.WitnessFrame{Kind: clientwire.KindWitnessReport, Items: items}.Encode())
	}
}

func TestRelayerGetsThePublicationsOfANewIncarnation(t *testing.T) {
	n := startPair(t, "light_client")
	n.World.Crash(n.Registry.GetLedger(alpha).Relayers[1])
	disks := n.backUpAlpha()
	for range 100 { // The relayer then has seen more blocks than the restored log has.
		n.saveMessage(alpha, "lost")
	}
	n.restartFrom(disks)
	n.restoreAlpha()
	n.exchangeMessages()
	for range 10 {
		id := n.saveMessage(alpha, "published")
		n.World.RunFor(300 * time.Millisecond)
		if n.GetGateway(beta).GetDestinationStatus(id).Outcome.Verdict != ir.VerdictExecuted {
			t.Fatalf("sequence %d waits for the relayer's poll of the outbox", id.Sequence)
		}
	}
}
