package gateway_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestRestoreOfTheSourceReleasesNoDigest(t *testing.T) {
	f := newFixture(t)
	first := f.alpha.Send(1000, newSend(hub))[0]
	f.Settle(ir.Minute)
	digest := f.getSourceStatus(first).Digest
	expectDigests := func(expected ir.Hash) {
		t.Helper()
		for range 3 { // The second message's watermark covers the first, and the third one's blocks prune.
			f.Run(ir.Minute)
			f.alpha.Send(1, newSend(hub))
			f.Settle(ir.Minute)
		}
		expectEqual(t, "the source's digest", f.getSourceStatus(first).Digest, expected)
		expectEqual(t, "the destination's digest", f.hub.GetDestinationStatus(first).RetainedDigest, expected)
	}
	f.restoreAlpha()
	f.alpha.Execute(&ir.Call{Application: "script"}) // Its block prunes before the stream has a new message.
	expectDigests(digest)
	for range 17 {
		f.alpha.Send(1000, newSend(hub))
	}
	expectDigests(ir.Hash{})
}

func TestWitnessKeepsTheLastCheckpointOfAnEarlierEpoch(t *testing.T) {
	f := newFixture(t)
	var transactions [][]byte
	for height := uint64(1); height <= 2; height++ {
		checkpoint := ir.Checkpoint{Ledger: alpha, Height: height, Time: ir.Time(height)}
		certified := &ir.CheckpointTransaction{Checkpoint: checkpoint, Certificate: f.certify(alpha, checkpoint)}
		expectCode(t, f.hub.Submit(certified.Encode(), nil), "")
		transactions = append(transactions, certified.Encode())
		f.RotateKeys(ir.Hour, *f.Registry.GetValidators(alpha))
		f.Run(5 * ir.Second)
	}
	answer := bytes.Join(f.hub.AnswerWitnessQuery(f.alpha.EncodeWitnessQuery()), nil)
	for index, transaction := range transactions {
		if !bytes.Contains(answer, transaction) {
			t.Errorf("the answer lacks the checkpoint of epoch %d", index+1)
		}
	}
}

func TestCursorOfTheNextIncarnationIsLoggedAsARestore(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(1, newSend(hub))
	f.Settle(ir.Minute)
	expectCode(t, f.alpha.Submit(f.forgeCursor(hub, f.GetLink("alpha", "hub").ID, ir.IncarnationSpan), nil), "")
	f.Run(5 * ir.Second)
	expectEqual(t, "the sequence_gap count", f.countRefusals(alpha, ir.CodeSequenceGap), 0)
	expectEqual(t, "the rolled_back count", f.countRefusals(alpha, ir.CodeRolledBack), 1)
}
