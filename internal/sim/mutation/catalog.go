package mutation

import (
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/sim"
)

// disableCondition returns the edit that makes the condition of an if or a case false.
func disableCondition(path, keyword, condition string) Edit {
	return Edit{Path: path, Old: keyword + " " + condition, New: keyword + " false && (" + condition + ")"}
}

func newMutation(name string, check sim.Check, edits ...Edit) Mutation {
	return Mutation{Name: name, Check: check, Edits: edits}
}

func getCheck(rule audit.Rule) sim.Check { return sim.Check(rule.Name) }

// List returns the planted bugs.
func List() []Mutation { return append(listPromiseBugs(), listIncidentBugs()...) }

// listPromiseBugs returns the bugs that faults of a minority, of relayers and of hubs reveal.
func listPromiseBugs() []Mutation {
	const (
		link    = "internal/gateway/link.go"
		receive = "internal/gateway/receive.go"
		chain   = "verifier/chain.go"
	)
	return []Mutation{
		newMutation("no_replay_check", getCheck(audit.RuleDecidedTwice),
			Edit{
				Path: receive,
				Old:  "stream.Decided.get(header.ID.Sequence); verdict != 0 {",
				New:  "stream.Decided.get(header.ID.Sequence); false {",
			}),
		newMutation("unchecked_previous_receipt", getCheck(audit.RuleMessageAltered),
			Edit{
				Path: chain,
				Old:  "if result.Err != nil {",
				New:  "if result.Err != nil && (index == len(hops)-1 || result.Profile == nil) {",
			}),
		newMutation("cover_without_hash_link", getCheck(audit.RuleMessageAltered),
			Edit{Path: "ir/cover.go", Old: "return *root == hop.Checkpoint.Root", New: "return true"}),
		newMutation("cover_by_invalid_anchor", getCheck(audit.RuleMessageAltered),
			Edit{Path: "verifier/group.go", Old: "if run.anchor.Err == nil {", New: "if true {"}),
		newMutation("history_without_covers", sim.CheckProof,
			Edit{Path: "ir/history_covers.go", Old: "if hop.Cover == nil ||", New: "if true ||"}),
		// The verified packets wait in memory for the next block. The destination's check that a hub
		// forwards in the block that verifies is removed too, so that only a restart shows the bug.
		newMutation("forward_in_separate_block", sim.CheckDigest,
			Edit{Path: link, Old: "type linkTable struct {", New: "type linkTable struct {\nverified []*ir.Packet"},
			Edit{Path: link, Old: "t.enqueuePacket(packet)", New: "t.verified = append(t.verified, packet)"},
			Edit{
				Path: "internal/gateway/apply.go",
				Old:  "responses := make(",
				New:  "for _, packet := range g.links.verified {\ng.links.enqueuePacket(packet)\n}\ng.links.verified = nil\nresponses := make(",
			},
			Edit{
				Path: "internal/gateway/apply.go",
				Old:  "len(g.state.Draining) > 0",
				New:  "len(g.state.Draining)+len(g.links.verified) > 0",
			},
			disableCondition(chain, "case", "index > 0 && hops[index-1].ReceivedAt != hop.Checkpoint.Time")),
		newMutation("saved_before_final", getCheck(audit.RuleReportedBeforeFinal),
			Edit{Path: "internal/ledger/pipeline.go", Old: "blocks[offset].Time.Add(r.config.FinalityDelay)", New: "blocks[offset].Time"}),
		newMutation("skipped_gap", getCheck(audit.RuleExecutedOutOfOrder),
			disableCondition("internal/gateway/execute.go", "case", "predecessor == predecessorUndecided")),
		newMutation("vote_on_old_disk", sim.CheckDigest,
			Edit{
				Path: "internal/ledger/recovery.go",
				Old:  "if r.config.Disk.IsGenesis() {",
				New:  "if r.hardState.Term > 0 {\nr.startRaft(r.hardState.Term, r.hardState.Vote)\nreturn\n}\nif r.config.Disk.IsGenesis() {",
			}),
		newMutation("unchecked_link_sequence", getCheck(audit.RuleDuplicateForward),
			disableCondition("internal/links/inbound.go", "case", "delivery.Sequence <= cursor"),
			disableCondition("internal/links/inbound.go", "case", "delivery.Sequence > cursor+1")),
		newMutation("unsigned_sublink", getCheck(audit.RuleDuplicateForward),
			Edit{
				Path: "ir/delivery.go", Old: "d.appendAddress(storage[:0])",
				New: "(&Delivery{Link: d.Link, Sequence: d.Sequence}).appendAddress(storage[:0])",
			}),
		newMutation("ignored_overlap", sim.CheckConvergence,
			Edit{
				Path: "protocol/optimistic/optimistic.go",
				Old:  "link.Overlap.GetPassedHeight(checkpoint.Height)", New: "checkpoint.Height",
			}),
		newMutation("ignored_challenge_window", getCheck(audit.RuleWindowShortened),
			disableCondition("protocol/optimistic/optimistic.go", "case", "link.Now < status.MaturesAt")),
		newMutation("window_from_sender_time", getCheck(audit.RuleWindowShortened),
			Edit{Path: "protocol/optimistic/state.go", Old: "max(stored.postedAt, checkpoint.Time)", New: "checkpoint.Time"}),
		newMutation("ignored_deadline", getCheck(audit.RuleExecutedAfterDeadline),
			Edit{Path: receive, Old: "case r.head.Time > header.Deadline:", New: "case packet.Attempt.Kind == ir.KindExpire:"}),
		newMutation("repeated_transaction_applied", getCheck(audit.RuleSavedTwice),
			disableCondition("internal/gateway/client.go", "if", "transaction.Sequence <= p.last")),
		newMutation("no_retry", sim.CheckSettlement,
			Edit{Path: "internal/gateway/timers.go", Old: "r.checkGroup(stream, group)",
				New: "group.CheckAt = ir.Never"}),
		newMutation("unconfirmed_read", sim.CheckStaleRead,
			Edit{Path: "internal/ledger/read.go", Old: "batch.isConfirmed && r.hasReached(batch.target) {", New: "true {"}),
		newMutation("leader_clock_trusted", sim.CheckEarlyApply,
			Edit{Path: "internal/ledger/clock.go", Old: "c.followMedian(low, high, now)",
				New: "low, high = r.self.clock.wall.low, r.self.clock.wall.high\nc.clampToMedian(low, high)"}),
		newMutation("refund_of_granted_loan", sim.CheckLending,
			Edit{Path: "internal/gateway/settle.go", Old: "s.runCallback(",
				New: "if s.head.Time > header.Deadline {\noutcome.Verdict = ir.VerdictExpired\n}\ns.runCallback("}),
	}
}
