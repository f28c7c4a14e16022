package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// newCoveredRecords returns records of ledger e with one message each. Only the first record has the covers.
func newCoveredRecords(n *forgetest.Network, recordCount uint64) (records []*record) {
	blocks := n.NewCoveredBlocks(4, recordCount)[3]
	signatures, now := signature.NewVerifier(8), blocks[0].Time
	group := verifier.Verifier{Registry: n.Registry, Protocols: standard.NewSet(), Signatures: signatures}.NewGroup()
	batch := group.NewBatch(now)
	var packets []*ir.Packet
	for _, block := range blocks {
		delivery, err := ir.DecodeDelivery(block.Transactions[0])
		n.Check(err)
		arrival, err := delivery.Open(n.Registry.Network(), now)
		n.Check(err)
		batch.AddPacket(arrival.Packets[0])
		packets = append(packets, arrival.Packets[0])
	}
	group.Verify()
	var stored ir.StoredCovers
	id := forgetest.NewMessage(4).Header.ID
	for index := uint64(1); index <= recordCount; index++ {
		history := &ir.History{
			Checkpoint: ir.Checkpoint{Ledger: id.Destination, Height: index, Time: now},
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

// The first record has the covers of the third, which is in the directory of incarnation 1.
func TestProofFindsItsCoverInAnotherFile(t *testing.T) {
	for _, test := range []struct {
		name           string
		coverDirectory string // relative to that of incarnation 0
		indexOffset    uint64 // of the third record
		expectedCode   ir.Code
	}{
		{"earlier segment", "incarnation-1", 0, ""},
		{"earlier incarnation", ".", 0, ""},
		{"earlier incarnation with another offset", ".", ir.IncarnationSpan, ""},
		{"saved tail", tailPrefix + "0", 0, ""},
		{"missing record", "unrelated", 0, ir.CodePruned},
	} {
		t.Run(test.name, func(t *testing.T) {
			n, root, id := forgetest.New(t), t.TempDir(), forgetest.NewMessage(4).Header.ID
			records := newCoveredRecords(n, 4)
			restored := *n.Registry.GetLedger(id.Destination)
			restored.Incarnation++
			n.Revise(registry.Records{Ledgers: []registry.Ledger{restored}})
			writeRecord := func(directory string, stored *record) {
				requireNoError(t, os.MkdirAll(directory, 0o700))
				w, err := openWriter(directory, defaultSegmentSize, stored.index, func(string, ...any) {})
				requireNoError(t, err)
				if w.nextIndex < stored.index {
					requireNoError(t, w.skipTo(stored.index))
				}
				requireNoError(t, w.appendRecord(stored))
				requireNoError(t, w.Close())
			}
			writeRecord(filepath.Join(getLedgerDirectory(root, &restored, 0), test.coverDirectory), records[0])
			records[2].index += test.indexOffset
			writeRecord(getLedgerDirectory(root, &restored, 1), records[2])
			id.Sequence = 3
			_, err := (&Reader{directory: root, Registry: n.Registry}).BuildProof(id, standard.NewSet())
			if ir.GetCode(err) != test.expectedCode {
				t.Errorf("the error is %v, expected the code %q", err, test.expectedCode)
			}
		})
	}
}
