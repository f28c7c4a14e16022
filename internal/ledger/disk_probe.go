package ledger

import "time"

// Raft asks for votes before its own is written, and the others' votes can be a majority. A member with a stalled disk
// could so win an election, and then apply nothing. Its first campaign therefore follows a write to its log.

// diskProbeTimeout is how long that write may delay the campaign, for a group in which every disk is slow. It exceeds
// the stagger of the members' campaigns.
const diskProbeTimeout = 7 * campaignStagger

// diskProbe is that write. The zero value precedes it.
type diskProbe struct {
	// timeoutAt is the election's campaignAt at the start of the write.
	timeoutAt time.Duration
}

// startWrite reports whether the campaign that is due has to wait.
func (p *diskProbe) startWrite(r *Replica) (isStarted bool) {
	if p.timeoutAt != 0 || r.election.campaignCount > 0 || r.election.termLeader == nil {
		return false
	}
	r.scheduleCampaign(diskProbeTimeout)
	p.timeoutAt = r.election.campaignAt
	if c := &r.consensus; !c.isWriting {
		c.queued.needsSync = true
		r.startLogWrite()
	}
	return true
}

// handleWriteEnd starts the campaign, unless a leader or another candidate has postponed it meanwhile.
func (p *diskProbe) handleWriteEnd(r *Replica) {
	if p.timeoutAt != 0 && p.timeoutAt == r.election.campaignAt && r.leader != r.self {
		r.scheduleCampaign(0)
	}
}
