package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// The recovery rule cannot tell that a majority of the disks is old. Other ledgers can, so every new
// leader polls them. A committed entry is on a majority, so the ledger can have lost one only if a
// majority has restarted. Only then does the leader wait before it serves, and without a timeout:
// witness_wait.go decides when that ends.

const (
	// witnessTransitTime covers the checkpoints that were in transit to a witness at the restart. A leader that
	// has waited asks again after it.
	witnessTransitTime = 5 * time.Second
	// A waiting leader asks all replicas of a witness, at an interval that grows from the short to the long one.
	// Any other leader asks one replica at the long interval, or all if a poll for deliveries had no answer.
	shortWitnessInterval = 20 * time.Millisecond
	longWitnessInterval  = 500 * time.Millisecond
	// deliveryPollInterval replaces the long one once every witness has agreed. A witness keeps 8 deliveries before gaps
	// of 250 ms, so an interval of 2 s could miss one.
	deliveryPollInterval = time.Second
	// Each process gets at most one answer above maxSmallAnswerSize per longWitnessInterval.
	maxSmallAnswerSize = 64 << 10
)

// witnessPoll is one leader's poll of the witnesses. It is nil on a follower, and for a machine without witnesses.
// A diskWitness has one too, of which it uses only the wait.
type witnessPoll struct {
	replica *Replica
	machine statemachine.Witnessed
	// witnesses starts with the leader's own ledger, for the revisions that its process started with.
	witnesses []*polledWitness
	// disk is nil on a leader.
	disk *diskWitness
	// wait is nil unless the leader waits.
	wait *witnessWait
	// transitEnd is 0 if the leader never waited.
	transitEnd time.Duration
	// restartTime is that of the block that ended the wait. Until it is applied, the machine's deadline lacks it.
	restartTime ir.Time
	roundCount  int
	timer       deadline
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
	// isFromDisk is set if the last answer was a diskWitness's. The member that it misses may have more evidence.
	isFromDisk bool
	// isProxied is set if the last answer came through a proxy.
	isProxied bool
	// isConnected has the queried replicas whose connections are not released.
	isConnected map[string]bool
	// inactive has the last answer's transactions of revoked or ended keys. Each offer would log a refusal.
	inactive [][]byte
}

// recordRunningMembers notes the members' incarnations on a leader that has served. A follower cannot tell whether
// the block that it applies is older than a member's start, so it uses confirmRunningMembers.
func (r *Replica) recordRunningMembers() {
	for _, running := range r.members {
		if r.leader == r.self && !running.follower.isUnconfirmed {
			running.servingIncarnation = running.incarnation
		}
	}
}

// confirmRunningMembers lets a follower record a started member without waiting for a block to be final. Only a
// leader that serves confirms a read, unless its machine is stopped.
func (r *Replica) confirmRunningMembers() {
	isUnrecorded := func(m *member) bool { return m.incarnation != m.servingIncarnation }
	if !slices.ContainsFunc(r.members, isUnrecorded) || !r.isServing() || r.leader == nil || r.leader == r.self {
		return
	}
	machine, ok := r.machine.(statemachine.Witnessed)
	if !ok || machine.IsStopped() || r.env.Elapsed() < r.nextServiceCheckAt {
		return
	}
	incarnations := make([]uint64, len(r.members))
	for index, m := range r.members {
		incarnations[index] = m.incarnation
	}
	r.nextServiceCheckAt = r.env.Elapsed() + longWitnessInterval
	r.Read(func(_ statemachine.Machine, err *ir.Error) {
		if err != nil || machine.IsStopped() || r.proposer.witnesses.isBlocking() {
			return
		}
		r.nextServiceCheckAt = 0
		for index, m := range r.members {
			if m.incarnation == incarnations[index] {
				m.servingIncarnation = m.incarnation
			}
		}
	})
}

// reportRunning tells a new leader that this replica has run since a leader served. That leader may have restarted
// itself, or have missed this replica's start.
func (r *Replica) reportRunning() {
	if r.leader != r.self && r.self.incarnation == r.self.servingIncarnation {
		r.env.Send(r.leader.name, r.startPeerFrame(r.leader, frameRunning, 0))
	}
}

