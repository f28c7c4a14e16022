package linkstate

import (
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/internal/congestion"
)

// leaderLimitsTimeout is how long a follower keeps its leader's limits. It covers an election.
const leaderLimitsTimeout = 5 * time.Second

// leaderLimits is the last congestion limits that a follower has received. expiresAt is a monotonic time.
type leaderLimits struct {
	limits    []congestion.Limit
	expiresAt time.Duration
}

// sendLimits tells the followers this source's limits, if it has any. Earlier releases would count the frame as malformed.
func (s *session) sendLimits() {
	self, env := s.monitor.config.Ledger, s.monitor.env
	limits := s.gateway.GetLimits().ListLimits(s.now)
	if len(limits) == 0 || !s.registry.GetLedger(self).HasRulesV5() {
		return
	}
	frame := congestion.AppendLimits([]byte{kindLimits, frameVersion}, limits)
	for _, member := range s.registry.GetValidators(self).Members {
		if member != env.Name() {
			env.Send(member, frame)
		}
	}
}

func (m *Monitor) receiveLimits(from string, frame []byte) error {
	if leader, _ := m.GetLeadership(); from != leader {
		return fmt.Errorf("%s sends its limits, and is not the leader", from)
	}
	reader := openFrame(frame, kindLimits)
	reader.Version(frameVersion)
	limits := congestion.ReadLimits(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	m.leaderLimits = leaderLimits{limits, m.env.Elapsed() + leaderLimitsTimeout}
	return nil
}

// inheritLimits continues the previous leader's limits, in a session's first tick.
func (s *session) inheritLimits() {
	if m := s.monitor; m.env.Elapsed() < m.leaderLimits.expiresAt {
		s.gateway.GetLimits().InheritLimits(m.leaderLimits.limits, s.now)
	}
	s.monitor.leaderLimits = leaderLimits{}
}
