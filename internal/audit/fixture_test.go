package audit_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// The ledgers of the demo preset.
const (
	alpha ir.LedgerID = 1 + iota
	hub
	beta
	gamma
	rollup
	bypass
)

const (
	startTime ir.Time = 1_800_000_000_000
	// hopTime exceeds the demo preset's finality delays and challenge window.
	hopTime ir.Duration = 3000
)

var (
	testStream = ir.Stream{Source: alpha, Destination: rollup, Application: "inbox"}
	mainPath   = ir.NewPath(2, 4, 6, 8)
	bypassPath = ir.NewPath(10, 12, 6, 8)
)

func buildRegistry(t testing.TB) *registry.Registry {
	t.Helper()
	preset, err := topology.GetPreset(topology.PresetDemo)
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(preset, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{}), Applications: []string{"inbox"}})
	if err != nil {
		t.Fatal(err)
	}
	return network.Registry
}

// entry is an event in a block of its own. A pruned entry uses up an index and is not recorded.
type entry struct {
	event.Event
	ledger ir.LedgerID
	time   ir.Time
	pruned bool
}

// scenario is the inputs of an audit. It starts valid, and a test changes one thing.
type scenario struct {
	registry     *registry.Registry
	entries      []*entry
	sends        []*audit.Send
	observations []*audit.Observation
	// restoredAt has the time from which the blocks of a restored ledger are of its next incarnation.
	restoredAt map[ir.LedgerID]ir.Time
}

// newScenario returns messageCount settled four-hop messages on one ordered channel.
func newScenario(current *registry.Registry, messageCount uint64) *scenario {
	s := &scenario{registry: current}
	for sequence := uint64(1); sequence <= messageCount; sequence++ {
		s.addMessage(sequence)
	}
	return s
}

func (s *scenario) addMessage(sequence uint64) {
	id, savedAt := ir.MessageID{Stream: testStream, Sequence: sequence}, startTime+ir.Time(sequence)
	message := event.Message{
		Sender: "admin", Channel: "orders", ChannelSequence: sequence, Deadline: savedAt.Add(ir.DefaultTimeout),
		PayloadSize: 128, Payload: event.Fingerprint{byte(sequence), byte(sequence >> 8)},
	}
	s.addAttempt(id, message, event.Attempt{Number: 1, Kind: ir.KindDeliver, Path: mainPath}, savedAt, 5)
	s.entries = append(s.entries, &entry{Event: event.Event{Kind: event.Settled, ID: id, Verdict: ir.VerdictExecuted}, ledger: alpha, time: savedAt.Add(8 * hopTime)})
	s.sends = append(s.sends, &audit.Send{
		ID: id, Result: audit.SendSaved, ReportedAt: savedAt + 300, Order: sequence, Sender: "admin", Channel: "orders", Ordered: true,
		PayloadSize: message.PayloadSize, Payload: message.Payload,
	})
	s.observations = append(s.observations, &audit.Observation{ID: id, Verdict: ir.VerdictExecuted, ObservedAt: savedAt.Add(4*hopTime + 400)})
}

// addAttempt adds the events of the first ledgerCount ledgers of an attempt.
func (s *scenario) addAttempt(id ir.MessageID, message event.Message, attempt event.Attempt, time ir.Time, ledgerCount int) {
	for position := range ledgerCount {
		next := &entry{Event: event.Event{Kind: event.Forwarded, ID: id, HopCount: uint8(position), Previous: attempt.Chain}, ledger: id.Source, time: time.Add(hopTime * ir.Duration(position))}
		attempt.Chain = event.Fingerprint{byte(id.Sequence), byte(attempt.Number), byte(position)}
		if next.Attempt = attempt; position > 0 {
			profile := s.registry.GetProfile(attempt.Path[position-1])
			next.ledger = profile.To.ID
			if sentAt := next.time.Add(-hopTime); profile.Link.ChallengeWindow > 0 {
				// The ID is only for findEntry.
				claim := event.NewClaim(profile.ID, ir.Checkpoint{Height: id.Sequence, Time: sentAt})
				s.entries = append(s.entries,
					&entry{Event: event.Event{Kind: event.Claimed, ID: id, Claim: claim}, ledger: next.ledger, time: sentAt},
					&entry{Event: event.Event{Kind: event.Accepted, ID: id, Claim: claim}, ledger: next.ledger, time: next.time})
			}
		}
		switch {
		case position == 0 && attempt.Number == 1:
			next.Kind, next.Message = event.Saved, message
		case position == 0:
			next.Kind = event.Attempted
		case position == attempt.Path.Len():
			next.Kind, next.Message, next.Verdict = event.Decided, message, ir.VerdictExecuted
		}
		s.entries = append(s.entries, next)
	}
}

