package agent

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// gatherDelay covers the spread of the publications of ledgers whose blocks are final at the same time.
	gatherDelay = 2 * time.Millisecond
	// activityPeriod is how long after its last checkpoint a ledger's next one is waited for.
	activityPeriod = 250 * time.Millisecond
)

// gatherer starts the collections of one key set together. The ledgers of one relayer share their ticks, so a signer
// then wakes once per tick, and verifies the certificates in one batch (journal/decisions/wake-ups.md).
type gatherer struct {
	ledgers []gatheredLedger
	starts  []func()
	timer   actor.Timer
}

type gatheredLedger struct {
	id          ir.LedgerID
	activeUntil time.Duration
	isGathered  bool
}

// add calls start once every active ledger has added one, and after gatherDelay at the latest.
func (g *gatherer) add(env actor.Environment, id ir.LedgerID, start func()) {
	now, isComplete, active := env.Elapsed(), true, g.ledgers[:0]
	for _, other := range g.ledgers {
		if other.id != id && now < other.activeUntil {
			active, isComplete = append(active, other), isComplete && other.isGathered
		}
	}
	g.ledgers = append(active, gatheredLedger{id: id, activeUntil: now + activityPeriod, isGathered: true})
	g.starts = append(g.starts, start)
	if isComplete {
		g.startAll()
	} else if g.timer == nil {
		g.timer = env.After(gatherDelay, g.startAll)
	}
}

func (g *gatherer) startAll() {
	if g.timer != nil {
		g.timer.Stop()
	}
	starts := g.starts
	g.starts, g.timer = nil, nil
	for index := range g.ledgers {
		g.ledgers[index].isGathered = false
	}
	for _, start := range starts {
		start()
	}
}
