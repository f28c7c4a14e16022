package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

const coveredBlockCount = 4

// applyEntries applies entries to a new replica of ledger, which restarts after restartHeight.
func applyEntries(
	n *forgetest.Network, ledger ir.LedgerID, restartHeight uint64, entries ...[]statemachine.Block,
) *gateway.Gateway {
	store := storage.NewMemoryStore()
	openReplica := func() *gateway.Gateway {
		replica, err := gateway.Open(gateway.Config{
			Ledger: ledger, Genesis: n.Registry.Genesis(), Protocols: standard.NewSet(),
			Applications: []app.Application{inbox.Application{}}, Signatures: signature.NewVerifier(64),
		}, store)
		n.Check(err)
		return replica
	}
	replica := openReplica()
	for _, blocks := range entries {
		prepared := replica.Prepare(blocks...)
		for index, block := range blocks {
			if replica.Apply(block, prepared[index]); block.Height == restartHeight {
				replica.Save()
				replica = openReplica()
				prepared = replica.Prepare(blocks...)
			}
		}
	}
	return replica
}

func readHistory(replica *gateway.Gateway) [][]byte {
	return replica.ReadLog(inspect.LogHistory, 0, 1<<20).Records
}

func expectJourneyProof(t *testing.T, n *forgetest.Network, replica *gateway.Gateway, hopCount int, sequence uint64) {
	t.Helper()
	id := forgetest.NewMessage(hopCount).Header.ID
	id.Sequence = sequence
	proof, refusal := replica.BuildProof(id)
	expectCode(t, refusal, "")
	var err error
	proof.Certificate, err = n.Certify(id.Destination, proof.GetStatement())
	n.Check(err)
	n.Check(verifier.AttachRegistry(n.Registry, standard.NewSet(), proof))
	report, err := verifier.VerifyProof(n.Registry.Genesis(), standard.NewSet(), proof)
	n.Check(err)
	expectEqual(t, "the proof's hop count", len(report.Hops), hopCount)
}

// The second block of the entry has a revision, and only the last has the anchors.
func TestCoversDependOnTheEntryAndTheRegistryAlone(t *testing.T) {
	for _, hopCount := range []int{2, 4} {
		for name, executedCount := range map[string]int{"other revision": coveredBlockCount, "revocation": 2} {
			t.Run(fmt.Sprint(name, "/", hopCount), func(t *testing.T) {
				n, destination := forgetest.NewWithRulesV4(t), ir.LedgerID(hopCount+1)
				blocks := n.NewCoveredBlocks(hopCount, coveredBlockCount)[hopCount-1]
				if name == "revocation" {
					n.Rotate(0, "a-attestor")
				} else {
					n.Revise(registry.Records{})
				}
				revision := ir.RevisionTransaction{Revision: n.Registry.Revisions()[0]}
				blocks[1].Transactions = append(blocks[1].Transactions, revision.Encode())
				replica := applyEntries(n, destination, 0, blocks)
				expectEqual(t, "the number of history records", len(readHistory(replica)), executedCount)
				for restartHeight := uint64(1); restartHeight < coveredBlockCount; restartHeight++ {
					restarted := applyEntries(n, destination, restartHeight, blocks)
					if !slices.EqualFunc(readHistory(restarted), readHistory(replica), slices.Equal) {
						t.Errorf("a restart after height %d changes the history", restartHeight)
					}
				}
				for sequence := range uint64(executedCount) {
					expectJourneyProof(t, n, replica, hopCount, sequence+1)
				}
			})
		}
	}
}

func TestAnchorCoversNoHopOfAnotherEntry(t *testing.T) {
	n := forgetest.NewWithRulesV4(t)
	blocks := n.NewCoveredBlocks(4, coveredBlockCount)[3]
	overview := applyEntries(n, 5, 0, blocks[:2], blocks[2:]).GetOverview(forgetest.Start)
	expectEqual(t, "the executed count", overview.Totals.Executed, 2)
	expectEqual(t, "the refusal count", overview.Refusals[ir.CodeInvalidSignature], 2)
}

// No leader admits these entries, so only Prepare sees that all deliveries but the last have invalid signatures.
func TestEveryReplicaVerifiesTheEvidenceThatItForwards(t *testing.T) {
	const maxCount = 1 + ir.MaxForwardedCoverLength
	n := forgetest.NewWithRulesV4(t)
	tooDistant := applyEntries(n, 2, 0, n.NewCoveredBlocks(2, maxCount+1)[0]).GetOverview(forgetest.Start)
	expectEqual(t, "the packets forwarded without valid signatures in reach", tooDistant.Totals.Forwarded, 0)

	forwarder := applyEntries(n, 2, 0, n.NewCoveredBlocks(2, maxCount)[0])
	expectEqual(t, "the forwarded count", forwarder.GetOverview(forgetest.Start).Totals.Forwarded, maxCount)
	checker := verifier.Verifier{Registry: n.Registry, Protocols: standard.NewSet(), Signatures: signature.NewVerifier(0)}
	for sequence := range uint64(maxCount) {
		delivery, err := ir.DecodeDelivery(forwarder.ReadBatch(4, sequence+1))
		n.Check(err)
		packets, err := ir.DecodeBundle(n.Registry.Network(), delivery.Body)
		n.Check(err)
		batch := checker.NewBatch(forgetest.Start)
		result := batch.AddHop(packets[0].Hops()[0])
		batch.Verify()
		expectCode(t, result.Err, "")
	}
}