// hasRunningMajority reports whether every majority has a member that has run since a leader served. A leader counts
// only the peers that have responded in its term, because another may have restarted unnoticed.
// A follower cannot tell, and so needs a whole majority.
func (r *Replica) hasRunningMajority() bool {
	if r.awaitsRestore() {
		return false
	}
	runningCount := 0
	for _, m := range r.members {
		isKnown := r.leader != r.self || m == r.self || m.follower.hasResponded
		if isKnown && m.incarnation != 0 && m.incarnation == m.servingIncarnation {
			runningCount++
		}
	}
	return runningCount >= r.majority || r.leader == r.self && runningCount > len(r.members)-r.majority
}

// isLeading reports whether the replica leads and serves.
func (r *Replica) isLeading() bool {
	return r.proposer.isActive && !r.proposer.witnesses.isWaiting() && !r.isProvingEarlierTerms()
}

func (r *Replica) startWitnessPoll() {
	machine, ok := r.machine.(statemachine.Witnessed)
	if !ok {
		return
	}
	p := &witnessPoll{replica: r, machine: machine, nextLargeAnswerAt: map[string]time.Duration{}}
	if !r.hasRunningMajority() {
		p.wait, p.transitEnd = newWitnessWait(r, machine), r.env.Elapsed()+witnessTransitTime
	}
	r.proposer.witnesses = p
	p.sendQueries()
}

func (p *witnessPoll) stop() {
	if p != nil {
		p.timer.stop()
		p.queries.timer.stop()
	}
}

// hasUnannouncedMember asks for a block after a member's start. With it the leader records that it has served
// since, so that an idle ledger does not wait for its witnesses after a leader change or a rolling restart.
func (p *witnessPoll) hasUnannouncedMember() bool {
	return p != nil && p.wait == nil && slices.ContainsFunc(p.replica.members, func(m *member) bool {
		return m.incarnation != m.servingIncarnation && m.incarnation != p.announcedIncarnations[m.index]
	})
}

// needsServiceBlock asks for the block that proves those of earlier terms. See proven_index.go.
func (p *witnessPoll) needsServiceBlock() bool {
	return p != nil && p.wait == nil && !p.hasServiceBlock
}

// announceMembers is called for each block that the leader closes.
func (p *witnessPoll) announceMembers() {
	if p != nil && p.wait == nil {
		p.hasServiceBlock = true
		for _, m := range p.replica.members {
			p.announcedIncarnations[m.index] = m.incarnation
		}
	}
}

// updateWitnesses follows the revisions that have added or removed a witness.
func (p *witnessPoll) updateWitnesses() {
	listed := append([]statemachine.Witness{{Ledger: p.replica.config.Ledger}}, p.machine.ListWitnesses()...)
	updated := make([]*polledWitness, len(listed))
	for index, witness := range listed {
		if updated[index] = p.findWitness(witness.Ledger); updated[index] == nil {
			updated[index] = &polledWitness{
				Witness: witness, isConnected: map[string]bool{}, lastDirectAt: p.replica.env.Elapsed(),
			}
		}
	}
	p.witnesses = updated
}

func (p *witnessPoll) findWitness(id ir.LedgerID) *polledWitness {
	for _, witness := range p.witnesses {
		if witness.Ledger == id {
			return witness
		}
	}
	return nil
}

// isPollingDeliveries reports whether a leader that serves still asks for lost batches that arrive late.
func (p *witnessPoll) isPollingDeliveries() bool {
	r := p.replica
	return p.wait == nil && (r.applied.time < p.restartTime || r.getNextBlockTime() < p.machine.GetDeliveryDeadline())
}

// isChecked reports whether a leader that serves needs no checkpoints of witness now.
func (p *witnessPoll) isChecked(witness *polledWitness) bool {
	return witness.isComplete || p.wait == nil && witness.isConfirmed && p.replica.env.Elapsed() < p.transitEnd
}

