package netdir

// SkipWitnessPath is the path on a replica's API address at which OperatorTool posts, as the repeated parameter
// "ledger", the IDs of the ledgers without which a restarted leader may serve. The response is a JSON boolean:
// whether the replica waited for one of them.
const SkipWitnessPath = "/skip-witness"
