package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/ir"
)

// A witness that waits too may have been rolled back with this ledger, or have the same wrong clocks. So its answer
// counts only once its own witnesses have confirmed it, and so on. A stage depends only on a ledger's own witnesses'
// answers, never on their service, and the reports spread the stages: ledgers that restart together do not deadlock.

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
	overridden []ir.LedgerID
	// restoreRequest lists all ledgers that the operator restores, whether or not they have blocked this one.
	restoreRequest []ir.LedgerID
}

func (p *Poll) newWait() *witnessWait {
	isMeasured := p.parts.Clock.GetClockStep(p.leader.GetLastBlockTime()) == 0
	isJoining := p.leader.GetLastBlockTime() == 0 && p.machine.HasRevisions()
	return &witnessWait{isTimeChecked: isMeasured && !isJoining, progress: progressTable{}}
}

// isContradicting reports whether the last answer has shown a block that this ledger lacks.
func (w *polledWitness) isContradicting() bool {
	return w.refusal != nil && w.refusal.Code == ir.CodeRolledBack
}

// isRefusalOutdated reports whether the contradiction of witness precedes this ledger's restore.
func (p *Poll) isRefusalOutdated(witness *polledWitness) bool {
	applied, _ := p.parts.GetIncarnations()
	return witness.isContradicting() && applied != witness.checkedIncarnation
}

// IsBlocking reports whether the wait has not ended.
func (p *Poll) IsBlocking() bool { return p != nil && p.wait != nil }

// IsCheckingTime reports whether the leader still compares its time with the witnesses', and so closes no block.
func (p *Poll) IsCheckingTime() bool { return p.IsBlocking() && !p.wait.isTimeChecked }

// IsWaiting reports whether the leader refuses requests. A stopped machine refuses them itself, and needs a revision.
func (p *Poll) IsWaiting() bool {
	return p.IsBlocking() && (p.IsCheckingTime() || !p.machine.IsStopped())
}

// isSkipped reports whether the wait ignores witness. The disks of a restored witness may have the only evidence of
// this ledger's rollback, so it must answer too, except for the check of the time.
func (p *Poll) isSkipped(witness *polledWitness) bool {
	switch {
	case !slices.Contains(p.wait.restored, witness.Ledger) || witness.isConfirmed:
		return slices.Contains(p.wait.skipped, witness.Ledger)
	case witness.report == nil:
		return p.IsCheckingTime()
	}
	blockingCodes := []ir.Code{ir.CodeRolledBack, ir.CodeUnavailable, ir.CodeOverloaded, ir.CodeNotLeader}
	return witness.refusal != nil && !slices.Contains(blockingCodes, witness.refusal.Code)
}

// listRequiredWitnesses returns the ledgers of the witnesses that are not skipped.
func (p *Poll) listRequiredWitnesses() (ids []ir.LedgerID) {
	for _, witness := range p.witnesses {
		if !p.isSkipped(witness) {
			ids = append(ids, witness.Ledger)
		}
	}
	return ids
}

