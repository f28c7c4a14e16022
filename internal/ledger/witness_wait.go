package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A witness that waits too may have been rolled back with this ledger, or have the same wrong clocks. So its answer
// counts only once its own witnesses have confirmed it, and so on. A stage depends only on a ledger's own witnesses'
// answers, never on their service, and the reports spread the stages: ledgers that restart together do not deadlock.

// maxWitnessTimeLead is how far a ledger's time may be ahead of a witness's after an unmeasured outage.
const maxWitnessTimeLead = time.Second

// witnessWait is the state of a leader that waits for its witnesses.
type witnessWait struct {
	// isTimeChecked is false from an unmeasured outage, or the first start in a running network, until every ledger
	// on which this one depends has stageTimeAgreed. No block is closed meanwhile, because block time never
	// decreases, and other ledgers may follow it.
	isTimeChecked bool
	progress      progressTable
	// skipped lists the ledgers without which the operator lets this one serve.
	skipped []ir.LedgerID
	// timeSkipped lists the witnesses whose time the operator has declared wrong. Their answers must still agree.
	timeSkipped []ir.LedgerID
	// restored lists those of skipped whose answers must still agree with this ledger. See SkipRestoredWitnesses.
	restored []ir.LedgerID
	// overridden lists those of skipped that contradicted this ledger when the operator skipped them.
	overridden []*polledWitness
	// restoreRequest lists all ledgers that the operator restores, whether or not they have blocked this one.
	restoreRequest []ir.LedgerID
}

// BlockReason says why a ledger keeps a restarted one from serving.
type BlockReason string

// Values of BlockReason.
const (
	// BlockSilent is for a witness that has not answered.
	BlockSilent BlockReason = "silent"
	// BlockClock is for a witness whose time is behind after an unmeasured outage, or for the leader's own ledger
	// while its clocks are not synchronized.
	BlockClock BlockReason = "clock"
	// BlockStopped is for a witness that has lost blocks itself.
	BlockStopped BlockReason = "stopped"
	// BlockAnswer is for an answer that is not final yet, or that the machine refuses.
	BlockAnswer BlockReason = "answer"
	// BlockWaiting is for a ledger that waits for its own witnesses.
	BlockWaiting BlockReason = "waiting"
	// BlockCopy is for the leader's own ledger, which has too few original disks.
	BlockCopy BlockReason = "copy"
	// BlockPermit is for the leader's own ledger, which has original disks and lacks the permit of its restore.
	BlockPermit BlockReason = "permit"
)

// Blocker is a ledger for which a restarted leader waits.
type Blocker struct {
	Ledger ir.LedgerID `json:"ledger"`
	Reason BlockReason `json:"reason"`
	// TimeLead is set for BlockClock, and Refusal for BlockAnswer unless the answer is being applied.
	TimeLead time.Duration `json:"time_lead_ns,omitempty"`
	Refusal  *ir.Error     `json:"refusal,omitempty"`
}

// AwaitsClockSync reports whether the waiting ledger is its own blocker, because its clocks are not synchronized.
func (b Blocker) AwaitsClockSync() bool { return b.Reason == BlockClock && b.TimeLead == 0 }

// AwaitsRestore reports whether the waiting ledger is its own blocker until a restore is finished. No skip ends that.
func (b Blocker) AwaitsRestore() bool { return b.Reason == BlockCopy || b.Reason == BlockPermit }

// IsContradiction reports whether the ledger has shown a block that the waiting one lacks.
func (b Blocker) IsContradiction() bool {
	return b.Refusal != nil && b.Refusal.Code == ir.CodeRolledBack
}

func newWitnessWait(r *Replica, machine statemachine.Witnessed) *witnessWait {
	isMeasured := r.clock.skipped.getClockStep(r.proposer.lastBlockTime) == 0
	isJoining := r.proposer.lastBlockTime == 0 && machine.HasRevisions()
	return &witnessWait{isTimeChecked: isMeasured && !isJoining, progress: progressTable{}}
}

// isContradicting reports whether the last answer has shown a block that this ledger lacks.
func (w *polledWitness) isContradicting() bool {
	return w.refusal != nil && w.refusal.Code == ir.CodeRolledBack
}

// isRefusalOutdated reports whether the contradiction of witness precedes this ledger's restore.
func (p *witnessPoll) isRefusalOutdated(witness *polledWitness) bool {
	applied, _ := p.replica.getIncarnations()
	return witness.isContradicting() && applied != witness.checkedIncarnation
}

// isBlocking reports whether the wait has not ended.
func (p *witnessPoll) isBlocking() bool { return p != nil && p.wait != nil }

func (p *witnessPoll) isCheckingTime() bool { return p.isBlocking() && !p.wait.isTimeChecked }

// isWaiting reports whether the leader refuses requests. A stopped machine refuses them itself, and needs a revision.
func (p *witnessPoll) isWaiting() bool {
	return p.isBlocking() && (p.isCheckingTime() || !p.machine.IsStopped())
}

