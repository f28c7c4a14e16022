package sim

import (
	"time"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const falseHintInterval = 250 * time.Millisecond

// falseDelays give the delay that a ledger claims after it has lied for some time: a plateau, a growth and a sawtooth.
// A delay that grew as fast as the time would be a stop, which sets no limit.
var falseDelays = []func(elapsed ir.Duration) ir.Duration{
	func(elapsed ir.Duration) ir.Duration { return min(elapsed*7/8, 5*ir.Second) },
	func(elapsed ir.Duration) ir.Duration { return elapsed * 7 / 8 },
	func(elapsed ir.Duration) ir.Duration { return elapsed * 7 / 8 % (8 * ir.Second) },
}

// startFalseHints makes every other leader take all queues of liar for late, until the returned function is called.
func (s *simulation) startFalseHints(liar ir.LedgerID) (stop func()) {
	startedAt, isStopped := s.getTime(), false
	queues := []congestion.Queue{{Kind: congestion.KindCommit, Ledger: liar}, {Kind: congestion.KindApply, Ledger: liar}}
	for _, profile := range s.Registry.GetOutbound(liar) {
		queues = append(queues, congestion.Queue{Kind: congestion.KindLink, Ledger: liar, Link: profile.ID})
	}
	var sendHints func()
	sendHints = func() {
		if isStopped {
			return
		}
		delay := congestion.MinDelay + falseDelays[s.result.Seed%uint64(len(falseDelays))](s.getTime().Sub(startedAt))
		var hints []congestion.Hint
		for _, queue := range queues {
			hints = append(hints, congestion.Hint{Queue: queue, Time: s.getTime(), Delay: delay})
		}
		for _, l := range s.ledgers {
			if leader := s.GetLeader(l.id); leader != "" && l.id != liar {
				s.World.Post(leader, func() { s.setHints(leader, liar, hints) })
			}
		}
		s.World.After(falseHintInterval, sendHints)
	}
	sendHints()
	return func() { isStopped = true }
}

func (s *simulation) setHints(leader string, liar ir.LedgerID, hints []congestion.Hint) {
	replica := s.GetReplica(leader)
	replica.Inspect(func(machine statemachine.Machine) {
		state, isOpen := machine.(interface{ GetLimits() *congestion.Table })
		if _, isLeading := replica.GetLeadership(); isOpen && isLeading {
			state.GetLimits().SetHints(liar, hints, replica.GetTime())
		}
	})
}
