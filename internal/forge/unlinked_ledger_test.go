package forge_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// deliverBody returns an authentic unlinked delivery on link 4 whose body is an edit of a genuine one.
func deliverBody(n *forgetest.Network, hopCount int, edit func(*ir.RawBundle)) *ir.Delivery {
	delivery := n.Send(forgetest.NewMessage(hopCount)).Deliveries[1]
	bundle, err := delivery.DecodeRawBody()
	n.Check(err)
	edit(&bundle)
	delivery.Body = bundle.Encode()
	if packets, err := ir.DecodeBundle(n.Registry.Network(), delivery.Body); err == nil {
		delivery.PacketsRoot = ir.NewDeliveries(delivery.Link, delivery.Sequence, packets)[0].PacketsRoot
	}
	checkpoint := delivery.Checkpoint
	ir.SealCheckpoint(&checkpoint, []*ir.Delivery{delivery}, nil)
	delivery.Evidence, err = n.SignCheckpoint(delivery.Link, checkpoint)
	n.Check(err)
	return delivery
}

// describeResults returns all that ledger c outputs for a block with encoded, under rules version 3.
func describeResults(t *testing.T, encoded []byte) (text, digest string) {
	n := forgetest.New(t)
	ledger := *n.Registry.GetLedger(3)
	ledger.RulesVersion = 3
	n.Revise(registry.Records{Ledgers: []registry.Ledger{ledger}})
	d := openDestination(n, 3, forgetest.Start)
	d.block.Height, d.block.Time = d.block.Height+1, d.block.Time.Add(ir.Second)
	d.block.Transactions = [][]byte{encoded}
	result := d.Apply(d.block, d.Prepare(d.block)[0])
	response, err := ir.DecodeResponse(result.Responses[0])
	n.Check(err)
	text = fmt.Sprintf("\nblock: %v", response.Err)
	for _, refusal := range d.ListRefusals(0, 10) {
		text += fmt.Sprintf("\nlog: %v; sequence %d", &refusal.Err, refusal.ID.Sequence)
	}
	return text, hex.EncodeToString(result.Digest[:8])
}

// The expected results are those of release 635ed7f for the same bytes under rules version 3.
func TestBlockOfRulesV3RefusesLinkedEvidenceAsRelease635ed7fDoes(t *testing.T) {
	n, linked := forgetest.New(t), forgetest.NewLinked(t)
	longAncestry := linked.Send(forgetest.NewMessage(2)).Deliveries[1]
	longAncestry.Proof = append(forge.EncodeAncestry(ir.Hash{}, make(ir.HashList, ir.MaxGap*len(ir.Hash{}))), 0)
	addAncestry := func(bundle *ir.RawBundle) {
		bundle.Hops[0].Proof = slices.Concat(forge.EncodeAncestry(ir.Hash{}, nil), bundle.Hops[0].Proof)
	}
	for _, test := range []struct {
		name                         string
		delivery                     *ir.Delivery
		expectedDigest, expectedText string
	}{
		{"linked_batch", linked.Send(forgetest.NewMessage(2)).Deliveries[1], "b580bf24c2077d8a", `
block: malformed: malformed encoding: node kind 4 is unknown, too deep or a surplus leaf at byte 1
log: hop 2: malformed: malformed encoding: node kind 4 is unknown, too deep or a surplus leaf at byte 1; sequence 7`},
		{"long_ancestry", longAncestry, "669d5204b54d8838", `
block: malformed: malformed encoding: value 1027 exceeds the limit of 817 at byte 211
log: malformed: malformed encoding: value 1027 exceeds the limit of 817 at byte 211; sequence 0`},
		{"linked_hop", deliverBody(n, 2, addAncestry), "aa905881b9004666", `
block: <nil>
log: hop 1: malformed: Merkle proof: malformed encoding: node kind 4 is unknown, too deep or a surplus leaf at byte 1; sequence 7`},
		{"linked_transit_hop", deliverBody(n, 3, addAncestry), "a2f56871f3160b7c", `
block: <nil>
log: hop 1: malformed: Merkle proof: malformed encoding: node kind 4 is unknown, too deep or a surplus leaf at byte 1; sequence 7`},
		{"covered_hop", deliverBody(n, 2, func(bundle *ir.RawBundle) {
			addAncestry(bundle)
			anchor := bundle.Hops[0].Checkpoint
			anchor.Height++
			coverPath := forge.EncodeCoverPath(make(ir.HashList, len(ir.Hash{})), anchor)
			bundle.Hops[0].Proof = slices.Concat(coverPath, bundle.Hops[0].Proof)
		}), "5e6ac8e9e47d478b", `
block: <nil>
log: hop 1: malformed: Merkle proof: malformed encoding: node kind 5 is unknown, too deep or a surplus leaf at byte 1; sequence 7`},
		{"gaps", deliverBody(n, 4, func(bundle *ir.RawBundle) { bundle.Packets[0].Gaps[0] = 1 }), "c3facba5d9041d60", `
block: <nil>
log: malformed: malformed encoding: value 6 exceeds the limit of 4 at byte 432; sequence 0`},
	} {
		text, digest := describeResults(t, test.delivery.Encode())
		if text != test.expectedText || digest != test.expectedDigest {
			t.Errorf("%s has the digest %s and\n%s\nexpected %s and\n%s",
				test.name, digest, text, test.expectedDigest, test.expectedText)
		}
	}
}
