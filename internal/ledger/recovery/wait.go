package recovery

import "time"

// Wait is what a recovering replica waits for.
type Wait string

// Values of Wait.
const (
	// WaitMembers is for a leader, or for the answers of the silent peers.
	WaitMembers Wait = "members"
	// WaitOperator is for a forced recovery, because a majority of the disks are empty.
	WaitOperator Wait = "operator"
	WaitLeader   Wait = "leader"
	// WaitComparison is for a leader to compare the logs.
	WaitComparison Wait = "comparison"
	// WaitTruncation is for all members to truncate their logs for a restore.
	WaitTruncation Wait = "truncation"
	// WaitLog is for the leader's entries or snapshot.
	WaitLog Wait = "log"
	// WaitAgreement is for a majority that has this replica's state.
	WaitAgreement Wait = "agreement"
)

// GetPollWait returns what a replica that has not joined its group waits for, or "" for any other.
func (r *Recovery) GetPollWait() (wait Wait, silentPeers []string) {
	if r.node.IsJoined() || r.log == nil || r.answers == nil {
		return "", nil
	}
	silentPeers = r.getSilentMembers()
	if _, _, _, emptyCount := r.summarizePoll(); emptyCount >= r.group.Majority {
		return WaitOperator, silentPeers
	}
	if r.hasTruncated() && (len(silentPeers) == 0 || r.config.ForceRecovery && r.canForceRecovery()) {
		return WaitTruncation, silentPeers
	}
	return WaitMembers, silentPeers
}

// GetPollAge returns the time since the start of this incarnation, for a replica that is not current yet.
func (r *Recovery) GetPollAge() time.Duration { return r.env.Elapsed() - r.startedAt }

// GetDiskAtStart reports whether this incarnation found neither a term nor the genesis mark, and its last log index.
func (r *Recovery) GetDiskAtStart() (wasEmpty bool, lastIndex uint64) {
	return r.diskAtStart.wasEmpty, r.diskAtStart.lastIndex
}
