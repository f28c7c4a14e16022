package netdir

// SkipWitnessPath is the path on a replica's API address at which OperatorTool posts, as the repeated parameter
// "ledger", the IDs of the ledgers without which a restarted leader may serve. With the parameter "keep_clock_check",
// one whose time or answer contradicts the leader is not skipped, and "operator_time" must have the Unix time in
// milliseconds: a leader whose unchecked time is ahead of it responds with status 409. Otherwise the response is a JSON
// boolean: whether any was skipped. With "clock_only", only a failed comparison of the times is skipped.
const SkipWitnessPath = "/skip-witness"
