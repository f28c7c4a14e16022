// Package witness asks a ledger's neighbours whether it has been rolled back, and answers their queries.
package witness

import (
	"bytes"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/admissionscan"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proxy"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/uptime"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// The recovery rule cannot tell that a majority of the disks is old. Other ledgers can, so every new
// leader polls them. A committed entry is on a majority, so the ledger can have lost one only if a
// majority has restarted. Only then does the leader wait before it serves, and without a timeout:
// wait.go decides when that ends.

const (
	// witnessTransitTime covers the checkpoints that were in transit to a witness at the restart. A leader that
	// has waited asks again after it.
	witnessTransitTime = 5 * time.Second
	// A waiting leader asks all replicas of a witness, at an interval that grows from the short to the long one.
	// Any other leader asks one at the long interval, beginning with the first, or all if a poll for deliveries had no answer.
	shortWitnessInterval = 20 * time.Millisecond
	longWitnessInterval  = 500 * time.Millisecond
	// deliveryPollInterval replaces the long one once every witness has agreed. A witness keeps 8 deliveries before gaps
	// of 250 ms, so an interval of 2 s could miss one.
	deliveryPollInterval = time.Second
	// Each process gets at most one answer above maxSmallAnswerSize per longWitnessInterval.
	maxSmallAnswerSize = 64 << 10
)

// Parts is what a poll and a disk witness use of their replica. They only read Applied, and change only the time of
// Clock, by a step.
type Parts struct {
	Env     *eventloop.Loop
	Group   *group.Group
	Router  *proxy.Router
	Clock   *clock.Clock
	Node    *consensus.Node
	Uptime  *uptime.Tracker
	Scan    *admissionscan.Scan
	Applied *raftlog.Applied
	// GetIncarnations returns the last restore that the machine has applied, and the last that it knows of.
	GetIncarnations func() (applied, known ir.Incarnation)
}

// Leader is the block production on which a poll acts.
type Leader struct {
	// Admit offers a witness's transaction, and Include adds one of the machine's own. done runs at its finality.
	Admit   func(transaction []byte, done func([]byte, *ir.Error)) *ir.Error
	Include func(transaction []byte, done func([]byte, *ir.Error))
	// CloseBlock makes a regular block of the open transactions.
	CloseBlock       func()
	GetLastBlockTime func() ir.Time
	// NewReadContext returns an argument for consensus.Node.RequestReadIndex.
	NewReadContext func() []byte
	// HandleClockStep follows a step to a witness's time, and HandleWaitEnd the end of the wait.
	HandleClockStep, HandleWaitEnd func()
}

// Poll is one leader's poll of the witnesses. It is nil on a follower, and for a machine without witnesses.
// A Disk has one too, of which it uses only the wait.
type Poll struct {
	parts   Parts
	leader  Leader
	machine statemachine.Witnessed
	// witnesses starts with the leader's own ledger, for the revisions that its process started with.
	witnesses []*polledWitness
	// disk is nil on a leader.
	disk *Disk
	// wait is nil unless the leader waits.
	wait *witnessWait
	// transitEnd is 0 if the leader never waited.
	transitEnd time.Duration
	// restartTime is that of the block that ended the wait. Until it is applied, the machine's deadline lacks it.
	restartTime ir.Time
	roundCount  int
	timer       eventloop.Deadline
	// isSlowed is set while timer has deliveryPollInterval.
	isSlowed bool
	// announcedIncarnations has the members' incarnations at the last block that was closed in service.
	announcedIncarnations [ir.MaxSigners]uint64
	hasServiceBlock       bool
	queries               witnessQueries
	// nextLargeAnswerAt maps the keys of routes to monotonic times.
	nextLargeAnswerAt map[string]time.Duration
}

type polledWitness struct {
	statemachine.Witness
	// report is nil until the witness answers.
	report *witnessReport
	// transactions came with report. isSmall is false if they are not stored, because that answer may be truncated.
	transactions [][]byte
	isSmall      bool
	// timeOffset is the time of report minus the monotonic time of its arrival.
	timeOffset time.Duration
	// pendingCount is the number of the answers' transactions that are admitted and not final.
	pendingCount int
	// isConfirmed is set while the last answer agrees with the machine. If nothing of that answer was admitted,
	// refusal says why it does not. isComplete is set by an agreeing answer after transitEnd.
	isConfirmed, isComplete bool
	refusal                 *ir.Error
	// checkedIncarnation is the machine's incarnation when refusal was set.
	checkedIncarnation ir.Incarnation
	// responder is the replica that has answered since the last query, or "".
	responder string
	// lastDirectAt is the monotonic time of the last answer without a proxy, or of the first query.
	lastDirectAt time.Duration
	// isFromDisk is set if the last answer was a Disk's. The member that it misses may have more evidence.
	isFromDisk bool
	// isProxied is set if the last answer came through a proxy.
	isProxied bool
	// isConnected has the queried replicas whose connections are not released.
	isConnected map[string]bool
	// inactive has the last answer's transactions of revoked or ended keys. Each offer would log a refusal.
	inactive [][]byte
}

// NewPoll returns the poll of a new leader, which waits unless a majority has kept running. SendQueries starts it.
func NewPoll(parts Parts, leader Leader, machine statemachine.Witnessed) *Poll {
	p := &Poll{parts: parts, leader: leader, machine: machine, nextLargeAnswerAt: map[string]time.Duration{}}
	if !parts.Uptime.HasRunningMajority() {
		p.wait, p.transitEnd = p.newWait(), parts.Env.Elapsed()+witnessTransitTime
	}
	return p
}

func (p *Poll) getBlockTime() ir.Time {
	return p.parts.Clock.GetBlockTime(p.parts.Env.Elapsed(), p.leader.GetLastBlockTime())
}

// Stop ends the poll.
func (p *Poll) Stop() {
	if p != nil {
		p.timer.Stop()
		p.queries.timer.Stop()
	}
}

// HasUnannouncedMember asks for a block after a member's start. With it the leader records that it has served
// since, so that an idle ledger does not wait for its witnesses after a leader change or a rolling restart.
func (p *Poll) HasUnannouncedMember() bool {
	return p != nil && p.wait == nil && slices.ContainsFunc(p.parts.Group.Members, func(m *group.Member) bool {
		return p.parts.Uptime.IsUnrecorded(m) && m.Incarnation != p.announcedIncarnations[m.Index]
	})
}

// NeedsServiceBlock asks for the block that proves those of earlier terms. See package proof.
func (p *Poll) NeedsServiceBlock() bool {
	return p != nil && p.wait == nil && !p.hasServiceBlock
}

// AnnounceMembers is called for each block that the leader closes.
func (p *Poll) AnnounceMembers() {
	if p != nil && p.wait == nil {
		p.hasServiceBlock = true
		for _, m := range p.parts.Group.Members {
			p.announcedIncarnations[m.Index] = m.Incarnation
		}
	}
}

// updateWitnesses follows the revisions that have added or removed a witness.
func (p *Poll) updateWitnesses() {
	listed := append([]statemachine.Witness{{Ledger: p.parts.Group.Ledger}}, p.machine.ListWitnesses()...)
	updated := make([]*polledWitness, len(listed))
	for index, witness := range listed {
		if updated[index] = p.findWitness(witness.Ledger); updated[index] == nil {
			updated[index] = &polledWitness{
				Witness: witness, isConnected: map[string]bool{}, lastDirectAt: p.parts.Env.Elapsed(),
			}
		}
	}
	p.witnesses = updated
}

func (p *Poll) findWitness(id ir.LedgerID) *polledWitness {
	for _, witness := range p.witnesses {
		if witness.Ledger == id {
			return witness
		}
	}
	return nil
}

// isPollingDeliveries reports whether a leader that serves still asks for lost batches that arrive late.
func (p *Poll) isPollingDeliveries() bool {
	return p.wait == nil && (p.parts.Applied.Time < p.restartTime || p.getBlockTime() < p.machine.GetDeliveryDeadline())
}

// isChecked reports whether a leader that serves needs no checkpoints of witness now.
func (p *Poll) isChecked(witness *polledWitness) bool {
	return witness.isComplete || p.wait == nil && witness.isConfirmed && p.parts.Env.Elapsed() < p.transitEnd
}

// isPolling reports whether a leader asks its witnesses even after their check.
func (p *Poll) isPolling() bool {
	return p.isPollingDeliveries() || p.parts.Clock.HasRefusedForwardStep()
}

func (p *Poll) needsQuery(witness *polledWitness) bool {
	return witness.pendingCount == 0 && (!p.isChecked(witness) || p.isPolling())
}

// selectReplicas returns the replicas of witness that get the query of this round.
func (p *Poll) selectReplicas(witness *polledWitness) []string {
	switch replicas := witness.Replicas; {
	case p.wait != nil || len(replicas) == 0:
		return replicas
	case !p.isPolling():
		return replicas[(p.roundCount-1)%len(replicas):][:1]
	case witness.responder != "":
		return []string{witness.responder}
	case witness.report == nil && p.parts.Env.Elapsed()-witness.lastDirectAt < longWitnessInterval && !p.parts.Clock.HasRefusedForwardStep():
		return replicas[:1] // Each replica costs a new leader a handshake, and RecordLeader is about to name the right one.
	default:
		return replicas
	}
}

func encodeQueryFrame(query []byte) []byte {
	return clientwire.WitnessFrame{Kind: clientwire.KindWitnessQuery, Items: [][]byte{query}}.Encode()
}

func (p *Poll) sendQuery(witness *polledWitness, name string, frame []byte) {
	p.parts.Env.Send(name, frame)
	witness.isConnected[name] = true
}

// RecordLeader asks the replica called name, which has turned out to lead ledger, so that no round must search for it.
func (p *Poll) RecordLeader(ledger ir.LedgerID, name string) {
	if p == nil {
		return
	}
	if witness := p.findWitness(ledger); witness != nil && witness.responder != name && p.needsQuery(witness) {
		p.sendQuery(witness, name, encodeQueryFrame(p.machine.EncodeWitnessQuery()))
	}
}

// SendQueries asks the witnesses, and repeats that for as long as necessary.
func (p *Poll) SendQueries() {
	query := p.machine.EncodeWitnessQuery()
	p.updateWitnesses()
	p.offerStoredAnswers()
	p.handleAnswer(p.witnesses[0], &witnessReport{}, p.machine.AnswerWitnessQuery(query))
	p.roundCount++
	frame := encodeQueryFrame(query)
	isWaiting, isPolling, isComplete := p.wait != nil, p.isPolling(), true
	for _, witness := range p.witnesses {
		isComplete = isComplete && witness.isComplete
		if witness.isComplete && !isPolling {
			p.releaseConnections(witness, witness.responder) // The leaders' heartbeats use that connection too.
		}
		if !p.needsQuery(witness) {
			continue
		}
		for _, name := range p.selectReplicas(witness) {
			p.sendQuery(witness, name, frame)
		}
		p.sendProxiedQueries(witness, frame)
		witness.responder = ""
	}
	interval := longWitnessInterval
	if p.isSlowed = false; isWaiting {
		interval = min(time.Duration(p.roundCount)*shortWitnessInterval, longWitnessInterval)
	} else if isPolling {
		// The last polls keep the long interval, so that one is close to the deadline.
		p.isSlowed = isComplete && !p.parts.Clock.HasRefusedForwardStep() &&
			p.getBlockTime().Add(2*ir.Second) < p.machine.GetDeliveryDeadline()
		if p.isSlowed {
			interval = deliveryPollInterval
		}
		// All ledgers poll at the same block times, so that a witness confirms their queries with shared Raft rounds.
		// The margin keeps a small correction of the clock from repeating a poll.
		now := p.parts.Env.Elapsed() + p.parts.Clock.GetStampOffset()
		interval += (now + shortWitnessInterval).Truncate(interval) - now
	}
	if !isComplete || isPolling {
		p.parts.Env.SetDeadline(&p.timer, p.parts.Env.Elapsed()+interval, func() { p.SendQueries() })
	}
}

// releaseConnections releases those to the replicas of witness, except the one called keptName.
func (p *Poll) releaseConnections(witness *polledWitness, keptName string) {
	for _, name := range witness.Replicas {
		if witness.isConnected[name] && name != keptName {
			p.parts.Env.ReleaseConnection(name)
			delete(witness.isConnected, name)
		}
	}
}

// answerQuery is called on a waiting leader too, or ledgers that restart together would wait for each other.
func (p *Poll) answerQuery(route witnessRoute, query []byte) {
	now := p.parts.Env.Elapsed()
	if now < p.nextLargeAnswerAt[route.key] {
		return
	}
	transactions, report := p.machine.AnswerWitnessQuery(query), p.newReport()
	report.statements, report.deliveries = p.machine.ListWitnessedStatements(query), p.machine.ListWitnessedDeliveries(query)
	answer := clientwire.WitnessFrame{Kind: clientwire.KindWitnessReport, Items: slices.Insert(transactions, 0, report.encode())}
	if p.disk != nil {
		answer.Kind = clientwire.KindWitnessDiskReport
	}
	frame := answer.Encode()
	if len(frame) > maxSmallAnswerSize {
		p.nextLargeAnswerAt[route.key] = now + longWitnessInterval
	}
	route.send(frame)
}

// ReceiveFrame handles a frame for which clientwire.IsWitnessFrame is true.
func (p *Poll) ReceiveFrame(from string, frame []byte) error {
	switch received, err := clientwire.DecodeWitnessFrame(bytes.Clone(frame)); {
	case p == nil || err != nil:
		return err
	case received.Kind == clientwire.KindWitnessQuery:
		return p.receiveQuery(newDirectRoute(p.parts.Env, from), received.Items[0])
	default:
		return p.receiveAnswer(from, received, len(frame), false)
	}
}
