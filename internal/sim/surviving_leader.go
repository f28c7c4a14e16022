package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// survivorPollInterval is the time between two samples of a surviving leader's status.
const survivorPollInterval = time.Millisecond

// survivingLeader records a leader that keeps proposing after the rollback of a majority, until it steps down. It is
// zero if the rollback left no leader.
type survivingLeader struct {
	// committedHeight is the last height that it committed in its term.
	committedHeight uint64
	// endTime is the true time of the end of its term, and maxBlockTime bounds the times of its blocks.
	endTime      time.Time
	maxBlockTime ir.Time
}

// hasLeftUncommitted reports whether the leader can have proposed block, and has not committed it.
func (l survivingLeader) hasLeftUncommitted(block *blockRecord) bool {
	return block.height > l.committedHeight && block.time <= l.maxBlockTime && !block.admittedAt.After(l.endTime)
}

// listLeaders returns the replicas of l that accept transactions.
func (s *simulation) listLeaders(l *ledgerState) []string {
	return slices.DeleteFunc(slices.Clone(l.replicas), func(name string) bool {
		status, _ := s.getServingStatus(name)
		return !status.Leader
	})
}

// trackSurvivingLeader samples the rolled-back ledger's leader, if it has one, while that is its only leader.
func (s *simulation) trackSurvivingLeader() {
	l := s.rollback.ledger
	leaders := s.listLeaders(l)
	if len(leaders) != 1 {
		return
	}
	first, _ := s.getServingStatus(leaders[0])
	var sampleStatus func()
	sampleStatus = func() {
		status, _ := s.getServingStatus(leaders[0])
		if status.Term != first.Term || !slices.Equal(s.listLeaders(l), leaders) {
			return
		}
		s.rollback.survivor = survivingLeader{
			committedHeight: status.CommittedHeight, endTime: s.World.Now().Add(survivorPollInterval),
			maxBlockTime: s.getClientTime(l.id).Add(s.plan.maxClockSkew + ir.Duration(survivorPollInterval.Milliseconds())),
		}
		s.World.After(survivorPollInterval, sampleStatus)
	}
	sampleStatus()
}
