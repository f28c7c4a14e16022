package forgetest

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
)

func newHashList(count int) ir.HashList { return bytes.Repeat([]byte{7}, count*sha256.Size) }

// coverPlan replaces the evidence of one hop of a finished proof, and leaves every other signature as it is.
type coverPlan struct {
	hopIndex, successorCount int
	// editAnchor, unless nil, changes the anchor before it is signed.
	editAnchor func(anchor *ir.Checkpoint, covered ir.Checkpoint)
	// signingLink, unless 0, replaces the hop's link in the choice of the signers.
	signingLink ir.LinkID
}

// coverHop applies plan to proof. It computes the anchor's root by the specification, and not with ir.
func (n *Network) coverHop(proof *ir.Proof, plan coverPlan) *ir.Proof {
	packets, err := ir.DecodeBundle(n.Registry.Network(), proof.Journey.Bundle)
	n.Check(err)
	bundle, covered := ir.NewRawBundle(packets), packets[0].Hops()[plan.hopIndex].Checkpoint
	hop, anchor, successors := &bundle.Hops[plan.hopIndex], covered, newHashList(plan.successorCount)
	anchor.Height += 100
	for bodyHash := range slices.Chunk(successors, sha256.Size) {
		anchor.Root = sha256.Sum256(slices.Concat([]byte{0x0e}, anchor.Root[:], bodyHash))
	}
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
	return n.provePlan(n.planJourney(2, 2), func(p *journeyPlan) {
		p.hops[0].Proof = append(forge.EncodeAncestry(ir.Hash{1}, newHashList(skippedCount)), p.hops[0].Proof...)
	})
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

func listValidLinkCases(n *Network) []Case {
	covered := n.proveExecution(ir.MaxHops)
	for hopIndex, successorCount := range []int{1, 2, ir.MaxCoverLength, 3} {
		n.coverHop(covered, coverPlan{hopIndex: hopIndex, successorCount: successorCount})
	}
	return []Case{
		newCase("", "unlinked_hops", "", 0, n.provePlan(n.planJourney(4, 2, 4, 6))),
		newCase("", "skipped_checkpoints", "", 0, n.proveWithSkipped(ir.MaxGap)),
		newCase("", "linked_outcome", "", 0, n.proveUnderLinkedCheckpoint()),
		newCase("", "covered_hops", "", 0, covered),
	}
}

func listLinkCases(tb testing.TB) []Case {
	n := New(tb)
	proveCovered := func(plan coverPlan) *ir.Proof { return n.coverHop(n.proveExecution(2), plan) }
	proveWithAnchor := func(edit func(anchor *ir.Checkpoint, covered ir.Checkpoint)) *ir.Proof {
		return proveCovered(coverPlan{successorCount: 1, editAnchor: edit})
	}
	rotated := New(tb)
	inGracePeriod := rotated.proveAfter(func(n *Network) { n.Rotate(Deadline, "a-attestor") })
	rotated.coverHop(inGracePeriod, coverPlan{successorCount: 1})
	inGracePeriod, err := rotated.CompleteProof(3, &ir.Proof{Journey: inGracePeriod.Journey})
	n.Check(err)
	return []Case{
		newCase("L1", "cover_path_without_successor", ir.CodeMalformed, 1, proveCovered(coverPlan{})),
		newCase("L1", "cover_path_too_long", ir.CodeMalformed, 1,
			proveCovered(coverPlan{successorCount: ir.MaxCoverLength + 1})),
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
			proveCovered(coverPlan{successorCount: 1, signingLink: 8})),
		// The receipt binds the epoch, so the next hop's checkpoint has another root.
		newCase("H6", "anchor_of_other_epoch", ir.CodeInvalidSignature, 2, inGracePeriod),
	}
}
