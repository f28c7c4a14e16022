package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// One of rollbackSeedInterval seeds ends with a rollback. That loses confirmed messages, so it
	// follows the audit and has its own checks.
	rollbackSeedInterval = 4
	// lostDuration is the time from the backup to the rollback, and isolationDuration how long a
	// rolled-back ledger may be cut from its witnesses, which is longer than it waits for them.
	lostDuration, isolationDuration = 7 * time.Second, 10 * time.Second
	rollbackSendInterval            = 300 * time.Millisecond
	stopTimeout                     = time.Minute
)

// rollback is the record of a ledger whose majority loses final blocks.
type rollback struct {
	ledger *ledgerState
	// time is 0 before the rollback. hasForked is set once a block has replaced a lost one.
	time      ir.Time
	hasForked bool
	// isUndetected is set from a rollback without a reachable witness until the ledger stops.
	isUndetected bool
	// eventIndices maps the ledger's heights to its last event index before them.
	eventIndices map[uint64]uint64
	// saved has the last payload that was saved under an ID, and executed all that ran under it, lost
	// blocks included.
	saved    map[ir.MessageID]event.Fingerprint
	executed map[ir.MessageID][]event.Fingerprint
	settled  map[ir.MessageID]ir.Verdict
}

// runRollback rolls back a ledger under load, and restores it once it has stopped.
func (s *simulation) runRollback() {
	if s.result.Seed%rollbackSeedInterval != 0 || s.plan.window == realWindow || len(s.result.Failures) > 0 {
		return
	}
	l := s.drawLedger()
	s.rollback = &rollback{
		ledger: l, eventIndices: map[uint64]uint64{}, saved: map[ir.MessageID]event.Fingerprint{},
		executed: map[ir.MessageID][]event.Fingerprint{}, settled: map[ir.MessageID]ir.Verdict{},
	}
	s.loseFinalBlocks(l)
	if s.drawChance(30) {
		s.count("fault/undetected_rollback")
		s.rollback.isUndetected = true
		for _, name := range s.Registry.GetLedger(l.id).Relayers {
			s.Start(name)
		}
		for _, other := range s.ledgers {
			if other != l {
				s.blockFrames(other.replicas, l.replicas, isolationDuration)
			}
		}
	}
	s.runRollbackLoad(isolationDuration)
	isStopped := func() bool { return s.findGateway(l) != nil && s.findGateway(l).CheckRollback() != nil }
	if !s.waitUntil(stopTimeout, isStopped) {
		s.fail(CheckRollback, "%s lost %s of blocks and has not stopped", l.name, lostDuration)
		return
	}
	s.rollback.isUndetected = false
	record := *s.operator.registry.GetLedger(l.id)
	record.Incarnation++
	s.revise("restore "+l.name, registry.Records{Ledgers: []registry.Ledger{record}})
	s.crashProcess()
	s.runRollbackLoad(maxFaultDuration)
	s.checkRestoredTraffic(l)
}

// loseFinalBlocks returns all of l's replicas to a backup, or a majority while the others lag.
func (s *simulation) loseFinalBlocks(l *ledgerState) {
	restored, name := drawPermutation(s, l.replicas), "fault/ledger_rollback"
	if s.drawChance(50) {
		lagging := restored[len(restored)/2+1:]
		restored, name = restored[:len(restored)/2+1], "fault/majority_rollback"
		s.blockFrames(restored, lagging, lostDuration+time.Second)
		s.blockFrames(lagging, restored, lostDuration+time.Second)
	}
	backups := map[string]*storage.MemoryDisk{}
	for _, replica := range restored {
		backups[replica] = s.Disks[replica].Clone()
	}
	s.runRollbackLoad(lostDuration)
	s.count(name)
	s.logger.Info("ledger is rolled back", "ledger", l.name, "replicas", restored)
	s.rollback.time = s.getTime()
	for _, replica := range restored {
		s.World.PowerOff(replica)
		s.Disks[replica] = backups[replica]
		s.scheduleRestart(replica, s.drawDuration(time.Second))
	}
}

// listRollbackFlows returns flows from, to and, unless it is an end of the permanent path, through the ledger.
func (s *simulation) listRollbackFlows() (flows [][2]ir.LedgerID) {
	id, last := s.rollback.ledger.id, ir.LedgerID(len(s.ledgers))
	for _, flow := range [][2]ir.LedgerID{{1, last}, {last, 1}, {id, 1}, {last, id}} {
		if flow[0] != flow[1] && !slices.Contains(flows, flow) {
			flows = append(flows, flow)
		}
	}
	return flows
}

