package ir_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// listBatchDepths seals four batches and an outcome. Only the packets of the third batch have further hops.
func listBatchDepths(t *testing.T, chain *ir.Chain) (depths []int) {
	t.Helper()
	encoder, checkpoint := ir.Encoder{Chain: chain}, ir.Checkpoint{Ledger: 1, Height: 1, Time: 1}
	var deliveries []*ir.Delivery
	for _, paths := range [][][]ir.LinkID{{{2}, {2}, {2}, {2}, {2}}, {{4}}, {{6}, {6, 10, 12}, {6, 10, 14}, {6, 16}}, {{8}}} {
		var packets []*ir.Packet
		for _, path := range paths {
			packets = append(packets, ir.NewPacket(ir.Hash{}, nil, nil, ir.Attempt{Kind: ir.KindDeliver, Path: ir.NewPath(path...)}))
		}
		deliveries = encoder.AppendDeliveries(deliveries, paths[0][0], 1, packets)
	}
	outcomesProof := chain.Seal(&checkpoint, deliveries, []ir.Hash{{1}})
	root, err := ir.ComputeCheckpointRoot(checkpoint, outcomesProof, ir.Hash{1}, ir.MaxCheckpointDepth)
	if err != nil || root != checkpoint.Root {
		t.Errorf("the outcomes lead to the root %s (%v), expected %s", root, err, checkpoint.Root)
	}
	for _, delivery := range deliveries {
		if computed, err := delivery.ComputeCheckpoint(); err != nil || computed != checkpoint {
			t.Errorf("the batch of link %d leads to %+v (%v), expected %+v", delivery.Link, computed, err, checkpoint)
		}
		depth := len(delivery.Proof) / (2 + len(ir.Hash{}))
		if delivery.IsLinked() {
			depth-- // An ancestry without skipped hashes has the size of one level.
		}
		depths = append(depths, depth)
	}
	return depths
}

func TestBatchWithTheMostLaterBatchesHasTheShortestProofIfItIsLinked(t *testing.T) {
	if depths, expected := listBatchDepths(t, new(ir.Chain)), []int{3, 3, 1, 3}; !slices.Equal(depths, expected) {
		t.Errorf("the linked batches have the depths %v, expected %v", depths, expected)
	}
	if depths, expected := listBatchDepths(t, nil), []int{3, 3, 2, 2}; !slices.Equal(depths, expected) {
		t.Errorf("the unlinked batches have the depths %v, expected %v", depths, expected)
	}
}
