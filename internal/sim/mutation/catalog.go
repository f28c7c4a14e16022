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
		link    = "internal/gateway/links/inbound.go"
		receive = "internal/gateway/destination/receive.go"
		chain   = "verifier/chain.go"
	)
	omitStorageQueries := editGateway("retry/check.go", "wake = min(wake, s.queryParked(stream, group))", "")
	return []Mutation{
		newMutation("no_replay_check", getCheck(audit.RuleDecidedTwice),
			Edit{
				Path: receive,
				Old:  "stream.Decided.Get(header.ID.Sequence); verdict != 0 {",
				New:  "stream.Decided.Get(header.ID.Sequence); false {",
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
			Edit{Path: "verifier/group.go", Old: "if run.anchor.Err == nil &&", New: "if true &&"}),
		newMutation("history_without_covers", sim.CheckProof,
			Edit{Path: "ir/history_covers.go", Old: "if hop.Cover == nil ||", New: "if true ||"}),
		// The verified packets wait in memory for the next block. The destination's check that a hub
		// forwards in the block that verifies is removed too, so that only a restart shows the bug.
		newMutation("forward_in_separate_block", sim.CheckDigest,
			Edit{Path: "internal/gateway/links/table.go", Old: "type Table struct {", New: "type Table struct {\nVerified []*ir.Packet"},
			Edit{
				Path: "internal/gateway/links/forward.go",
				Old:  "link.packetBytes += size\n\t\tt.EnqueuePacket(packet)",
				New:  "link.packetBytes += size\nt.Verified = append(t.Verified, packet)",
			},
			Edit{
				Path: "internal/gateway/apply.go",
				Old:  "responses := make(",
				New:  "for _, packet := range g.links.Verified {\ng.links.EnqueuePacket(packet)\n}\ng.links.Verified = nil\nresponses := make(",
			},
			Edit{
				Path: "internal/gateway/apply.go",
				Old:  "g.destination.HasPendingWork()",
				New:  "g.destination.HasPendingWork() || len(g.links.Verified) > 0",
			},
			disableCondition(chain, "case", "index > 0 && hops[index-1].ReceivedAt != hop.Checkpoint.Time")),
		newMutation("saved_before_final", getCheck(audit.RuleReportedBeforeFinal),
			Edit{Path: "internal/ledger/pipeline.go", Old: "block.Time.Add(r.config.FinalityDelay)", New: "block.Time"}),
		newMutation("state_commit_inside_entry", sim.CheckDigest,
			Edit{Path: "internal/ledger/commit/committer.go", Old: "c.parts.Applied.PartialBlockCount == 0 &&", New: ""}),
		newMutation("skipped_gap", getCheck(audit.RuleExecutedOutOfOrder),
			disableCondition("internal/gateway/destination/execute.go", "case", "predecessor == predecessorUndecided")),
		newMutation("vote_on_old_disk", sim.CheckDigest,
			Edit{
				Path: "internal/ledger/recovery/recovery.go",
				Old:  "if r.config.Disk.IsGenesis() {",
				New:  "if r.node.GetTerm() > 0 {\nr.lifecycle.JoinRaft(r.node.GetTerm(), r.node.GetHardState().Vote)\nreturn\n}\nif r.config.Disk.IsGenesis() {",
			}),
		newMutation("unchecked_link_sequence", getCheck(audit.RuleDuplicateForward),
			disableCondition(link, "case", "delivery.Sequence <= cursor"), disableCondition(link, "case", "delivery.Sequence > cursor+1")),
		newMutation("ignored_challenge_window", getCheck(audit.RuleWindowShortened),
			disableCondition("protocol/optimistic/optimistic.go", "case", "link.Now < status.MaturesAt")),
		newMutation("window_from_sender_time", getCheck(audit.RuleWindowShortened),
			Edit{Path: "protocol/optimistic/state.go", Old: "max(stored.postedAt, checkpoint.Time)", New: "checkpoint.Time"}),
		newMutation("ignored_deadline", getCheck(audit.RuleExecutedAfterDeadline),
			Edit{Path: receive, Old: "case d.block.Time > header.Deadline:", New: "case packet.Attempt.Kind == ir.KindExpire:"}),
		newMutation("repeated_transaction_applied", getCheck(audit.RuleSavedTwice),
			disableCondition("internal/gateway/producers/producer.go", "if", "transaction.Sequence <= p.last")),
		newMutation("no_retry", sim.CheckSettlement,
			Edit{Path: "internal/gateway/retry/check.go", Old: "s.checkGroup(stream, group)",
				New: "group.CheckAt = ir.Never"}),
		newMutation("no_probes", sim.CheckSettlement,
			editGateway("retry/scheduler.go", "s.probePaths(stream, group)", "group.ProbeAt = ir.Never")),
		newMutation("stored_message_never_resent", sim.CheckSettlement,
			editGateway("retry/parked.go", "if !group.hasFlight(stateStored, stateDropped) || group.NoPath != nil {", "if true {"),
			omitStorageQueries),
		newMutation("deleted_message_not_reported", sim.CheckNeedlessExpiry,
			editGateway("destination/waiting.go", "d.reportAbsence(stream, packet.Attempt.Path, header.ID.Sequence)", ""),
			omitStorageQueries),
		newMutation("deadline_not_inherited", sim.CheckNeedlessExpiry,
			editGateway("retry/send.go", "s.trackPredecessor(stream, group, message.Sequence, predecessor, state == stateSent)", "")),
		newMutation("predecessor_digest_released", sim.CheckPredecessor,
			editGateway("destination/binding.go", "d.getReleaseWatermark(stream)", "stream.SourceSettled")),
		newMutation("withheld_attempt_never_made", sim.CheckSettlement,
			editGateway("retry/flight.go", "s == stateQueued || s == stateWithheld", "s == stateQueued")),
		newMutation("queue_stops_resends", sim.CheckSettlement,
			editGateway("retry/budget.go", "return s.hasPacedTokens(owner, f, path) ||",
				"if s.hasQueue(path) {\nreturn false\n}\nreturn s.hasPacedTokens(owner, f, path) ||")),
		newMutation("unconfirmed_read", sim.CheckStaleRead,
			Edit{Path: "internal/ledger/reads/barrier.go",
				Old: "batch := (*queue)[0]; batch.isConfirmed && b.replication.HasReached(batch.target) {", New: "true {"}),
		newMutation("leader_clock_trusted", sim.CheckEarlyApply,
			Edit{Path: "internal/ledger/clock/clock.go", Old: "c.followMedian(low, high, now)",
				New: "low, high = c.own.wall.low, c.own.wall.high\nc.clampToMedian(low, high)"}),
		newMutation("refund_of_granted_loan", sim.CheckLending,
			Edit{Path: "internal/gateway/source/settle.go", Old: "s.host.RunOutcome(",
				New: "if s.block.Time > header.Deadline {\noutcome.Verdict = ir.VerdictExpired\n}\ns.host.RunOutcome("}),
	}
}