func (p *witnessPoll) sendQueries() {
	r, query := p.replica, p.machine.EncodeWitnessQuery()
	p.updateWitnesses()
	p.offerStoredAnswers()
	p.handleAnswer(p.witnesses[0], &witnessReport{}, p.machine.AnswerWitnessQuery(query))
	p.roundCount++
	frame := clientwire.WitnessFrame{Kind: clientwire.KindWitnessQuery, Items: [][]byte{query}}.Encode()
	isWaiting, isPolling, isComplete := p.wait != nil, p.isPollingDeliveries() || r.hasRefusedForwardStep(), true
	for _, witness := range p.witnesses {
		isComplete = isComplete && witness.isComplete
		if witness.isComplete && !isPolling {
			p.releaseConnections(witness, "")
		}
		if witness.pendingCount > 0 || p.isChecked(witness) && !isPolling {
			continue
		}
		for index, name := range witness.Replicas {
			if isWaiting || isPolling && cmp.Or(witness.responder, name) == name ||
				!isPolling && index == p.roundCount%len(witness.Replicas) {
				r.env.Send(name, frame)
				witness.isConnected[name] = true
			}
		}
		p.sendProxiedQueries(witness, frame)
		witness.responder = ""
	}
	interval := longWitnessInterval
	if p.isSlowed = false; isWaiting {
		interval = min(time.Duration(p.roundCount)*shortWitnessInterval, longWitnessInterval)
	} else if isPolling {
		// The last polls keep the long interval, so that one is close to the deadline.
		p.isSlowed = isComplete && !r.hasRefusedForwardStep() &&
			r.getNextBlockTime().Add(2*ir.Second) < p.machine.GetDeliveryDeadline()
		if p.isSlowed {
			interval = deliveryPollInterval
		}
		// All ledgers poll at the same block times, so that a witness confirms their queries with shared Raft rounds.
		// The margin keeps a small correction of the clock from repeating a poll.
		now := r.env.Elapsed() + r.clock.stampOffset
		interval += (now + shortWitnessInterval).Truncate(interval) - now
	}
	if !isComplete || isPolling {
		r.setDeadline(&p.timer, r.env.Elapsed()+interval, func(*Replica) { p.sendQueries() })
	}
}

// releaseConnections releases those to the replicas of witness, except the one called keptName.
func (p *witnessPoll) releaseConnections(witness *polledWitness, keptName string) {
	for _, name := range witness.Replicas {
		if witness.isConnected[name] && name != keptName {
			p.replica.env.ReleaseConnection(name)
			delete(witness.isConnected, name)
		}
	}
}

// offerTransactions sets isConfirmed and refusal of the witness that has answered with transactions.
func (p *witnessPoll) offerTransactions(witness *polledWitness, transactions [][]byte) {
	var inactive [][]byte
	witness.checkedIncarnation, _ = p.replica.getIncarnations()
	witness.refusal = nil
	for _, transaction := range transactions {
		if slices.ContainsFunc(witness.inactive, func(known []byte) bool { return bytes.Equal(known, transaction) }) {
			inactive = append(inactive, transaction)
			continue
		}
		switch refusal := p.replica.admitTransaction(transaction, func([]byte, *ir.Error) { witness.pendingCount-- }); {
		case refusal == nil:
			witness.pendingCount++
		case refusal.Code == ir.CodeInactiveProfile:
			inactive = append(inactive, transaction)
		case witness.refusal == nil && refusal.Code != ir.CodeDuplicateBatch:
			witness.refusal = refusal
		}
	}
	witness.inactive = inactive
	if witness.pendingCount > 0 {
		witness.refusal = nil // A transaction may be refused only because a pending one is not final yet.
	} else if witness.refusal == nil {
		witness.refusal = cmp.Or(p.machine.CheckWitnessAnswer(transactions), p.checkStatements(witness.report))
		if witness == p.witnesses[0] {
			witness.refusal = cmp.Or(witness.refusal, p.replica.checkTermIncarnation())
		}
	}
	if witness.pendingCount == 0 && (p.wait == nil || witness.refusal == nil && len(p.wait.overridden) == 0) {
		p.reportLostDelivery(witness)
	}
	// A stopped machine takes its evidence for a duplicate, and a revocation may end the stop.
	witness.isConfirmed = witness.pendingCount == 0 && witness.refusal == nil && !p.machine.IsStopped()
}

// reportLostDelivery stops the machine if the last answer of witness has a batch that an earlier restart lost.
func (p *witnessPoll) reportLostDelivery(witness *polledWitness) {
	if report := p.machine.ReportLostDelivery(witness.Ledger, witness.report.deliveries); report != nil {
		witness.pendingCount++
		p.replica.proposer.includeOwnTransaction(report, statemachine.Timing{}, func([]byte, *ir.Error) { witness.pendingCount-- })
	}
}