// findEntry returns the last event of a kind that a ledger has for a sequence.
func (s *scenario) findEntry(kind event.Kind, ledger ir.LedgerID, sequence uint64) *entry {
	for _, e := range slices.Backward(s.entries) {
		if e.Kind == kind && e.ledger == ledger && e.ID.Sequence == sequence {
			return e
		}
	}
	panic("no such entry")
}

func (s *scenario) findDecision(sequence uint64) *entry {
	return s.findEntry(event.Decided, rollup, sequence)
}

func (s *scenario) removeEntries(removed ...*entry) {
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool { return slices.Contains(removed, e) })
}

func (s *scenario) repeatEntry(original *entry) *entry {
	repeated := *original
	s.entries = append(s.entries, &repeated)
	return &repeated
}

// shiftClock adds offset to the block times of ledger.
func (s *scenario) shiftClock(ledger ir.LedgerID, offset ir.Duration) {
	for _, e := range s.entries {
		if e.ledger == ledger {
			e.time = e.time.Add(offset)
		}
	}
}

// repeatClaim inserts a copy of a sequence's Claimed event after it, delay later, and returns both.
func (s *scenario) repeatClaim(sequence uint64, delay ir.Duration) (first, second *entry) {
	first = s.findEntry(event.Claimed, rollup, sequence)
	second = &entry{Event: first.Event, ledger: rollup, time: first.time.Add(delay)}
	first.Claim, second.Claim = new(*first.Claim), new(*first.Claim)
	s.entries = slices.Insert(s.entries, slices.Index(s.entries, first)+1, second)
	return first, second
}

// setVerdict changes a message's verdict in every record.
func (s *scenario) setVerdict(sequence uint64, verdict ir.Verdict) {
	s.findDecision(sequence).Verdict, s.findEntry(event.Settled, alpha, sequence).Verdict = verdict, verdict
	s.observations[sequence-1].Verdict = verdict
}

// retryMessage lets a second attempt decide a message instead of its first.
func (s *scenario) retryMessage(sequence uint64, kind ir.AttemptKind, path ir.Path) {
	first := s.findDecision(sequence)
	start := len(s.entries)
	s.addAttempt(first.ID, first.Message, event.Attempt{Number: 2, Kind: kind, Path: path}, startTime+100, path.Len()+1)
	second := s.findDecision(sequence)
	*first = *second
	s.removeEntries(second)
	claims := slices.DeleteFunc(slices.Clone(s.entries[start:]), func(e *entry) bool { return e.Claim == nil })
	s.removeEntries(claims...)
	s.entries = slices.Insert(s.entries, slices.Index(s.entries, first), claims...)
	s.observations[sequence-1].ObservedAt = first.time + 400
}

// feed records the inputs in a seeded interleaving that keeps each ledger's order. An odd seed
// records one whole log after another.
func (s *scenario) feed(auditor *audit.Auditor, seed uint64) {
	queues := make([][]func(), bypass+2)
	for _, send := range s.sends {
		queues[0] = append(queues[0], func() { auditor.RecordSend(send) })
	}
	for _, observation := range s.observations {
		queues[bypass+1] = append(queues[bypass+1], func() { auditor.RecordObservation(*observation) })
	}
	for _, e := range s.entries {
		block := &event.Block{Index: uint64(len(queues[e.ledger]) + 1), Time: e.time, Events: []event.Event{e.Event}}
		if restoredAt, isRestored := s.restoredAt[e.ledger]; isRestored {
			if block.Index += ir.IncarnationSpan; e.time >= restoredAt {
				block.Height = block.Index
			}
		}
		queues[e.ledger] = append(queues[e.ledger], func() {
			if !e.pruned {
				auditor.RecordBlock(e.ledger, block)
			}
		})
	}
	random := rand.New(rand.NewPCG(seed, 1))
	for len(queues) > 0 {
		index := random.IntN(len(queues))
		count := len(queues[index])
		if seed%2 == 0 {
			count = min(count, 1)
		}
		for _, record := range queues[index][:count] {
			record()
		}
		if queues[index] = queues[index][count:]; len(queues[index]) == 0 {
			queues = slices.Delete(queues, index, index+1)
		}
	}
}

func (s *scenario) runAudit(seed uint64) *audit.Report {
	auditor := audit.New(audit.Config{Registry: s.registry})
	s.feed(auditor, seed)
	return auditor.Finish(audit.ExpectSettled)
}
