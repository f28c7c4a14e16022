package sim

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
)

// savedTimeInterval is how often a real replica updates its TIME file.
const savedTimeInterval = 500 * time.Millisecond

// savedTime is a ledger's time at a reading of the boot clock.
type savedTime struct {
	bootTime time.Duration
	bounds   clock.TimeBounds
}

// saveTimes saves the time of each running replica, now and at every savedTimeInterval.
func (s *simulation) saveTimes() {
	for _, l := range s.ledgers {
		for _, name := range l.replicas {
			if replica := s.GetReplica(name); replica != nil {
				if bounds, isKnown := replica.GetTimeBounds(); isKnown {
					s.savedTimes[name] = savedTime{bootTime: s.World.Elapsed(), bounds: bounds}
				}
			}
		}
	}
	s.World.After(savedTimeInterval, s.saveTimes)
}

// loadSavedTime returns ledger.Config.SavedTime for the replica called name.
func (s *simulation) loadSavedTime(name string) *clock.TimeBounds {
	saved, ok := s.savedTimes[name]
	if !ok {
		return nil
	}
	return new(saved.bounds.Advance(s.World.Elapsed() - saved.bootTime))
}