func (s *simulation) runRollbackLoad(duration time.Duration) {
	for end := s.World.Elapsed() + duration; s.World.Elapsed() < end; s.World.RunFor(rollbackSendInterval) {
		s.sendOnce(drawElement(s, s.listRollbackFlows()...), drawElement(s, "", "rolled-back"), func(ir.MessageID) {})
	}
}

// sendOnce submits one send without retransmission. An empty channel makes it unordered.
func (s *simulation) sendOnce(flow [2]ir.LedgerID, channel string, onSaved func(ir.MessageID)) {
	send := &ir.Send{
		Destination: flow[1], Application: inbox.Name, Channel: channel, Ordered: channel != "",
		Payload: s.newPayload(0),
	}
	s.Submit(flow[0], s.SignOperations(flow[0], send), func(response ir.Response) {
		if response.Err == nil && response.Results[0].Err == nil {
			onSaved(response.Results[0].Sent[0])
		}
	})
}

// checkRestoredTraffic requires a new ordered message of each flow to execute.
func (s *simulation) checkRestoredTraffic(l *ledgerState) {
	bound := settlementBound + settlementWindowCount*s.plan.window.Std()
	if !s.waitUntil(bound, func() bool {
		state := s.findGateway(l)
		return state != nil && state.CheckRollback() == nil && len(state.ListPendingSources()) == 0
	}) {
		s.fail(CheckRollback, "%s is stopped or waits for stream ends %s after its restore", l.name, bound)
		return
	}
	for _, flow := range s.listRollbackFlows() {
		var id ir.MessageID
		s.waitUntil(bound, func() bool {
			if id.Sequence == 0 {
				s.sendOnce(flow, "restored", func(saved ir.MessageID) { id = saved })
			}
			return s.rollback.settled[id] != 0
		})
		if verdict := s.rollback.settled[id]; verdict != ir.VerdictExecuted {
			s.fail(CheckRollback,
				"after the restore of %s, message %d of flow %v has the verdict %d, expected executed: %s",
				l.name, id.Sequence, flow, verdict, s.describeUnsettled())
			return
		}
	}
	s.waitForConvergence()
}

// followFork makes the record of the rolled-back ledger continue with the first block that replaces a lost one.
func (r *rollback) followFork(l *ledgerState, height uint64, digest ir.Hash) {
	switch {
	case r == nil || l != r.ledger:
	case height > uint64(len(l.digests)):
		r.eventIndices[height] = l.lastEventIndex
	case r.time != 0 && !r.hasForked && digest != l.digests[height-1]:
		r.hasForked, l.digests, l.lastEventIndex = true, l.digests[:height-1], r.eventIndices[height]
		l.blockTime = 0
	}
}

// checkStop requires that a stopped ledger has lost blocks.
func (s *simulation) checkStop(l *ledgerState, replica string) {
	err := l.machines[replica].CheckRollback()
	if r := s.rollback; err != nil && (r == nil || r.ledger != l || r.time == 0) {
		s.fail(CheckFalseStop, "%s lost no block: %v", l.name, err)
	}
}

func (s *simulation) checkRollbackEvent(l *ledgerState, e *event.Event) {
	r, name := s.rollback, s.Registry.FormatMessageID(e.ID)
	// A lagging replica's uncommitted blocks from before the rollback replace lost ones before any stop.
	mayRepeat := l == r.ledger && r.hasForked && (r.isUndetected || l.blockTime < r.time)
	switch e.Kind {
	case event.Saved:
		if _, isReused := r.saved[e.ID]; isReused && !mayRepeat {
			s.fail(CheckRollback, "the ID %s is reused", name)
		}
		r.saved[e.ID] = e.Message.Payload
	case event.Decided:
		if !e.Verdict.IsExecuted() {
			return
		}
		if len(r.executed[e.ID]) > 0 && !mayRepeat {
			s.fail(CheckRollback, "%s executed twice", name)
		}
		r.executed[e.ID] = append(r.executed[e.ID], e.Message.Payload)
	case event.Settled:
		r.settled[e.ID] = e.Verdict
		if hasRun := slices.Contains(r.executed[e.ID], r.saved[e.ID]); hasRun != e.Verdict.IsExecuted() {
			s.fail(CheckFalseOutcome, "%s settled as %s, and whether its payload ran is %t", name, e.Verdict, hasRun)
		}
	}
}
