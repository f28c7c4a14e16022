package sim

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// hasSaturatedLeaders reports whether each replica has its own host, which is saturated while it leads. The leaders
// then hand over as often as they may, among all other faults.
func (s *simulation) hasSaturatedLeaders() bool { return s.result.Seed%4 == 0 }

func (s *simulation) saturateLeaders() {
	for _, l := range s.ledgers {
		leader := s.GetLeader(l.id)
		for _, name := range l.replicas {
			load := actor.Load{Cores: 2}
			if name == leader {
				load.Utilization, load.RunQueueRatio = 1, 3
			}
			s.World.SetLoad(name, load)
		}
	}
	s.World.After(time.Second, s.saturateLeaders)
}
