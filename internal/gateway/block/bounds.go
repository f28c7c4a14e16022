package block

// Bounds replaces constants of the rules that a simulated run is too small to reach. A zero field keeps its constant.
// They change what a block computes, so only the simulator sets any.
type Bounds struct {
	// RetainedDigests replaces seqset.RetainedDigests.
	RetainedDigests uint64
	// DroppedPerRound is the least number of dropped messages that a round resends.
	DroppedPerRound int
	// QueryLength is the number of sequences in a full storage query.
	QueryLength int
	// DrainedPerBlock replaces MaxDrainedPerBlock for waiting messages.
	DrainedPerBlock int
}
