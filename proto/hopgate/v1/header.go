// Package hopgatev1 holds the messages and headers of the API.
package hopgatev1

// LeaderHeader is the response header in which a read may name its ledger's leader.
const LeaderHeader = "Hopgate-Leader"

// ClientTimeHeader is the request header with the client's Unix time in milliseconds. A replica whose
// time is behind it uses a Raft round even for a value that no later block changes.
const ClientTimeHeader = "Hopgate-Client-Time"
