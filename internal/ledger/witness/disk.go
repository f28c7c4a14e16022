package witness

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// A restarted group that misses a member has no leader, and every ledger that restarted with it would wait for its
// answer. So the recovering replica with the most advanced log answers from its disk, with every entry as a pending
// block. It does so after a round of recovery.recovery.Recovery.ConfirmOwnLog that follows the query.
//
// The replica also takes a waiting leader's part in wait.go, so that its answer counts only once its own
// witnesses agree with its log and its time. It serves nothing and changes no disk.

const (
	// DiskAnswerDelay lets a late member arrive first, because a leader's answer and its check cover more.
	DiskAnswerDelay = 5 * time.Second
)

// Disk is the state of a replica that has got a witness query before it has joined its group.
type Disk struct {
	parts Parts
	log   *raftlog.Log
	// confirmLog is recovery.Recovery.ConfirmOwnLog.
	confirmLog func(done func()) (isStarted bool)
	machine    statemachine.Witnessed
	// queued has the queries that no round covers yet.
	queued map[string]receivedQuery
	// poll is nil until a round has shown that this replica answers.
	poll *Poll
	// timeOffset is a lower estimate of the ledger offset with which a leader would start.
	timeOffset time.Duration
}

// NewDisk returns the witness of a replica that has recovered for DiskAnswerDelay. It only reads log.
func NewDisk(parts Parts, machine statemachine.Witnessed, log *raftlog.Log, confirmLog func(done func()) bool) *Disk {
	return &Disk{parts: parts, machine: machine, log: log, confirmLog: confirmLog, queued: map[string]receivedQuery{}}
}

// Stop precedes any change of the log.
func (w *Disk) Stop() {
	if w == nil || w.poll == nil {
		return
	}
	w.parts.Scan.Reset()
	for _, witness := range w.poll.witnesses {
		w.poll.releaseConnections(witness, "")
	}
}

// ReceiveFrame handles a frame for which clientwire.IsWitnessFrame is true.
func (w *Disk) ReceiveFrame(from string, frame []byte) error {
	received, err := clientwire.DecodeWitnessFrame(bytes.Clone(frame))
	switch {
	case err != nil:
		return err
	case received.Kind == clientwire.KindWitnessQuery:
		err := w.machine.CheckWitnessQuery(received.Items[0])
		if err == nil {
			w.queued[from] = receivedQuery{route: newDirectRoute(w.parts.Env, from), encoded: received.Items[0]}
		}
		return err
	case w.poll == nil:
		return nil
	}
	return w.poll.receiveAnswer(from, received, len(frame), false)
}

// StartRound asks the peers for their logs if a query waits. The asking leader repeats one that gets no answer.
func (w *Disk) StartRound() {
	if w == nil || len(w.queued) == 0 {
		return
	}
	if queries := w.queued; w.confirmLog(func() { w.answerQueries(queries) }) {
		w.queued = map[string]receivedQuery{}
	}
}

func (w *Disk) answerQueries(queries map[string]receivedQuery) {
	ownQuery := w.machine.EncodeWitnessQuery()
	// A state that lacks a known revision may take obsolete statements for evidence, or be about to be restored.
	if len(w.machine.AnswerWitnessQuery(ownQuery)) > 0 || raftlog.GetHistory(w.parts.Node.GetTerm()) > raftlog.GetHistory(w.log.GetLast().Term) {
		return
	}
	timeOffset, isMeasured, isKnown := w.parts.Clock.EstimateOffset(func() clock.Stamp { return w.log.ReadLastStamp(w.parts.Applied) })
	if !isKnown {
		return
	}
	w.timeOffset = timeOffset
	if w.poll == nil {
		w.poll = &Poll{
			parts: w.parts, machine: w.machine, disk: w, nextLargeAnswerAt: map[string]time.Duration{},
			wait: &witnessWait{isTimeChecked: isMeasured, progress: progressTable{}},
		}
		w.poll.updateWitnesses()
		w.parts.Scan.Start()
	}
	if w.parts.Scan.IsRunning() || !w.machine.CanAnswerWitnessQuery() {
		return
	}
	w.handleAnswer(w.poll.witnesses[0], &witnessReport{}, nil)
	for _, from := range slices.Sorted(maps.Keys(queries)) {
		w.poll.answerQuery(queries[from].route, queries[from].encoded)
	}
	frame := encodeQueryFrame(ownQuery)
	for _, witness := range w.poll.witnesses {
		for _, name := range witness.Replicas {
			w.poll.sendQuery(witness, name, frame)
		}
	}
}

// handleAnswer is Poll.handleAnswer without an effect on the ledger.
func (w *Disk) handleAnswer(witness *polledWitness, report *witnessReport, transactions [][]byte) {
	witness.report, witness.timeOffset = report, report.time-w.parts.Env.Elapsed()
	w.poll.checkTime(witness)
	witness.checkedIncarnation, _ = w.parts.GetIncarnations()
	transactions, statements := w.machine.OmitPendingEvidence(transactions, report.statements)
	witness.refusal = cmp.Or(w.machine.CheckWitnessAnswer(transactions), w.machine.CheckWitnessedStatements(witness.Ledger, statements))
	if witness.isConfirmed = witness.refusal == nil; witness.isConfirmed && !report.isStopped {
		w.poll.wait.progress.merge(report.progress, stageServing)
	}
}
