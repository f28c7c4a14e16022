package forgetest

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// unknownLink is not in the network. Its evidence is that of link 2.
const unknownLink ir.LinkID = 98

// journeyPlan is a journey before it is signed, so that every signature is genuine whatever it says.
type journeyPlan struct {
	header     []byte
	attempt    ir.Attempt
	hops       []ir.RawHop
	checkpoint ir.Checkpoint
	// editEvidence, unless nil, changes the last hop's evidence before its receipt is computed.
	editEvidence func([]byte) []byte
}

// planJourney returns the plan of a message from ledger a to destination over links, which need not connect.
func (n *Network) planJourney(destination ir.LedgerID, links ...ir.LinkID) *journeyPlan {
	message, now := NewMessage(1), Start
	message.Header.ID.Destination, message.Attempt.Path = destination, ir.NewPath(links...)
	plan := &journeyPlan{header: message.Header.Append(nil), attempt: message.Attempt}
	for _, link := range links {
		profile := n.Registry.GetProfile(link)
		checkpoint := ir.Checkpoint{Ledger: profile.From.ID, Height: 1, Time: now}
		now = now.Add(100 + profile.Link.ChallengeWindow)
		// The proof is a tree of one leaf.
		hop := ir.RawHop{Link: link, Sequence: 1, Checkpoint: checkpoint, ReceivedAt: now, Proof: []byte{1}}
		plan.hops = append(plan.hops, hop)
	}
	plan.checkpoint = ir.Checkpoint{Ledger: destination, Height: 1, Time: now}
	return plan
}

// provePlan signs each hop of plan after changes, and proves an execution.
func (n *Network) provePlan(plan *journeyPlan, changes ...func(*journeyPlan)) *ir.Proof {
	for _, change := range changes {
		change(plan)
	}
	bundle := ir.RawBundle{Hops: plan.hops, Packets: []ir.RawPacket{{
		Header: plan.header, Attempt: plan.attempt, HopIndices: []int{0, 1, 2, 3}[:len(plan.hops)],
	}}}
	decodePacket := func() *ir.Packet {
		packets, err := ir.DecodeBundle(n.Registry.Network(), bundle.Encode())
		n.Check(err)
		return packets[0]
	}
	for index, hop := range bundle.Hops {
		if hop.Link == unknownLink {
			hop.Link = 2
		}
		evidence, err := n.SignCheckpoint(hop.Link, decodePacket().Hops()[index].Checkpoint)
		n.Check(err)
		if plan.editEvidence != nil && index == len(bundle.Hops)-1 {
			evidence = plan.editEvidence(evidence)
		}
		bundle.Hops[index].Evidence = evidence
	}
	decision := ir.Decision{Packet: decodePacket(), Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}
	proof, err := n.ProveJourney(plan.checkpoint, decision)
	if _, headerErr := ir.DecodeHeader(plan.header); headerErr == nil {
		n.Check(err) // Without a header no revision can be attached, and revision 0 needs none.
	}
	return proof
}

func listAttemptCases(n *Network) []Case {
	proveExecuted := func(change func(*Message)) *ir.Proof { return n.proveChanged(2, ir.VerdictExecuted, 0, change) }
	proveExpired := func(change func(*Message)) *ir.Proof {
		return n.proveChanged(2, ir.VerdictExpired, ir.Hour, change)
	}
	proveOneHop := func(change func(*journeyPlan)) *ir.Proof { return n.provePlan(n.planJourney(2, 2), change) }
	return []Case{
		newCase("C1", "header_with_trailing_byte", ir.CodeMalformed, 0,
			proveOneHop(func(p *journeyPlan) { p.header = append(p.header, 1, 0, 0) })),
		newCase("C1", "zero_application_version", ir.CodeMalformed, 0,
			proveOneHop(func(p *journeyPlan) { p.header = append(p.header, 0, 0) })),
		newCase("C2", "outcome_of_other_ledger", ir.CodeWrongEndpoint, 0,
			proveOneHop(func(p *journeyPlan) { p.checkpoint.Ledger = 3 })),
		newCase("C2", "destination_certifies_other_ledger", ir.CodeWrongEndpoint, 0,
			editProof(proveOneHop(func(p *journeyPlan) { p.checkpoint.Ledger = 3 }), n.setSigner(2))),
		newCase("C3", "path_longer_than_chain", ir.CodeIncompleteChain, 0,
			proveOneHop(func(p *journeyPlan) { p.attempt.Path = ir.NewPath(2, 4) })),
		newCase("C4", "zero_attempt_number", ir.CodeMalformed, 0,
			proveOneHop(func(p *journeyPlan) { p.attempt.Number = 0 })),
		newCase("C4", "zero_sequence", ir.CodeMalformed, 0,
			proveExecuted(func(m *Message) { m.Header.ID.Sequence = 0 })),
		newCase("C5", "deliver_over_settlement", ir.CodePolicyViolation, 0,
			proveExecuted(setSettlement(ir.KindDeliver))),
		newCase("C5", "cancel_over_settlement", ir.CodePolicyViolation, 0,
			n.proveChanged(2, ir.VerdictCancelled, 0, setSettlement(ir.KindCancel))),
		newCase("C5", "expire_over_registered_links", ir.CodePolicyViolation, 0,
			proveExpired(func(m *Message) { m.Attempt.Kind = ir.KindExpire })),
		newCase("C5", "settlement_link_in_longer_path", ir.CodePolicyViolation, 0, proveExpired(func(m *Message) {
			m.Attempt.Kind, m.Attempt.Path = ir.KindExpire, ir.NewPath(2, ir.GetSettlementLink(2, 3))
		})),
		newCase("C6", "path_ends_elsewhere", ir.CodeWrongEndpoint, 2, n.provePlan(n.planJourney(4, 2, 4))),
		newCase("C7", "unknown_application", ir.CodeUnknownApplication, 0,
			proveExecuted(func(m *Message) { m.Header.ID.Application = "other" })),
	}
}