// corruptFirstHop returns a copy of packet whose first hop has an invalid signature.
func (f *fixture) corruptFirstHop(packet *ir.Packet) *ir.Packet {
	bundle := ir.NewRawBundle([]*ir.Packet{packet})
	bundle.Hops[0].Evidence = slices.Clone(bundle.Hops[0].Evidence)
	bundle.Hops[0].Evidence[40] ^= 1
	packets, err := ir.DecodeBundle(f.Registry.Network(), bundle.Encode())
	expectEqual(f.t, "the decoding error", err, nil)
	return packets[0]
}

// capturePackets returns the packets of the first batchCount batches of the cut link.
func (f *fixture) capturePackets(link ir.LinkID, batchCount uint64) (packets []*ir.Packet) {
	sender := f.Ledgers[f.Registry.GetProfile(link).From.ID-1]
	f.RunUntil(10*ir.Second, "the batches", func() bool { return sender.ReadBatch(link, batchCount) != nil })
	for sequence := range batchCount {
		decoded, err := ir.DecodeBundle(f.Registry.Network(), f.ReadDelivery(link, sequence+1).Body)
		expectEqual(f.t, "the decoding error", err, nil)
		packets = append(packets, decoded...)
	}
	return packets
}

// receiveAt returns packet as if its last hub had received it at now, so that the hub can forward it then.
func (f *fixture) receiveAt(packet *ir.Packet, now ir.Time) *ir.Packet {
	bundle := ir.NewRawBundle([]*ir.Packet{packet})
	bundle.Hops[len(bundle.Hops)-1].ReceivedAt = now
	packets, err := ir.DecodeBundle(f.Registry.Network(), bundle.Encode())
	expectEqual(f.t, "the decoding error", err, nil)
	return packets[0]
}

func TestWaitingMessageKeepsTheCoverOfItsCorruptedHop(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("hub", "beta")
	link.IsCut = true
	id := f.alpha.Send(1, newScriptSend("", "await:room"))[0]
	f.alpha.Send(1, newSend(beta))
	packets := f.capturePackets(link.ID, 2)
	f.deliverForged(link.ID, f.corruptFirstHop(f.receiveAt(packets[0], f.Now)), f.receiveAt(packets[1], f.Now))
	expectEqual(t, "the verdict of the deferred message", f.getVerdict(id), 0)
	f.callScript(f.beta, "set:room")
	f.RunUntil(2*ir.Second, "the execution", func() bool { return f.getVerdict(id) == ir.VerdictExecuted })
	expectEqual(t, "the proof's hop count", len(f.Verify(f.Prove(id)).Hops), 2)
}

// The count of corrupted signatures exceeds a link's burst. They cost a check each only without a valid anchor.
func TestLinkIsChargedOnlyForInvalidSignaturesWithoutACover(t *testing.T) {
	const corruptedHopCount = 3000 // per batch, of 2 signatures each
	for hasCover, expected := range map[bool]ir.Code{true: "", false: ir.CodeRateLimited} {
		t.Run(fmt.Sprint("hasCover=", hasCover), func(t *testing.T) {
			f := newFixture(t)
			link := f.GetLink("hub", "beta")
			link.IsCut = true
			f.alpha.Send(1, newSend(beta))
			genuine := f.capturePackets(link.ID, 1)[0]
			for range 2 {
				anchor := f.receiveAt(genuine, f.Now)
				var packets []*ir.Packet
				for range corruptedHopCount {
					packets = append(packets, f.corruptFirstHop(anchor))
				}
				if hasCover {
					packets = append(packets, anchor)
				}
				f.deliverForged(link.ID, packets...)
			}
			next, err := f.Deliver(link.ID, forge.Position{Sequence: 3, Height: 3, Time: f.Now}, genuine)
			expectEqual(t, "the signing error", err, nil)
			expectCode(t, f.beta.Submit(next.Encode(), nil), expected)
		})
	}
}

// A revision reaches the ledgers at different heights. Here each one activates long after the previous one.
func TestLinkedBatchWaitsUntilItsReceiverHasRulesV4(t *testing.T) {
	t.Parallel()
	parsed, err := topology.Parse([]byte(description))
	expectEqual(t, "the parsing error", err, nil)
	applications := []app.Application{script{}}
	n := gatewaytest.NewFromConfig(t, gatewaytest.Config{
		Seed: 1, Topology: parsed, Applications: applications, ShadowApplications: applications, RulesVersion: 3,
	})
	f := &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
	activate := func(id ir.LedgerID) {
		f.reviseLedger(id, func(ledger *registry.Ledger) { ledger.RulesVersion = 4 })
	}
	activate(alpha)
	ids := slices.Concat(f.alpha.Send(1, newSend(beta)), f.alpha.Send(1, newSend(beta)))
	for _, names := range [][2]string{{"alpha", "hub"}, {"hub", "beta"}} {
		link, receiver := f.GetLink(names[0], names[1]).ID, f.GetLedger(names[1])
		f.Run(ir.Second)
		expectCode(t, receiver.Submit(f.ReadDelivery(link, 1).Encode(), nil), ir.CodePaused)
		expectEqual(t, "the cursor below rules version 4", receiver.GetInbound(link).Admitted, 0)
		activate(receiver.ID)
	}
	f.RunUntil(2*ir.Second, "the executions", func() bool { return f.getVerdict(ids[1]) == ir.VerdictExecuted })
	for _, id := range ids {
		expectEqual(t, "the proof's hop count", len(f.Verify(f.Prove(id)).Hops), 2)
	}
	for _, ledger := range f.Ledgers {
		expectEqual(t, "the refusal count", len(ledger.ListRefusals(0, 1)), 0)
	}
}
