package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

const coveredBlockCount = 4

// newEntry returns one block for each of deliveries.
func newEntry(deliveries []*ir.Delivery) (blocks []statemachine.Block) {
	for _, delivery := range deliveries {
		blocks = append(blocks, statemachine.Block{
			Height: delivery.Sequence, Time: forgetest.Start, Transactions: [][]byte{delivery.Encode()},
		})
	}
	return blocks
}

// newCoveredEntry returns an entry of ledger c with one message from a per block. The hub b has corrupted the
// signatures of a in all but the last. The second block also has the revision that revise makes.
func newCoveredEntry(n *forgetest.Network, revise func()) []statemachine.Block {
	_, deliveries := n.NewCoveredDeliveries(coveredBlockCount)
	blocks := newEntry(deliveries)
	revise()
	revision := ir.RevisionTransaction{Revision: n.Registry.Revisions()[0]}
	blocks[1].Transactions = append(blocks[1].Transactions, revision.Encode())
	return blocks
}

// applyEntry applies blocks to a new replica of ledger, which restarts after restartHeight.
func applyEntry(
	n *forgetest.Network, ledger ir.LedgerID, blocks []statemachine.Block, restartHeight int,
) (replica *gateway.Gateway) {
	store := storage.NewMemoryStore()
	for _, heights := range [][2]int{{0, restartHeight}, {restartHeight, len(blocks)}} {
		var err error
		replica, err = gateway.Open(gateway.Config{
			Ledger: ledger, Genesis: n.Registry.Genesis(), Protocols: standard.NewSet(),
			Applications: []app.Application{inbox.Application{}}, Signatures: signature.NewVerifier(64),
		}, store)
		n.Check(err)
		prepared := replica.Prepare(blocks...)
		for index := heights[0]; index < heights[1]; index++ {
			replica.Apply(blocks[index], prepared[index])
		}
		replica.Save()
	}
	return replica
}

func TestCoversDependOnTheEntryAndTheRegistryAlone(t *testing.T) {
	for name, executedCount := range map[string]int{"other revision": coveredBlockCount, "revocation": 2} {
		t.Run(name, func(t *testing.T) {
			n := forgetest.New(t)
			blocks := newCoveredEntry(n, func() {
				if name == "revocation" {
					n.Rotate(0, "a-attestor")
				} else {
					n.Revise(registry.Records{})
				}
			})
			replica := applyEntry(n, 3, blocks, 0)
			history := replica.ReadLog(inspect.LogHistory, 0, 1<<20).Records
			expectEqual(t, "the number of history records", len(history), executedCount)
			for restartHeight := 1; restartHeight < len(blocks); restartHeight++ {
				restarted := applyEntry(n, 3, blocks, restartHeight).ReadLog(inspect.LogHistory, 0, 1<<20).Records
				if !slices.EqualFunc(restarted, history, slices.Equal) {
					t.Errorf("a restart after height %d changes the history", restartHeight)
				}
			}
			id := forgetest.NewMessage(2).Header.ID
			for id.Sequence = 1; id.Sequence <= uint64(executedCount); id.Sequence++ {
				proof, refusal := replica.BuildProof(id)
				expectCode(t, refusal, "")
				_, err := n.CompleteProof(id.Destination, proof)
				n.Check(err)
				report, err := verifier.VerifyProof(n.Registry.Genesis(), standard.NewSet(), proof)
				n.Check(err)
				expectEqual(t, "the proof's hop count", len(report.Hops), 2)
			}
		})
	}
}

// The entry is one that no leader admits, so only Prepare can refuse its first delivery.
func TestEveryReplicaVerifiesTheEvidenceThatItForwards(t *testing.T) {
	n := forgetest.New(t)
	deliveries, _ := n.NewCoveredDeliveries(2)
	countForwarded := func() uint64 {
		return applyEntry(n, 2, newEntry(deliveries), 0).GetOverview(forgetest.Start).Totals.Forwarded
	}
	expectEqual(t, "the packets forwarded after invalid signatures with a cover", countForwarded(), 0)
	var err error
	deliveries[0].Evidence, err = n.SignCheckpoint(2, deliveries[0].Checkpoint)
	n.Check(err)
	expectEqual(t, "the packets forwarded after valid signatures", countForwarded(), 2)
}