func listHopCases(n *Network) []Case {
	proveTwoHops := func(change func(*journeyPlan)) *ir.Proof { return n.provePlan(n.planJourney(3, 2, 4), change) }
	const tooEarly = Window - verifier.ClockTolerance - 1
	return []Case{
		newCase("H1", "hop_off_the_path", ir.CodeBrokenChain, 2,
			proveTwoHops(func(p *journeyPlan) { p.attempt.Path[1] = 6 })),
		newCase("H2", "unknown_link", ir.CodeUnknownLink, 1,
			proveTwoHops(func(p *journeyPlan) { p.attempt.Path[0], p.hops[0].Link = unknownLink, unknownLink })),
		newCase("H3", "removed_link", ir.CodeInactiveProfile, 2, New(n.tb).proveAfter(removeSecondLink)),
		newCase("H4", "checkpoint_of_other_ledger", ir.CodeWrongEndpoint, 2,
			proveTwoHops(func(p *journeyPlan) { p.hops[1].Checkpoint.Ledger = 4 })),
		newCase("H5", "zero_checkpoint_height", ir.CodeMalformed, 2,
			proveTwoHops(func(p *journeyPlan) { p.hops[1].Checkpoint.Height = 0 })),
		newCase("H5", "zero_checkpoint_time", ir.CodeMalformed, 1,
			proveTwoHops(func(p *journeyPlan) { p.hops[0].Checkpoint.Time = 0 })),
		newCase("H6", "evidence_with_trailing_byte", ir.CodeMalformed, 2, proveTwoHops(func(p *journeyPlan) {
			p.editEvidence = func(evidence []byte) []byte { return append(evidence, 0) }
		})),
		newCase("H6", "evidence_with_altered_signature", ir.CodeInvalidSignature, 2,
			proveTwoHops(func(p *journeyPlan) { p.editEvidence = flipSignatureBit })),
		newCase("H7", "path_starts_elsewhere", ir.CodeWrongEndpoint, 1, n.provePlan(n.planJourney(3, 4))),
		newCase("H7", "path_with_gap", ir.CodeWrongEndpoint, 2, n.provePlan(n.planJourney(5, 2, 8))),
		newCase("H8", "path_with_loop", ir.CodeBrokenChain, 3, n.provePlan(n.planJourney(2, 2, 4, 5))),
		newCase("H8", "path_returns_to_source", ir.CodeBrokenChain, 2, n.provePlan(n.planJourney(1, 2, 3))),
		newCase("H9", "zero_batch_sequence", ir.CodeMalformed, 2,
			proveTwoHops(func(p *journeyPlan) { p.hops[1].Sequence = 0 })),
		newCase("H10", "forwarded_in_later_block", ir.CodeBrokenChain, 2,
			proveTwoHops(func(p *journeyPlan) { p.hops[1].Checkpoint.Time++ })),
		newCase("H10", "forwarded_in_earlier_block", ir.CodeBrokenChain, 2,
			proveTwoHops(func(p *journeyPlan) { p.hops[1].Checkpoint.Time-- })),
		newCase("H11", "received_in_window", ir.CodeWindowOpen, 3,
			n.provePlan(n.planJourney(4, 2, 4, 6), func(p *journeyPlan) {
				p.hops[2].ReceivedAt = p.hops[2].Checkpoint.Time.Add(tooEarly)
			})),
		newCase("H11", "decided_in_window", ir.CodeWindowOpen, 3,
			n.provePlan(n.planJourney(5, 2, 4, 6, 8), func(p *journeyPlan) {
				p.checkpoint.Time = p.hops[2].Checkpoint.Time.Add(tooEarly)
				p.hops[3].ReceivedAt = p.checkpoint.Time
			})),
	}
}

func listPolicyCases(n *Network) []Case {
	proveWith := func(policy ir.Policy) *ir.Proof { return n.proveChanged(3, ir.VerdictExecuted, 0, setPolicy(policy)) }
	return []Case{
		newCase("C8", "policy_protocol", ir.CodePolicyViolation, 3,
			proveWith(ir.Policy{Protocols: []string{"committee", "light_client"}})),
		newCase("C8", "policy_threshold", ir.CodePolicyViolation, 2, proveWith(ir.Policy{MinThreshold: 4})),
		newCase("C8", "policy_hop_count", ir.CodePolicyViolation, 0, proveWith(ir.Policy{MaxHops: 2})),
		newCase("C8", "policy_excluded_ledger", ir.CodePolicyViolation, 3,
			proveWith(ir.Policy{ExcludedLedgers: []ir.LedgerID{3}})),
		newCase("C8", "application_policy", ir.CodePolicyViolation, 1, New(n.tb).proveAfter(raiseInboxThreshold)),
	}
}

// proveAfter proves the execution of a two-hop message that arrives before revise.
func (n *Network) proveAfter(revise func(*Network)) *ir.Proof {
	traversal := n.Send(NewMessage(2))
	revise(n)
	return n.Prove(traversal, ir.VerdictExecuted, 0)
}

func removeSecondLink(n *Network) {
	link := *n.Registry.GetProfile(4).Link
	link.Removed = true
	n.Revise(registry.Records{Links: []registry.Link{link}})
}

func raiseInboxThreshold(n *Network) {
	n.Revise(registry.Records{
		Applications: []registry.Application{{Name: "inbox", Policy: ir.Policy{MinThreshold: 6}}},
	})
}

func revokeSecondHopKeys(n *Network) { n.Rotate(0, "b-validator") }