// isSkipped reports whether the wait ignores witness. The disks of a restored witness may have the only evidence of
// this ledger's rollback, so it must answer too, except for the check of the time.
func (p *witnessPoll) isSkipped(witness *polledWitness) bool {
	switch {
	case !slices.Contains(p.wait.restored, witness.Ledger) || witness.isConfirmed:
		return slices.Contains(p.wait.skipped, witness.Ledger)
	case witness.report == nil:
		return p.isCheckingTime()
	}
	blockingCodes := []ir.Code{ir.CodeRolledBack, ir.CodeUnavailable, ir.CodeOverloaded, ir.CodeNotLeader}
	return witness.refusal != nil && !slices.Contains(blockingCodes, witness.refusal.Code)
}

// listRequiredWitnesses returns the ledgers of the witnesses that are not skipped.
func (p *witnessPoll) listRequiredWitnesses() (ids []ir.LedgerID) {
	for _, witness := range p.witnesses {
		if !p.isSkipped(witness) {
			ids = append(ids, witness.Ledger)
		}
	}
	return ids
}

// listOwnBlockers returns the witnesses whose answers keep this ledger from stage.
func (p *witnessPoll) listOwnBlockers(stage waitStage) (blockers []Blocker) {
	if stage == stageTimeAgreed && p.awaitsClockSync() {
		blockers = append(blockers, Blocker{Ledger: p.replica.config.Ledger, Reason: BlockClock})
	}
	for _, id := range p.listRequiredWitnesses() {
		witness := p.findWitness(id)
		switch lead := p.getLedgerOffset() - witness.timeOffset; {
		case stage == stageRegistryConfirmed && slices.Contains(p.wait.restored, id) && !witness.isContradicting():
		case witness.report == nil || stage != stageTimeAgreed && p.isRefusalOutdated(witness):
			blockers = append(blockers, Blocker{Ledger: id, Reason: BlockSilent})
		case stage == stageTimeAgreed:
			if witness.report.time > 0 && lead > maxWitnessTimeLead && !slices.Contains(p.wait.timeSkipped, id) {
				blockers = append(blockers, Blocker{Ledger: id, Reason: BlockClock, TimeLead: lead})
			}
		case !witness.isConfirmed:
			blockers = append(blockers, Blocker{Ledger: id, Reason: BlockAnswer, Refusal: witness.refusal})
		case witness.report.isStopped:
			blockers = append(blockers, Blocker{Ledger: id, Reason: BlockStopped})
		}
	}
	return blockers
}

// listBlockers returns the ledgers that keep the wait from its next step.
func (p *witnessPoll) listBlockers() []Blocker {
	if p.isCheckingTime() {
		return p.listStageBlockers(stageTimeAgreed)
	}
	return p.listStageBlockers(stageConfirmed)
}

// listStageBlockers returns the ledgers that keep this one, or one on which it depends, from stage.
func (p *witnessPoll) listStageBlockers(stage waitStage) []Blocker {
	blockers, ignored := p.listOwnBlockers(stage), append(slices.Clone(p.wait.skipped), p.replica.config.Ledger)
	if stage == stageRegistryConfirmed {
		ignored = append(ignored, p.wait.restoreRequest...)
	}
	for _, blocker := range blockers {
		ignored = append(ignored, blocker.Ledger)
	}
	for _, id := range p.wait.progress.listBelow(stage, p.listRequiredWitnesses(), ignored) {
		blockers = append(blockers, Blocker{Ledger: id, Reason: BlockWaiting})
	}
	return blockers
}

func (p *witnessPoll) getLedgerOffset() time.Duration {
	if p.disk != nil {
		return p.disk.timeOffset
	}
	return p.replica.clock.ledgerOffset
}

func (p *witnessPoll) newReport() *witnessReport {
	r := p.replica
	report := &witnessReport{time: r.env.Elapsed() + p.getLedgerOffset(), isStopped: p.machine.IsStopped(), progress: progressTable{}}
	own := waitProgress{stage: stageServing}
	if p.wait != nil {
		maps.Copy(report.progress, p.wait.progress)
		own = waitProgress{witnesses: p.listRequiredWitnesses()}
		switch {
		case p.wait.isTimeChecked && !report.isStopped && !r.awaitsRestore() && len(p.listOwnBlockers(stageConfirmed)) == 0:
			own.stage = stageConfirmed
		case p.wait.isTimeChecked && !report.isStopped && len(p.listOwnBlockers(stageRegistryConfirmed)) == 0:
			own.stage = stageRegistryConfirmed
		case p.wait.isTimeChecked || len(p.listOwnBlockers(stageTimeAgreed)) == 0:
			own.stage = stageTimeAgreed
		}
	}
	report.progress[r.config.Ledger] = own
	return report
}

// checkTime takes the new report of witness into account for isTimeChecked.
func (p *witnessPoll) checkTime(witness *polledWitness) {
	p.wait.progress.merge(witness.report.progress, stageTimeAgreed)
	p.wait.isTimeChecked = p.wait.isTimeChecked || len(p.listBlockers()) == 0
}