// listOwnBlockers returns the witnesses whose answers keep this ledger from stage.
func (p *Poll) listOwnBlockers(stage waitStage) (blockers []Blocker) {
	if stage == stageTimeAgreed && p.awaitsClockSync() {
		blockers = append(blockers, Blocker{Ledger: p.parts.Group.Ledger, Reason: BlockClock})
	}
	for _, id := range p.listRequiredWitnesses() {
		witness := p.findWitness(id)
		switch lead := p.getLedgerOffset() - witness.timeOffset; {
		case stage == stageRegistryConfirmed && slices.Contains(p.wait.restored, id) && !witness.isContradicting():
		case witness.report == nil || stage != stageTimeAgreed && p.isRefusalOutdated(witness):
			blockers = append(blockers, Blocker{Ledger: id, Reason: BlockSilent})
		case stage == stageTimeAgreed:
			if witness.report.time > 0 && lead > clock.MaxWitnessTimeLead && !slices.Contains(p.wait.timeSkipped, id) {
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
func (p *Poll) listBlockers() []Blocker {
	if p.IsCheckingTime() {
		return p.listStageBlockers(stageTimeAgreed)
	}
	return p.listStageBlockers(stageConfirmed)
}

// listStageBlockers returns the ledgers that keep this one, or one on which it depends, from stage.
func (p *Poll) listStageBlockers(stage waitStage) []Blocker {
	blockers, ignored := p.listOwnBlockers(stage), append(slices.Clone(p.wait.skipped), p.parts.Group.Ledger)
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

func (p *Poll) getLedgerOffset() time.Duration {
	if p.disk != nil {
		return p.disk.timeOffset
	}
	return p.parts.Clock.GetLedgerOffset()
}

func (p *Poll) newReport() *witnessReport {
	report := &witnessReport{time: p.parts.Env.Elapsed() + p.getLedgerOffset(), isStopped: p.machine.IsStopped(), progress: progressTable{}}
	own := waitProgress{stage: stageServing}
	if p.wait != nil {
		maps.Copy(report.progress, p.wait.progress)
		own = waitProgress{witnesses: p.listRequiredWitnesses()}
		switch {
		case p.wait.isTimeChecked && !report.isStopped && !p.parts.Node.AwaitsRestore() && len(p.listOwnBlockers(stageConfirmed)) == 0:
			own.stage = stageConfirmed
		case p.wait.isTimeChecked && !report.isStopped && len(p.listOwnBlockers(stageRegistryConfirmed)) == 0:
			own.stage = stageRegistryConfirmed
		case p.wait.isTimeChecked || len(p.listOwnBlockers(stageTimeAgreed)) == 0:
			own.stage = stageTimeAgreed
		}
	}
	report.progress[p.parts.Group.Ledger] = own
	return report
}

// checkTime takes the new report of witness into account for isTimeChecked.
func (p *Poll) checkTime(witness *polledWitness) {
	p.wait.progress.merge(witness.report.progress, stageTimeAgreed)
	p.wait.isTimeChecked = p.wait.isTimeChecked || len(p.listBlockers()) == 0
}

// advanceWait takes the new answer of witness into account, and ends the wait if no ledger blocks it or if a late peer
// completes a running majority. Later stages count only from an agreeing answer: the ledger then has every revision
// that the witness had got from others.
func (p *Poll) advanceWait(witness *polledWitness) {
	p.updateWitnesses()
	if witness.isConfirmed && !witness.report.isStopped {
		p.wait.progress.merge(witness.report.progress, stageServing)
	}
	switch {
	case p.parts.Uptime.HasRunningMajority():
		p.transitEnd = 0
	case p.parts.Node.AwaitsRestore() || p.IsCheckingTime() || p.machine.IsStopped() || len(p.listBlockers()) > 0:
		return
	default:
		if len(p.wait.overridden) > 0 {
			p.dismissEvidence(p.wait.overridden)
		}
		// The machine records the restart, in case it has lost blocks that no witness has shown.
		p.leader.CloseBlock()
		p.restartTime = p.leader.GetLastBlockTime()
	}
	if len(p.wait.skipped) > 0 {
		p.parts.Env.Logger().Warn("serving without the rollback check of skipped ledgers",
			"ledger", p.parts.Group.Ledger, "skipped", p.wait.skipped)
	}
	p.wait = nil
	p.leader.HandleWaitEnd()
}

// dismissEvidence records that the operator has declared forged what witnesses have against this ledger.
func (p *Poll) dismissEvidence(witnesses []ir.LedgerID) {
	statements := map[ir.LedgerID][][]byte{}
	for _, id := range witnesses {
		statements[id] = nil
		if witness := p.findWitness(id); witness != nil && witness.report != nil {
			statements[id] = witness.report.statements
		}
	}
	p.leader.Include(p.machine.DismissEvidence(statements), nil)
}

// ListBlockers returns the other ledgers for which a restarted leader waits, and its own while its clocks are not synchronized.
func (p *Poll) ListBlockers() []Blocker {
	if !p.IsWaiting() {
		return nil
	}
	return p.listBlockers()
}

// SkipWitnesses lets a waiting leader serve without those of ledgers that it waits for, and reports whether there were
// any. If the ledger was rolled back, it may then reuse IDs and execute messages again until they answer.
// It also ends a stop whose only evidence is a batch that one of ledgers accepted.
// For BlockClock it skips only the comparison of the times, because that answer is not checked yet.
func (p *Poll) SkipWitnesses(ledgers []ir.LedgerID) (isSkipped bool) {
	if p != nil && !p.IsCheckingTime() {
		named := slices.DeleteFunc(p.machine.ListStoppingWitnesses(), func(id ir.LedgerID) bool { return !slices.Contains(ledgers, id) })
		if isSkipped = len(named) > 0; isSkipped {
			p.dismissEvidence(named)
		}
	}
	for _, blocker := range p.ListBlockers() {
		switch wait := p.wait; {
		case !slices.Contains(ledgers, blocker.Ledger):
		case blocker.Reason == BlockClock:
			wait.timeSkipped, isSkipped = append(wait.timeSkipped, blocker.Ledger), true
		default:
			if witness := p.findWitness(blocker.Ledger); witness != nil && witness.isContradicting() {
				wait.overridden = append(wait.overridden, witness.Ledger)
			}
			wait.skipped, isSkipped = append(wait.skipped, blocker.Ledger), true
			wait.restored = slices.DeleteFunc(wait.restored, func(id ir.LedgerID) bool { return id == blocker.Ledger })
		}
	}
	return isSkipped
}

// SkipRestoredWitnesses is SkipWitnesses for ledgers that the operator restores. The leader still needs an agreeing
// answer of each to serve. Until then it accepts only revisions. See restore.go.
func (p *Poll) SkipRestoredWitnesses(ledgers []ir.LedgerID, operatorTime ir.Time, awaitsOwnRestore bool) (isSkipped bool, err *ir.Error) {
	if err = p.checkOperatorTime(operatorTime); err != nil {
		return false, err
	}
	blockers := p.ListBlockers()
	if len(blockers) > 0 || awaitsOwnRestore && p.IsWaiting() {
		p.wait.restoreRequest = ledgers
	}
	for _, blocker := range blockers {
		wait, id := p.wait, blocker.Ledger
		if slices.Contains(ledgers, id) && !slices.Contains(wait.skipped, id) {
			wait.skipped, wait.restored, isSkipped = append(wait.skipped, id), append(wait.restored, id), true
		}
	}
	return isSkipped, nil
}
