// Package stage names the stages that make up a message's overhead, and records a leader's time in them.
// The records are diagnostics: they are not replicated, and no decision depends on them.
package stage

// Stage is a part of the overhead. docs/operate/benchmarking.md defines each.
type Stage uint8

// Stages, in the order in which a message passes them.
const (
	// Submit lasts from the scheduled send to the admission by the source's leader.
	Submit Stage = iota
	// BlockWait lasts from a transaction's admission to the end of its block.
	BlockWait
	// Retry lasts from the block that saved a message to the block of the attempt that was decided.
	Retry
	// Commit, Prepare and Apply follow each other, and count only from the block's finality on.
	Commit
	Prepare
	Apply
	// Signing lasts from the end of Apply to the publication of the certified checkpoint.
	Signing
	// Claim lasts from the publication to the block that starts the challenge window.
	Claim
	// Relay ends with the admission of a batch by the receiver's leader.
	Relay
	// Ordering lasts from the block that accepted a batch to the block that forwarded or decided the packet.
	Ordering
	// Reading lasts from the end of the deciding block's Apply to the client's receipt of its events.
	Reading
	// Detour is the floor of the path taken minus the floor of the best path.
	Detour
	// Unknown is the time for which a leader's spans are missing.
	Unknown
	// Count is the number of stages.
	Count
)

var names = [Count]string{
	"submit", "block_wait", "retry", "commit", "prepare", "apply", "signing", "claim", "relay",
	"ordering", "reading", "detour", "unknown",
}

// String returns the stage's name in reports and metrics.
func (s Stage) String() string { return names[s] }