// checkStatements reports a missing block only once the blocks of earlier terms are applied.
func (p *witnessPoll) checkStatements(report *witnessReport) *ir.Error {
	r, err := p.replica, p.machine.CheckWitnessedStatements(report.statements)
	if err != nil && r.applied.index < r.proof.termStartIndex {
		return ir.Errorf(ir.CodeUnavailable, "the log is applied up to index %d of %d",
			r.applied.index, r.proof.termStartIndex)
	}
	return err
}

func (p *witnessPoll) handleAnswer(witness *polledWitness, report *witnessReport, transactions [][]byte) {
	env := p.replica.env
	witness.report, witness.timeOffset = report, report.time-env.Elapsed()
	p.replica.followWitnessTime(witness)
	if p.isChecked(witness) && p.isPollingDeliveries() && witness != p.witnesses[0] {
		p.reportLostDelivery(witness)
		return
	}
	if p.wait != nil {
		p.checkTime(witness)
	}
	if !p.isCheckingTime() && witness.pendingCount == 0 {
		p.offerTransactions(witness, transactions)
	}
	if p.wait != nil {
		p.advanceWait(witness)
	}
	witness.isComplete = p.wait == nil && witness.isConfirmed && !witness.isFromDisk && env.Elapsed() >= p.transitEnd
}

func (p *witnessPoll) receiveAnswer(
	from string, answer clientwire.WitnessFrame, frameSize int, isProxied bool,
) (err error) {
	index := slices.IndexFunc(p.witnesses, func(w *polledWitness) bool { return slices.Contains(w.Replicas, from) })
	if index < 0 {
		return errors.New("the sender is not a replica of a witness")
	}
	// A witness of an earlier release sends no report, and counts as serving.
	witness := p.witnesses[index]
	report := &witnessReport{progress: progressTable{witness.Ledger: {stage: stageServing}}}
	if witness.isFromDisk = answer.Kind == clientwire.KindWitnessDiskReport; answer.HasReport() {
		if report, err = decodeWitnessReport(answer.Items[0]); err != nil {
			return err
		}
		answer.Items = answer.Items[1:]
	}
	if witness.transactions, witness.isSmall = nil, frameSize <= maxSmallAnswerSize; witness.isSmall {
		witness.transactions = answer.Items
	}
	if witness.isProxied = isProxied; !isProxied {
		witness.lastDirectAt = p.replica.env.Elapsed()
	}
	if p.disk != nil {
		p.disk.handleAnswer(witness, report, answer.Items)
		return nil
	}
	p.handleAnswer(witness, report, answer.Items)
	if witness.responder = from; witness.isComplete {
		p.releaseConnections(witness, from)
	}
	return nil
}

// answerQuery is called on a waiting leader too, or ledgers that restart together would wait for each other.
func (p *witnessPoll) answerQuery(route witnessRoute, query []byte, acceptsReport bool) {
	now := p.replica.env.Elapsed()
	if now < p.nextLargeAnswerAt[route.key] {
		return
	}
	answer := clientwire.WitnessFrame{Kind: clientwire.KindWitnessAnswer, Items: p.machine.AnswerWitnessQuery(query)}
	if acceptsReport {
		report := p.newReport()
		report.statements = p.machine.ListWitnessedStatements(query)
		report.deliveries = p.machine.ListWitnessedDeliveries(query)
		answer.Kind, answer.Items = clientwire.KindWitnessReport, slices.Insert(answer.Items, 0, report.encode())
	}
	if p.disk != nil {
		answer.Kind = clientwire.KindWitnessDiskReport
	}
	frame := answer.Encode()
	if len(frame) > maxSmallAnswerSize {
		p.nextLargeAnswerAt[route.key] = now + longWitnessInterval
	}
	route.send(frame)
}

func (p *witnessPoll) receiveFrame(from string, frame []byte) error {
	switch received, err := clientwire.DecodeWitnessFrame(bytes.Clone(frame)); {
	case p == nil || err != nil:
		return err
	case received.Kind == clientwire.KindWitnessQuery:
		return p.receiveQuery(p.replica.newDirectRoute(from), received.Items[0])
	default:
		return p.receiveAnswer(from, received, len(frame), false)
	}
}
