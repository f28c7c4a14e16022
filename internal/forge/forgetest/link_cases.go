package forgetest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
)

// NewLinked is New for a network whose ledgers link their checkpoints.
func NewLinked(tb testing.TB) *Network {
	n := New(tb)
	n.LinksCheckpoints = true
	return n
}

func newHashList(count int) ir.HashList { return bytes.Repeat([]byte{7}, count*sha256.Size) }

// advanceRoot follows the specification, and does not use package ir's implementation.
func advanceRoot(root ir.Hash, bodyHashes ir.HashList) ir.Hash {
	for bodyHash := range slices.Chunk(bodyHashes, sha256.Size) {
		root = sha256.Sum256(slices.Concat([]byte{0x0e}, root[:], bodyHash))
	}
	return root
}

// coverPlan replaces the evidence of one hop of a finished proof, and leaves every other signature as it is.
type coverPlan struct {
	hopIndex, successorCount int
	// editAnchor, unless nil, changes the anchor before it is signed.
	editAnchor func(anchor *ir.Checkpoint, covered ir.Checkpoint)
	// signingLink, unless 0, replaces the hop's link in the choice of the signers.
	signingLink ir.LinkID
}

// coverHop applies plan to proof.
func (n *Network) coverHop(proof *ir.Proof, plan coverPlan) *ir.Proof {
	packets, err := ir.DecodeBundle(n.Registry.Network(), proof.Journey.Bundle)
	n.Check(err)
	bundle, covered := ir.NewRawBundle(packets), packets[0].Hops()[plan.hopIndex].Checkpoint
	hop, anchor, successors := &bundle.Hops[plan.hopIndex], covered, newHashList(plan.successorCount)
	anchor.Height += 100
	anchor.Root = advanceRoot(anchor.Root, successors)
	if plan.editAnchor != nil {
		plan.editAnchor(&anchor, covered)
	}
	if plan.signingLink == 0 {
		plan.signingLink = hop.Link
	}
	hop.Evidence, err = n.SignCheckpoint(plan.signingLink, anchor)
	n.Check(err)
	hop.Proof = slices.Concat(forge.EncodeCoverPath(successors, anchor), hop.Proof)
	proof.Journey.Bundle = bundle.Encode()
	return proof
}

// proveWithSkipped proves a hop whose ancestry has skippedCount body hashes.
func (n *Network) proveWithSkipped(skippedCount int) *ir.Proof {
	proof := n.provePlan(n.planJourney(2, 2), func(p *journeyPlan) {
		previousRoot := advanceRoot(ir.Hash{1}, newHashList(skippedCount))
		p.hops[0].Proof = append(forge.EncodeAncestry(previousRoot, nil), p.hops[0].Proof...)
	})
	// A journey's bundle is encoded without skipped hashes, so they are added to the finished proof.
	bundle, err := ir.DecodeRawBundle(proof.Journey.Bundle)
	n.Check(err)
	merkleProof := bundle.Hops[0].Proof[len(forge.EncodeAncestry(ir.Hash{}, nil)):]
	bundle.Hops[0].Proof = append(forge.EncodeAncestry(ir.Hash{1}, newHashList(skippedCount)), merkleProof...)
	proof.Journey.Bundle = bundle.Encode()
	return proof
}

// proveUnderLinkedCheckpoint proves an outcome whose checkpoint also has a batch.
func (n *Network) proveUnderLinkedCheckpoint() *ir.Proof {
	traversal := n.Send(NewMessage(1))
	history := ir.History{
		Checkpoint: ir.Checkpoint{Ledger: 2, Height: 900, Time: traversal.ReceivedAt},
		Decisions:  []ir.Decision{{Packet: traversal.Packets[0], Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}},
	}
	history.OutcomesProof = new(ir.Chain).Seal(&history.Checkpoint, []*ir.Delivery{{Link: 4}}, history.ComputeLeaves())
	journey, err := history.BuildJourney(0)
	n.Check(err)
	proof, err := n.CompleteProof(2, &ir.Proof{Journey: journey})
	n.Check(err)
	return proof
}

// proveCovered proves a journey in which hop i has a cover path with successorCounts[i] body hashes.
func (n *Network) proveCovered(successorCounts ...int) *ir.Proof {
	proof := n.proveExecution(len(successorCounts))
	for hopIndex, successorCount := range successorCounts {
		n.coverHop(proof, coverPlan{hopIndex: hopIndex, successorCount: successorCount})
	}
	return proof
}

// proveMixed proves a journey of which only hops 1 and 3 are linked, and hop 3 is covered.
func (n *Network) proveMixed() *ir.Proof {
	proof := n.provePlan(n.planJourney(5, 2, 4, 6, 8), func(p *journeyPlan) {
		for _, hopIndex := range []int{0, 2} {
			p.hops[hopIndex].Proof = append(forge.EncodeAncestry(ir.Hash{1}, nil), p.hops[hopIndex].Proof...)
		}
	})
	return n.coverHop(proof, coverPlan{hopIndex: 2, successorCount: 1})
}