// advanceWait takes the new answer of witness into account, and ends the wait if no ledger blocks it or if a late peer
// completes a running majority. Later stages count only from an agreeing answer: the ledger then has every revision
// that the witness had got from others.
func (p *witnessPoll) advanceWait(witness *polledWitness) {
	r := p.replica
	p.updateWitnesses()
	if witness.isConfirmed && !witness.report.isStopped {
		p.wait.progress.merge(witness.report.progress, stageServing)
	}
	switch {
	case r.hasRunningMajority():
		p.transitEnd = 0
	case r.awaitsRestore() || p.isCheckingTime() || p.machine.IsStopped() || len(p.listBlockers()) > 0:
		return
	default:
		if len(p.wait.overridden) > 0 {
			p.dismissEvidence(p.wait.overridden...)
		}
		// The machine records the restart, in case it has lost blocks that no witness has shown.
		r.proposer.closeBlock(r.env.Elapsed(), false)
		p.restartTime = r.proposer.lastBlockTime
	}
	if len(p.wait.skipped) > 0 {
		r.env.Logger().Warn("serving without the rollback check of skipped ledgers",
			"ledger", r.config.Ledger, "skipped", p.wait.skipped)
	}
	p.wait = nil
	r.notifyWatchers()
}

// dismissEvidence records that the operator has declared forged what witnesses have against this ledger.
func (p *witnessPoll) dismissEvidence(witnesses ...*polledWitness) {
	var ids []ir.LedgerID
	var statements [][]byte
	for _, witness := range witnesses {
		if witness != nil && witness.report != nil {
			ids, statements = append(ids, witness.Ledger), append(statements, witness.report.statements...)
		}
	}
	p.replica.proposer.includeOwnTransaction(p.machine.DismissEvidence(ids, statements), statemachine.Timing{}, nil)
}

// ListBlockers returns the ledgers for which this replica waits as a restarted leader.
func (r *Replica) ListBlockers() []Blocker {
	p := r.proposer.witnesses
	if !p.isWaiting() {
		return nil
	}
	if r.needsRestorePermit() {
		return slices.Insert(p.listBlockers(), 0, Blocker{Ledger: r.config.Ledger, Reason: BlockCopy})
	}
	if r.proposer.permit.missing > 0 {
		return slices.Insert(p.listBlockers(), 0, Blocker{Ledger: r.config.Ledger, Reason: BlockPermit})
	}
	return p.listBlockers()
}

// SkipWitnesses lets a waiting leader serve without those of ledgers that it waits for, and reports whether there were
// any. If the ledger was rolled back, it may then reuse IDs and execute messages again until they answer.
// It also ends a stop whose only evidence is a batch that one of ledgers accepted.
// For BlockClock it skips only the comparison of the times, because that answer is not checked yet.
func (r *Replica) SkipWitnesses(ledgers []ir.LedgerID) (isSkipped bool) {
	r.runEvent(func() {
		p := r.proposer.witnesses
		if p != nil && !p.isCheckingTime() && p.machine.GetStoppingWitness() != 0 &&
			slices.Contains(ledgers, p.machine.GetStoppingWitness()) {
			p.dismissEvidence(p.findWitness(p.machine.GetStoppingWitness()))
			isSkipped = true
		}
		for _, blocker := range r.ListBlockers() {
			switch wait := p.wait; {
			case blocker.AwaitsRestore() || !slices.Contains(ledgers, blocker.Ledger):
			case blocker.Reason == BlockClock:
				wait.timeSkipped, isSkipped = append(wait.timeSkipped, blocker.Ledger), true
			default:
				if witness := p.findWitness(blocker.Ledger); witness != nil && witness.isContradicting() {
					wait.overridden = append(wait.overridden, witness)
				}
				wait.skipped, isSkipped = append(wait.skipped, blocker.Ledger), true
				wait.restored = slices.DeleteFunc(wait.restored, func(id ir.LedgerID) bool { return id == blocker.Ledger })
			}
		}
	})
	return isSkipped
}

// SkipRestoredWitnesses is SkipWitnesses for ledgers that the operator restores. The leader still needs an agreeing
// answer of each to serve. Until then it accepts only revisions. See witness_restore.go.
func (r *Replica) SkipRestoredWitnesses(ledgers []ir.LedgerID, operatorTime ir.Time) (isSkipped bool, err *ir.Error) {
	r.runEvent(func() {
		if err = r.proposer.witnesses.checkOperatorTime(operatorTime); err != nil {
			return
		}
		for _, blocker := range r.ListBlockers() {
			wait, id := r.proposer.witnesses.wait, blocker.Ledger
			wait.restoreRequest = ledgers
			if !blocker.AwaitsRestore() && slices.Contains(ledgers, id) && !slices.Contains(wait.skipped, id) {
				wait.skipped, wait.restored, isSkipped = append(wait.skipped, id), append(wait.restored, id), true
			}
		}
	})
	return isSkipped, err
}
