package archive

import (
	"os"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// newCoveredRecords returns records of ledger c with one message each. Only the first record has the covers.
func newCoveredRecords(n *forgetest.Network, recordCount uint64) (records []*record) {
	signatures := signature.NewVerifier(8)
	group := verifier.Verifier{Registry: n.Registry, Protocols: standard.NewSet(), Signatures: signatures}.NewGroup()
	batch := group.NewBatch(forgetest.Start)
	var packets []*ir.Packet
	_, deliveries := n.NewCoveredDeliveries(recordCount)
	for _, delivery := range deliveries {
		arrival, err := delivery.Open(n.Registry.Network(), forgetest.Start)
		n.Check(err)
		batch.AddPacket(arrival.Packets[0])
		packets = append(packets, arrival.Packets[0])
	}
	group.Verify()
	var stored ir.StoredCovers
	id := forgetest.NewMessage(2).Header.ID
	for index := uint64(1); index <= recordCount; index++ {
		history := &ir.History{
			Checkpoint: ir.Checkpoint{Ledger: id.Destination, Height: index, Time: forgetest.Start},
			Decisions:  []ir.Decision{{Packet: packets[index-1], Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}},
		}
		history.OutcomesProof = ir.SealCheckpoint(&history.Checkpoint, nil, history.ComputeLeaves())
		stored.AttachCovers(history, index)
		certificate, err := n.Certify(id.Destination, history.Checkpoint)
		n.Check(err)
		id.Sequence = index
		records = append(records, &record{
			contents: contents{index, []idRange{{id, index}}}, certificate: certificate, history: history.Encode(),
		})
	}
	return records
}

// After a restore, the archiver continues with the old incarnation's records in the new incarnation's directory.
func TestProofFindsItsCoverInAnEarlierIncarnationsDirectory(t *testing.T) {
	n, root, id := forgetest.New(t), t.TempDir(), forgetest.NewMessage(2).Header.ID
	records := newCoveredRecords(n, 3)
	restored := *n.Registry.GetLedger(id.Destination)
	restored.Incarnation++
	n.Revise(registry.Records{Ledgers: []registry.Ledger{restored}})
	for incarnation, stored := range records[:2] {
		directory := getLedgerDirectory(root, &restored, ir.Incarnation(incarnation))
		requireNoError(t, os.MkdirAll(directory, 0o700))
		w, err := openWriter(directory, defaultSegmentSize, stored.index, func(string, ...any) {})
		requireNoError(t, err)
		if w.nextIndex < stored.index {
			requireNoError(t, w.skipTo(stored.index))
		}
		requireNoError(t, w.appendRecord(stored))
		requireNoError(t, w.Close())
	}
	id.Sequence = 2
	_, err := (&Reader{directory: root, Registry: n.Registry}).BuildProof(id, standard.NewSet())
	requireNoError(t, err)
}
