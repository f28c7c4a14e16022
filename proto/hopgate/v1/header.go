// Package hopgatev1 holds the messages and headers of the API.
package hopgatev1

// LeaderHeader is the response header in which a read may name its ledger's leader.
const LeaderHeader = "Hopgate-Leader"

// ClientTimeHeader is the request header with the client's Unix time in milliseconds. It permits a
// replica to confirm a read by its clock instead of by a Raft round.
const ClientTimeHeader = "Hopgate-Client-Time"
