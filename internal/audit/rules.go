package audit

// Promise is the tag of one of Hopgate's five promises.
type Promise string

// Promises.
const (
	AtMostOnce Promise = "AT-MOST-ONCE"
	FullChain  Promise = "FULL-CHAIN"
	NoLoss     Promise = "NO-LOSS"
	Order      Promise = "ORDER"
	NoPartial  Promise = "NO-PARTIAL"
)

// Rule is one check, with the promise that it belongs to.
type Rule struct {
	Promise Promise `json:"promise"`
	Name    string  `json:"rule"`
}

// Rules. docs/operate/benchmarking.md describes them.
var (
	RuleDecidedTwice     = Rule{Promise: AtMostOnce, Name: "decided_twice"}
	RuleDuplicateForward = Rule{Promise: AtMostOnce, Name: "duplicate_forward"}
	RuleAttemptRepeated  = Rule{Promise: AtMostOnce, Name: "attempt_repeated"}
	RuleSettledTwice     = Rule{Promise: AtMostOnce, Name: "settled_twice"}

	RuleUnknownAttempt = Rule{Promise: FullChain, Name: "unknown_attempt"}
	RuleBrokenChain    = Rule{Promise: FullChain, Name: "broken_chain"}
	RuleInvalidPath    = Rule{Promise: FullChain, Name: "invalid_path"}
	RuleWrongLedger    = Rule{Promise: FullChain, Name: "wrong_ledger"}
	RuleMessageAltered = Rule{Promise: FullChain, Name: "message_altered"}

	RuleReportedNotSaved        = Rule{Promise: NoLoss, Name: "reported_not_saved"}
	RuleLostInRestore           = Rule{Promise: NoLoss, Name: "lost_in_restore"}
	RuleSequenceNotDense        = Rule{Promise: NoLoss, Name: "sequence_not_dense"}
	RuleIDReused                = Rule{Promise: NoLoss, Name: "id_reused"}
	RuleRefusedYetSaved         = Rule{Promise: NoLoss, Name: "refused_yet_saved"}
	RuleSavedTwice              = Rule{Promise: NoLoss, Name: "saved_twice"}
	RuleNoOutcome               = Rule{Promise: NoLoss, Name: "no_outcome"}
	RuleNotSettled              = Rule{Promise: NoLoss, Name: "not_settled"}
	RuleVerdictMismatch         = Rule{Promise: NoLoss, Name: "verdict_mismatch"}
	RuleOutcomeWithoutDecision  = Rule{Promise: NoLoss, Name: "outcome_without_decision"}
	RuleOutcomeOfOtherMessage   = Rule{Promise: NoLoss, Name: "outcome_of_other_message"}
	RuleFalseConflict           = Rule{Promise: NoLoss, Name: "false_conflict"}
	RuleOutcomeUnknown          = Rule{Promise: NoLoss, Name: "outcome_unknown"}
	RuleExpiredBeforeDeadline   = Rule{Promise: NoLoss, Name: "expired_before_deadline"}
	RuleExecutedAfterDeadline   = Rule{Promise: NoLoss, Name: "executed_after_deadline"}
	RuleCancelledWithoutAttempt = Rule{Promise: NoLoss, Name: "cancelled_without_attempt"}
	RuleReportedBeforeFinal     = Rule{Promise: NoLoss, Name: "reported_before_final"}
	RuleObservedBeforeFinal     = Rule{Promise: NoLoss, Name: "observed_before_final"}

	RuleSavedOutOfOrder      = Rule{Promise: Order, Name: "saved_out_of_order"}
	RuleExecutedOutOfOrder   = Rule{Promise: Order, Name: "executed_out_of_order"}
	RuleExecutedAfterFailure = Rule{Promise: Order, Name: "executed_after_failure"}
	RuleClosedWithoutFailure = Rule{Promise: Order, Name: "closed_without_failure"}

	RuleHopCount            = Rule{Promise: NoPartial, Name: "hop_count"}
	RuleHopMissing          = Rule{Promise: NoPartial, Name: "hop_missing"}
	RuleWindowShortened     = Rule{Promise: NoPartial, Name: "window_shortened"}
	RuleExecutedByOtherKind = Rule{Promise: NoPartial, Name: "executed_by_other_kind"}
	// RuleNegativeOverhead is checked by the load generator, which knows the floors.
	RuleNegativeOverhead = Rule{Promise: NoPartial, Name: "negative_overhead"}
)
