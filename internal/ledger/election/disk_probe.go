package election

// Raft asks for votes before its own is written, and the others' votes can be a majority. A member with a stalled disk
// could so win an election, and then apply nothing. Its first campaign therefore follows a write to its log.

// diskProbeTimeout is how long that write may delay the campaign, for a group in which every disk is slow. It exceeds
// the stagger of the members' campaigns.
const diskProbeTimeout = 7 * campaignStagger

// startDiskProbe reports whether the campaign that is due has to wait.
func (e *Election) startDiskProbe() (isStarted bool) {
	if e.probeTimeoutAt != 0 || e.campaignCount > 0 || e.node.GetTermLeader() == nil {
		return false
	}
	e.scheduleCampaign(diskProbeTimeout)
	e.probeTimeoutAt = e.campaignAt
	e.node.ProbeDisk()
	return true
}

// finishDiskProbe starts the campaign, unless a leader or another candidate has postponed it meanwhile.
func (e *Election) finishDiskProbe() {
	if e.probeTimeoutAt != 0 && e.probeTimeoutAt == e.campaignAt && !e.node.IsLeader() {
		e.scheduleCampaign(0)
	}
}
