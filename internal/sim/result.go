package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Check names what a failed run violated: one of the constants below, or a rule of package audit.
type Check string

// The simulator's own checks. docs/internals/simulator.md describes them.
const (
	CheckPanic           Check = "panic"
	CheckProcessFailure  Check = "process_failure"
	CheckDigest          Check = "digest_mismatch"
	CheckEarlyApply      Check = "applied_before_final"
	CheckBlockTime       Check = "block_time"
	CheckStaleRead       Check = "stale_read"
	CheckBacklog         Check = "backlog_mismatch"
	CheckResponse        Check = "wrong_response"
	CheckPolicy          Check = "policy_ignored"
	CheckCancellation    Check = "cancelled_without_request"
	CheckRecovery        Check = "recovery_timeout"
	CheckSettlement      Check = "settlement_timeout"
	CheckSlowSettlement  Check = "slow_settlement"
	CheckNeedlessExpiry  Check = "needless_expiry"
	CheckPredecessor     Check = "predecessor_unconfirmed"
	CheckConvergence     Check = "convergence_timeout"
	CheckFinalState      Check = "final_state"
	CheckProof           Check = "invalid_proof"
	CheckInbox           Check = "inbox_mismatch"
	CheckLending         Check = "lending_invariant"
	CheckGovernance      Check = "governance_invariant"
	CheckFalseStop       Check = "false_stop"
	CheckFalseOutcome    Check = "false_outcome"
	CheckRollback        Check = "rollback"
	CheckExecution       Check = "wrong_execution"
	CheckCallback        Check = "callback_count"
	CheckWindow          Check = "window_short_in_true_time"
	CheckForgedClaim     Check = "forged_claim_accepted"
	CheckRevokedKeys     Check = "revoked_keys"
	CheckForeignDisk     Check = "foreign_disk"
	CheckRemedy          Check = "remedy_failed"
	CheckAuditIncomplete Check = "audit_incomplete"
)

// Failure is the first violation of a check in a run.
type Failure struct {
	Check Check
	// Elapsed is the virtual time of the detection.
	Elapsed time.Duration
	Detail  string
}

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// TraceHash covers the time and the frame of every event. A replay has the same hash.
	TraceHash uint64
	// Failures is empty if the seed passed.
	Failures []Failure
	Coverage Coverage
	// SettlementTime is the virtual time from the last fault until every message had settled, in a
	// network whose longest challenge window is Window.
	SettlementTime, Window time.Duration
}

// FormatFailures returns one paragraph per failure.
func (r *Result) FormatFailures() string {
	var text strings.Builder
	for _, failure := range r.Failures {
		fmt.Fprintf(&text, "seed %d failed %s at %s: %s\n", r.Seed, failure.Check, failure.Elapsed.Round(time.Millisecond), failure.Detail)
	}
	return text.String()
}

// Coverage counts what happened, by "group/name".
type Coverage map[string]uint64

// Add adds the counts of other.
func (c Coverage) Add(other Coverage) {
	for name, count := range other {
		c[name] += count
	}
}

// String returns one line per counter, sorted by name.
func (c Coverage) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%12d %s\n", c[name], name)
	}
	return text.String()
}
