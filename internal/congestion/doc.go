// Package congestion is flow control between a source and the ledgers on its paths.
//
// A ledger's leader measures how late its blocks and inbound batches are (Monitor). While they are late it
// sends hints straight to the other ledgers' leaders, because a final statement would take a finality delay
// per hop. A source's leader collects the hints (Leader), refuses a client whose sends would wait too long
// (Admission), and puts the hints into its log. From there they set the rate at which saved messages are
// released (Limiter), and extend the timeouts of messages that are only late (Extension).
//
// Limiter and Extension are replicated state: they use integers, and their exported fields are a disk format.
// The other types exist only on a leader. No hint is trusted, and each type bounds what a false one can cost.
package congestion

// bytesPerCost is the payload size that loads a ledger as much as one more message does.
const bytesPerCost = 2048

// GetCost returns what a message counts against the Rate of a hint.
func GetCost(payloadSize int) int64 { return 1 + int64(payloadSize/bytesPerCost) }
