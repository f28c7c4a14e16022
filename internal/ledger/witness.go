package ledger

import (
	"errors"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// The recovery rule cannot tell that a majority of the disks is old. Other ledgers can, so every new
// leader polls them. A committed entry is on a majority, so the ledger can have lost one only if no
// majority has kept running. Only then does the leader wait for the answers before it serves.

const (
	// witnessTimeout bounds that wait. It starts again when a transaction of an answer becomes final, up
	// to the time that two rounds take: one for revisions, and one for the certificate that needs them.
	witnessTimeout = 5 * time.Second
	// A waiting leader asks all replicas of a witness at the short interval, any other leader one
	// replica at the long interval.
	shortWitnessInterval = 100 * time.Millisecond
	longWitnessInterval  = 500 * time.Millisecond
)

// witnessPoll is one leader's poll of the witnesses. It is nil on a follower, and for a machine without witnesses.
type witnessPoll struct {
	replica   *Replica
	machine   statemachine.Witnessed
	witnesses []*polledWitness
	// isBlocking is set while the leader waits: at most until timeoutAt, which is 0 if it never waited.
	isBlocking              bool
	timeoutAt, maxTimeoutAt time.Duration
	// pendingCount is the number of the answers' transactions that are admitted and not final.
	pendingCount int
	roundCount   int
	timer        deadline
}

type polledWitness struct {
	statemachine.Witness
	// hasAnswered is set while the last answer had nothing that the machine lacks. isComplete is set
	// by such an answer after timeoutAt, which includes what was in transit to the witness at the restart.
	hasAnswered, isComplete bool
}

// recordRunningMembers notes the members' incarnations at a time when a leader has served.
func (r *Replica) recordRunningMembers() {
	for _, running := range r.members {
		running.servingIncarnation = running.incarnation
	}
}

// hasRunningMajority reports whether a majority has run since a leader served. A leader counts only the peers
// that have responded in its term, because another may have restarted unnoticed.
func (r *Replica) hasRunningMajority() bool {
	runningCount := 0
	for _, m := range r.members {
		isKnown := r.leader != r.self || m == r.self || m.follower.hasResponded
		if isKnown && m.incarnation != 0 && m.incarnation == m.servingIncarnation {
			runningCount++
		}
	}
	return runningCount >= r.majority
}

// isLeading reports whether the replica leads and serves.
func (r *Replica) isLeading() bool { return r.proposer.isActive && !r.proposer.witnesses.isWaiting() }

func (r *Replica) startWitnessPoll() {
	machine, ok := r.machine.(statemachine.Witnessed)
	if !ok {
		return
	}
	p := &witnessPoll{replica: r, machine: machine}
	if !r.hasRunningMajority() {
		p.isBlocking, p.timeoutAt = true, r.env.Elapsed()+witnessTimeout
		p.maxTimeoutAt = r.env.Elapsed() + 2*(witnessTimeout+r.config.FinalityDelay.Std())
	}
	for _, witness := range machine.ListWitnesses() {
		p.witnesses = append(p.witnesses, &polledWitness{Witness: witness})
	}
	r.proposer.witnesses = p
	p.offerTransactions(machine.AnswerWitnessQuery(machine.EncodeWitnessQuery()))
	p.sendQueries()
}

func (p *witnessPoll) isWaiting() bool { return p != nil && p.isBlocking }

func (p *witnessPoll) stop() {
	if p != nil {
		p.timer.stop()
	}
}

func (p *witnessPoll) sendQueries() {
	r := p.replica
	p.finishWait()
	p.roundCount++
	query := clientwire.WitnessFrame{Kind: clientwire.KindWitnessQuery, Items: [][]byte{p.machine.EncodeWitnessQuery()}}
	frame, isComplete := query.Encode(), !p.isBlocking
	for _, witness := range p.witnesses {
		isComplete = isComplete && witness.isComplete
		if witness.isComplete || witness.hasAnswered && r.env.Elapsed() < p.timeoutAt {
			continue
		}
		for index, name := range witness.Replicas {
			if p.isBlocking || index == p.roundCount%len(witness.Replicas) {
				r.env.Send(name, frame)
			}
		}
	}
	interval := longWitnessInterval
	if p.isBlocking {
		interval = shortWitnessInterval
	}
	if !isComplete {
		r.setDeadline(&p.timer, r.env.Elapsed()+interval, func(*Replica) { p.sendQueries() })
	}
}

// finishWait lets the leader serve once the witnesses have answered or timed out, and the
// transactions of their answers are final, or once a late peer completes a running majority.
func (p *witnessPoll) finishWait() {
	r := p.replica
	if p.isBlocking && r.hasRunningMajority() {
		p.isBlocking, p.timeoutAt, p.maxTimeoutAt = false, 0, 0
		r.notifyWatchers()
	}
	isAnswerMissing := slices.ContainsFunc(p.witnesses, func(w *polledWitness) bool { return !w.hasAnswered })
	now := r.env.Elapsed()
	if !p.isBlocking || p.pendingCount > 0 && now < p.maxTimeoutAt || isAnswerMissing && now < p.timeoutAt {
		return
	}
	for _, witness := range p.witnesses {
		if !witness.hasAnswered {
			r.env.Logger().Warn("serving without the rollback check of a neighbour that does not answer",
				"ledger", r.config.Ledger, "neighbour", witness.Ledger)
		}
	}
	p.isBlocking = false
	r.notifyWatchers()
}

// offerTransactions reports whether the machine needs none of transactions.
func (p *witnessPoll) offerTransactions(transactions [][]byte) (isUpToDate bool) {
	r := p.replica
	isUpToDate = true
	for _, transaction := range transactions {
		refusal := r.admitTransaction(transaction, func([]byte, *ir.Error) {
			p.pendingCount--
			p.timeoutAt = min(r.env.Elapsed()+witnessTimeout, p.maxTimeoutAt)
		})
		if refusal == nil {
			p.pendingCount++
		}
		// A transaction may be refused only because a pending one is not final yet. The revision with a
		// certificate's epoch may be pending from an earlier leader, so that pendingCount lacks it.
		isUpToDate = isUpToDate && p.pendingCount == 0 &&
			refusal.Code != ir.CodeOverloaded && refusal.Code != ir.CodeUnknownEpoch
	}
	return isUpToDate
}

func (p *witnessPoll) receiveAnswer(from string, transactions [][]byte) error {
	index := slices.IndexFunc(p.witnesses, func(w *polledWitness) bool { return slices.Contains(w.Replicas, from) })
	if index < 0 {
		return errors.New("the sender is not a replica of a witness")
	}
	env, witness := p.replica.env, p.witnesses[index]
	witness.hasAnswered = p.offerTransactions(transactions)
	witness.isComplete = witness.hasAnswered && env.Elapsed() >= p.timeoutAt
	if witness.isComplete {
		for _, name := range witness.Replicas {
			env.ReleaseConnection(name)
		}
	}
	p.finishWait()
	return nil
}

// receiveFrame answers a query without a read barrier, because the asking ledger verifies the answer. A
// waiting leader answers too, or ledgers that restart together would wait for each other.
func (p *witnessPoll) receiveFrame(from string, frame []byte) error {
	received, err := clientwire.DecodeWitnessFrame(frame)
	switch {
	case p == nil || err != nil:
		return err
	case received.Kind == clientwire.KindWitnessAnswer:
		return p.receiveAnswer(from, received.Items)
	}
	transactions := p.machine.AnswerWitnessQuery(received.Items[0])
	p.replica.env.Send(from, clientwire.WitnessFrame{Kind: clientwire.KindWitnessAnswer, Items: transactions}.Encode())
	return nil
}
