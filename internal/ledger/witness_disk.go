package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// A restarted group that misses a member has no leader, and every ledger that restarted with it would wait for its
// answer. So the recovering replica with the most advanced log answers from its disk, with every entry as a pending
// block. That log has all committed entries if enough members with original disks report none that is ahead of it. They
// report twice from one incarnation, as in a poll, and the second time after the query. models/recovery.pml checks that.
//
// The replica also takes a waiting leader's part in witness_wait.go, so that its answer counts only once its own
// witnesses agree with its log and its time. It serves nothing and changes no disk.

const (
	// diskAnswerDelay lets a late member arrive first, because a leader's answer and its check cover more.
	diskAnswerDelay = 5 * time.Second
	// diskRoundTimeout is the time after which another round replaces one with too few answers.
	diskRoundTimeout = 2 * time.Second
	// firstDiskRound separates these rounds from those of the recovery's own poll.
	firstDiskRound = 1 << 62
)

// getWitnessDiskCount returns the number of disks that include an intact holder of each committed entry, while any
// minority of the disks is old without looking so. For an odd memberCount that takes all of them.
func getWitnessDiskCount(memberCount int) int {
	majority, maxOldCount := memberCount/2+1, (memberCount-1)/2
	return memberCount - majority + maxOldCount + 1
}

// diskWitness is the state of a replica that has got a witness query before it has joined its group.
type diskWitness struct {
	replica *Replica
	machine statemachine.Witnessed
	// confirming waits for the answers of round. queued has the queries that arrived after its start.
	confirming, queued map[string]receivedQuery
	round              uint64
	roundStartedAt     time.Duration
	// firstAnswers is the recovery's answers at the start of round.
	firstAnswers []pollAnswer
	diskCount    int
	// poll is nil until a round has shown that this replica answers.
	poll *witnessPoll
	// timeOffset is a lower estimate of the ledgerOffset with which a leader would start.
	timeOffset time.Duration
}

// receiveWitnessFrame handles a frame for which clientwire.IsWitnessFrame is true.
func (r *Replica) receiveWitnessFrame(from string, frame []byte) error {
	machine, ok := r.machine.(statemachine.Witnessed)
	if r.node != nil || !ok || r.env.Elapsed()-r.recovery.startedAt < diskAnswerDelay {
		return r.proposer.witnesses.receiveFrame(from, frame)
	}
	if r.diskWitness == nil {
		r.diskWitness = &diskWitness{
			replica: r, machine: machine, round: firstDiskRound, queued: map[string]receivedQuery{},
		}
	}
	return r.diskWitness.receiveFrame(from, frame)
}

func (w *diskWitness) receiveFrame(from string, frame []byte) error {
	received, err := clientwire.DecodeWitnessFrame(bytes.Clone(frame))
	switch {
	case err != nil:
		return err
	case received.Kind == clientwire.KindWitnessQuery:
		acceptsReport, err := w.machine.CheckWitnessQuery(received.Items[0])
		if err == nil && acceptsReport {
			w.queued[from] = receivedQuery{route: w.replica.newDirectRoute(from), encoded: received.Items[0], acceptsReport: true}
		}
		return err
	case w.poll == nil:
		return nil
	}
	return w.poll.receiveAnswer(from, received, len(frame), false)
}

// startRound asks the peers for their logs if a query waits. The asking leader repeats one that gets no answer.
func (w *diskWitness) startRound() {
	if w == nil || len(w.queued) == 0 || !w.replica.HasOriginalDisk() {
		return
	}
	r := w.replica
	if w.confirming != nil && r.env.Elapsed()-w.roundStartedAt < diskRoundTimeout {
		return
	}
	w.confirming, w.queued = w.queued, map[string]receivedQuery{}
	w.round, w.roundStartedAt = w.round+1, r.env.Elapsed()
	w.firstAnswers, w.diskCount = slices.Clone(r.recovery.answers), 1
	for _, peer := range r.peers {
		r.sendPollRound(peer, w.round, false)
	}
}

func (a pollAnswer) isOriginal() bool { return !a.isCopy && !a.isEmpty && !isUnverifiedTerm(a.term) }