func listValidLinkCases(tb testing.TB) []Case {
	n := NewLinked(tb)
	return []Case{
		newCase("", "linked_3_hops", "", 0, n.proveExecution(3)),
		newCase("", "linked_4_hops", "", 0, n.proveExecution(4)),
		newCase("", "linked_and_unlinked_hops", "", 0, n.proveMixed()),
		newCase("", "skipped_checkpoints", "", 0, n.proveWithSkipped(ir.MaxGap)),
		newCase("", "linked_outcome", "", 0, n.proveUnderLinkedCheckpoint()),
		newCase("", "covered_3_hops", "", 0, n.proveCovered(3, 1, 2)),
		newCase("", "covered_4_hops", "", 0, n.proveCovered(1, 2, ir.MaxCoverLength, 3)),
	}
}

func listLinkCases(tb testing.TB) []Case {
	n := NewLinked(tb)
	linkAttacks := []refusedAttack{
		{"altered_ancestry", 1}, {"removed_ancestry", 1}, {"backdated_ancestor", 1},
		{"forged_ancestor", 1}, {"forged_anchor", 1}, {"false_cover_path", 1},
	}
	return slices.Concat(
		listCoverCases(tb), listLongCoverCases(n),
		listAttackCases(n, "linked_", catalogAttacks), listAttackCases(n, "", linkAttacks),
	)
}

// listLongCoverCases breaks the cover of one later hop of a long journey, whose other hops have valid covers.
func listLongCoverCases(n *Network) (cases []Case) {
	for _, test := range []struct{ hopCount, hop int }{{3, 2}, {3, 3}, {4, 3}, {4, 4}} {
		proof := n.proveExecution(test.hopCount)
		for hopIndex := range test.hopCount {
			plan := coverPlan{hopIndex: hopIndex, successorCount: 2}
			if hopIndex == test.hop-1 {
				plan.editAnchor = func(anchor *ir.Checkpoint, _ ir.Checkpoint) { anchor.Root[0]++ }
			}
			n.coverHop(proof, plan)
		}
		name := fmt.Sprintf("anchor_of_other_chain_at_hop_%d_of_%d", test.hop, test.hopCount)
		cases = append(cases, newCase("H6", name, ir.CodeInvalidSignature, test.hop, proof))
	}
	return cases
}

func listCoverCases(tb testing.TB) []Case {
	n := NewLinked(tb)
	proveWithPlan := func(plan coverPlan) *ir.Proof { return n.coverHop(n.proveExecution(2), plan) }
	proveWithAnchor := func(edit func(anchor *ir.Checkpoint, covered ir.Checkpoint)) *ir.Proof {
		return proveWithPlan(coverPlan{successorCount: 1, editAnchor: edit})
	}
	rotated := NewLinked(tb)
	inGracePeriod := rotated.proveAfter(func(n *Network) { n.Rotate(Deadline, "a-attestor") })
	rotated.coverHop(inGracePeriod, coverPlan{successorCount: 1})
	inGracePeriod, err := rotated.CompleteProof(3, &ir.Proof{Journey: inGracePeriod.Journey})
	n.Check(err)
	return []Case{
		newCase("L1", "cover_path_without_successor", ir.CodeMalformed, 1, proveWithPlan(coverPlan{})),
		newCase("L1", "cover_path_too_long", ir.CodeMalformed, 1,
			proveWithPlan(coverPlan{successorCount: ir.MaxCoverLength + 1})),
		newCase("L1", "ancestry_too_long", ir.CodeMalformed, 1, n.proveWithSkipped(ir.MaxGap+1)),
		newCase("L1", "cover_path_without_ancestry", ir.CodeMalformed, 1,
			n.coverHop(n.provePlan(n.planJourney(2, 2)), coverPlan{successorCount: 1})),
		newCase("L1", "cover_path_of_outcome", ir.CodeMalformed, 0,
			editProof(n.proveUnderLinkedCheckpoint(), func(p *ir.Proof) {
				path := forge.EncodeCoverPath(newHashList(1), ir.Checkpoint{Height: 901, Time: Deadline})
				p.Journey.OutcomeProof = slices.Concat(path, p.Journey.OutcomeProof)
			})),
		newCase("L2", "anchor_at_same_height", ir.CodeMalformed, 1,
			proveWithAnchor(func(anchor *ir.Checkpoint, covered ir.Checkpoint) { anchor.Height = covered.Height })),
		newCase("L2", "anchor_at_earlier_time", ir.CodeMalformed, 1,
			proveWithAnchor(func(anchor *ir.Checkpoint, _ ir.Checkpoint) { anchor.Time-- })),
		newCase("L2", "anchor_after_restore", ir.CodeMalformed, 1,
			proveWithAnchor(func(anchor *ir.Checkpoint, _ ir.Checkpoint) { anchor.Height += ir.IncarnationSpan })),
		newCase("H6", "anchor_of_other_chain", ir.CodeInvalidSignature, 1,
			proveWithAnchor(func(anchor *ir.Checkpoint, _ ir.Checkpoint) { anchor.Root[0]++ })),
		newCase("H6", "anchor_of_other_ledger", ir.CodeInvalidSignature, 1,
			proveWithAnchor(func(anchor *ir.Checkpoint, _ ir.Checkpoint) { anchor.Ledger++ })),
		newCase("H6", "anchor_of_other_key_set", ir.CodeInvalidSignature, 1,
			proveWithPlan(coverPlan{successorCount: 1, signingLink: 8})),
		// The receipt binds the epoch, so the next hop's checkpoint has another root.
		newCase("H6", "anchor_of_other_epoch", ir.CodeInvalidSignature, 2, inGracePeriod),
	}
}
