// Package hopgatev1 holds the messages and headers of the API.
package hopgatev1

// LeaderHeader is the response header in which a read may name its ledger's leader.
const LeaderHeader = "Hopgate-Leader"