// receivePollAnswer ends the round once enough disks have answered, or one that answers in place of this replica.
func (w *diskWitness) receivePollAnswer(peer *member, answer pollAnswer) {
	if w == nil || w.confirming == nil || answer.round != w.round {
		return
	}
	r, first := w.replica, &w.firstAnswers[peer.index]
	isPreferred := answer.last == r.log.last && answer.isOriginal() && !answer.isCurrent && peer.index < r.self.index
	if r.log.last.isBefore(answer.last) || isPreferred || getHistory(answer.term) > getHistory(r.log.last.term) {
		w.confirming = nil
		return
	}
	if first.incarnation == answer.incarnation && answer.isOriginal() {
		first.incarnation = 0 // A repeated frame does not count again.
		w.diskCount++
	}
	if w.diskCount >= getWitnessDiskCount(len(r.members)) {
		w.answerQueries()
		w.confirming = nil
	}
}

func (w *diskWitness) answerQueries() {
	r, ownQuery := w.replica, w.machine.EncodeWitnessQuery()
	// A state that lacks a known revision may take obsolete statements for evidence, or be about to be restored.
	if len(w.machine.AnswerWitnessQuery(ownQuery)) > 0 || getHistory(r.hardState.Term) > getHistory(r.log.last.term) {
		return
	}
	isMeasured, isKnown := w.estimateTime()
	if !isKnown {
		return
	}
	if w.poll == nil {
		w.poll = &witnessPoll{
			replica: r, machine: w.machine, disk: w, nextLargeAnswerAt: map[string]time.Duration{},
			wait: &witnessWait{isTimeChecked: isMeasured, progress: progressTable{}},
		}
		w.poll.updateWitnesses()
		r.startAdmissionScan()
	}
	if r.proposer.scan.isRunning() || !w.machine.CanAnswerWitnessQuery() {
		return
	}
	w.handleAnswer(w.poll.witnesses[0], &witnessReport{}, nil)
	for _, from := range slices.Sorted(maps.Keys(w.confirming)) {
		w.poll.answerQuery(w.confirming[from].route, w.confirming[from].encoded, true)
	}
	frame := clientwire.WitnessFrame{Kind: clientwire.KindWitnessQuery, Items: [][]byte{ownQuery}}.Encode()
	for _, witness := range w.poll.witnesses {
		for _, name := range witness.Replicas {
			r.env.Send(name, frame)
			witness.isConnected[name] = true
		}
	}
}

// estimateTime sets timeOffset as startLeaderClock would, unless too few clocks are known.
func (w *diskWitness) estimateTime() (isMeasured, isKnown bool) {
	r := w.replica
	now := r.sampleOwnClock()
	walls := r.sortWallClocks(now-maxSampleAge, nil, nil)
	if walls.count < r.majority {
		return false, false
	}
	corrections, lastBlockTime := r.loadClockCorrections()
	clocks, _ := r.restoreClocks(walls, corrections, toClockValue(lastBlockTime)-now)
	w.timeOffset = clocks.lows[r.getStartRank(clocks.count)]
	latest, _ := r.findKnownTime(toClockValue(lastBlockTime) - now)
	return latest.isKnown, true
}

// handleAnswer is witnessPoll.handleAnswer without an effect on the ledger.
func (w *diskWitness) handleAnswer(witness *polledWitness, report *witnessReport, transactions [][]byte) {
	witness.report, witness.timeOffset = report, report.time-w.replica.env.Elapsed()
	w.poll.checkTime(witness)
	witness.checkedIncarnation, _ = w.replica.getIncarnations()
	transactions, statements := w.machine.OmitPendingEvidence(transactions, report.statements)
	witness.refusal = cmp.Or(w.machine.CheckWitnessAnswer(transactions), w.machine.CheckWitnessedStatements(statements))
	if witness.isConfirmed = witness.refusal == nil; witness.isConfirmed && !report.isStopped {
		w.poll.wait.progress.merge(report.progress, stageServing)
	}
}

// stopDiskWitness precedes any change of the log.
func (r *Replica) stopDiskWitness() {
	w := r.diskWitness
	if r.diskWitness = nil; w == nil || w.poll == nil {
		return
	}
	r.proposer.scan.timer.stop()
	r.proposer.scan = admissionScan{}
	r.machine.ResetAdmission(nil)
	for _, witness := range w.poll.witnesses {
		w.poll.releaseConnections(witness, "")
	}
}
