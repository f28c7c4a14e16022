package sim

import (
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// ledgerState is the simulator's record of one ledger. It follows whichever replica applies a
// block first.
type ledgerState struct {
	id       ir.LedgerID
	name     string
	replicas []string
	// machines has each replica's latest machine.
	machines map[string]*monitoredMachine
	// digests has the digest of height i + 1 at index i.
	digests        []ir.Hash
	blockTime      ir.Time
	lastEventIndex uint64
	unsettledCount int
	// verdicts and decided hold this ledger's decisions as a destination, decided in their order.
	verdicts map[ir.MessageID]ir.Verdict
	decided  []ir.MessageID

	// admissions has the true time of each transaction's first admission, by its hash.
	admissions map[ir.Hash]time.Time
	// minTimeOffset is the least difference so far between a leader's block time and true time.
	minTimeOffset  ir.Duration
	hasClockJumped bool

	// backups are earlier copies of the replicas' disks.
	backups map[string]*storage.MemoryDisk
	// hasLostData marks the replicas that may have lost data and not recovered since.
	hasLostData map[string]bool
}

func newLedgerState(id ir.LedgerID, name string) *ledgerState {
	return &ledgerState{
		id: id, name: name, machines: map[string]*monitoredMachine{}, verdicts: map[ir.MessageID]ir.Verdict{},
		backups: map[string]*storage.MemoryDisk{}, hasLostData: map[string]bool{},
		admissions: map[ir.Hash]time.Time{}, minTimeOffset: ir.Hour,
	}
}

func (s *simulation) getLedger(id ir.LedgerID) *ledgerState { return s.ledgers[id-1] }

// monitoredMachine is a gateway that shows the simulator every admission and every applied block.
type monitoredMachine struct {
	*gateway.Gateway
	onAdmit func(included []byte, blockTime ir.Time)
	onApply func(statemachine.Block, *statemachine.Result)
	// isCorrupt makes the next Apply meet corrupt data.
	isCorrupt bool
}

func (m *monitoredMachine) Admit(transaction []byte, blockTime ir.Time) statemachine.Admission {
	admission := m.Gateway.Admit(transaction, blockTime)
	if admission.Include != nil {
		m.onAdmit(admission.Include, blockTime)
	}
	return admission
}

func (m *monitoredMachine) Apply(block statemachine.Block, prepared any) statemachine.Result {
	if m.isCorrupt {
		panic(statemachine.Fault{Err: fmt.Errorf("injected: %w", storage.ErrCorrupt)})
	}
	result := m.Gateway.Apply(block, prepared)
	m.onApply(block, &result)
	return result
}

func (s *simulation) configureReplica(name string, config *ledger.Config) {
	if s.plan.hasSmallLogs {
		config.CommitInterval = drawElement(s, 200*time.Millisecond, time.Second)
		config.LogSlackBytes = 1
		config.MaxLogBytes = 8 << 10
		config.SnapshotChunkBytes = 8 << 10
	}
	l, open := s.getLedger(config.Ledger), config.Open
	config.Open = func(store statemachine.Store) (statemachine.Machine, error) {
		opened, err := open(store)
		if err != nil {
			return nil, err
		}
		machine := &monitoredMachine{Gateway: opened.(*gateway.Gateway)}
		machine.onAdmit = func(included []byte, blockTime ir.Time) { s.recordAdmission(l, included, blockTime) }
		machine.onApply = func(block statemachine.Block, result *statemachine.Result) { s.checkBlock(l, name, block, result) }
		l.machines[name] = machine
		return machine, nil
	}
}

// findGateway returns the state of a replica of l that has applied the most blocks, or nil if none serves.
func (s *simulation) findGateway(l *ledgerState) (found *gateway.Gateway) {
	var foundHeight uint64
	for _, name := range l.replicas {
		if status, ok := s.getServingStatus(name); ok && status.AppliedHeight >= foundHeight {
			found = l.machines[name].Gateway
			foundHeight = status.AppliedHeight
		}
	}
	return found
}

// getServingStatus returns a replica's status, and whether it runs and has recovered.
func (s *simulation) getServingStatus(name string) (ledger.Status, bool) {
	replica := s.GetReplica(name)
	if replica == nil {
		return ledger.Status{}, false
	}
	status := replica.GetStatus()
	return status, !status.Recovering
}

// checkBlock compares a block with its first application, or as the first records its events.
func (s *simulation) checkBlock(l *ledgerState, replica string, block statemachine.Block, result *statemachine.Result) {
	s.checkStop(l, replica)
	s.rollback.followFork(l, block.Height, result.Digest)
	if block.Height <= uint64(len(l.digests)) {
		if result.Digest != l.digests[block.Height-1] {
			s.fail(CheckDigest, "%s has another digest at height %d than the replica that applied it first", replica, block.Height)
		}
		return
	}
	s.checkBlockTime(l, replica, block)
	l.digests = append(l.digests, result.Digest)
	l.blockTime = block.Time
	s.count("run/blocks")
	for _, record := range l.machines[replica].ReadLog(inspect.LogEvents, l.lastEventIndex, math.MaxInt32).Records {
		var events event.Block
		if err := events.Decode(record); err != nil {
			panic(err)
		}
		l.lastEventIndex = events.Index
		if s.rollback != nil {
			for index := range events.Events {
				s.checkRollbackEvent(l, &events.Events[index])
			}
			continue
		}
		s.auditor.RecordBlock(l.id, &events)
		for index := range events.Events {
			s.recordEvent(l, &events.Events[index])
		}
	}
}

func (s *simulation) recordEvent(l *ledgerState, e *event.Event) {
	if s.logger.Handler() != slog.DiscardHandler {
		s.logger.Debug("event", "ledger", l.name, "kind", e.Kind, "id", s.Registry.FormatMessageID(e.ID), "attempt", e.Attempt.Number,
			"attempt_kind", e.Attempt.Kind, "path", e.Attempt.Path.Links(), "channel", e.Message.Channel, "channel_sequence", e.Message.ChannelSequence,
			"verdict", e.Verdict, "refusal", e.Refusal)
	}
	switch e.Kind {
	case event.Saved:
		l.unsettledCount++
		s.count("saved/" + e.ID.Application)
	case event.Attempted:
		s.count("retried/" + e.Attempt.Kind.String())
	case event.Forwarded:
		s.count("run/forwards")
	case event.Decided:
		s.recordDecision(l, e)
	case event.Settled:
		l.unsettledCount--
	case event.Refused:
		s.count("refused/" + string(e.Refusal.Err.Code))
	}
}

func (s *simulation) recordDecision(l *ledgerState, e *event.Event) {
	l.verdicts[e.ID] = e.Verdict
	l.decided = append(l.decided, e.ID)
	s.count("verdict/" + e.Verdict.String())
	if e.Verdict == ir.VerdictCancelled && !s.workload.isCancelRequested[e.ID] {
		s.fail(CheckCancellation, "%s is cancelled, and no client asked for that", s.Registry.FormatMessageID(e.ID))
	}
	if e.Attempt.Kind == ir.KindExpire {
		return
	}
	links := e.Attempt.Path.Links()
	s.count(fmt.Sprint("decided_hops/", len(links)))
	var policy ir.Policy
	if e.ID.Application == inbox.Name {
		policy = s.workload.policies[e.Message.Payload]
	}
	for index, link := range links {
		profile := s.operator.registry.GetProfile(link)
		s.count("decided_over/" + profile.Link.Protocol)
		if profile.Link.ChallengeWindow == realWindow {
			s.count("decided_over/real_window")
		}
		if !policy.AcceptsHopCount(len(links)) || !policy.AcceptsProfile(profile.Link.Protocol, profile.GetThreshold()) || index > 0 && !policy.AcceptsTransit(profile.From.ID) {
			s.fail(CheckPolicy, "%s was decided over %s in a path of %d hops, against the policy %+v", s.Registry.FormatMessageID(e.ID), s.operator.registry.FormatLink(link), len(links), policy)
		}
	}
}

func (s *simulation) countUnsettled() (count int) {
	for _, l := range s.ledgers {
		count += l.unsettledCount
	}
	return count
}
