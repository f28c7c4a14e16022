package sim

import (
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

type attemptKey struct {
	id     ir.MessageID
	number uint64
}

// hasHappened reports whether l has returned to its backup.
func (r *rollback) hasHappened(l *ledgerState) bool { return r != nil && r.ledger == l && r.time != 0 }

// isRestored reports whether the operator has signed the restore of the ledger with id.
func (r *rollback) isRestored(id ir.LedgerID) bool {
	return r != nil && r.ledger.id == id && r.restoreRevision > 0
}

// mayLack reports whether l may have lost block. That is known only once another block has replaced a lost one.
func (r *rollback) mayLack(l *ledgerState, block *blockRecord) bool {
	return block.isLost ||
		r.hasHappened(l) && len(r.lostBlocks) == 0 && r.backupHeight < block.height && block.height <= r.lastHeight
}

// hasAffectedKey reports whether l is rolled back and one of affectedKeys ends with suffix.
func (r *rollback) hasAffectedKey(l *ledgerState, suffix string) bool {
	hasSuffix := func(key string) bool { return strings.HasSuffix(key, suffix) }
	return r.hasHappened(l) && slices.ContainsFunc(r.affectedKeys, hasSuffix)
}

// isExplainedByRollback accepts the events of l that the audit would reject: an unknown outcome at the restored ledger
// of a message that was saved before its source had the restore, a lost send that is saved again before the restore,
// and an attempt that a lost block has forwarded too.
func (s *simulation) isExplainedByRollback(l *ledgerState, e *event.Event) bool {
	r := s.rollback
	if e.Kind == event.OutcomeUnknown && r.isRestored(e.ID.Destination) {
		return l.blocks[s.truth.lastSaved[e.ID].savedIn.height-1].revision < r.restoreRevision
	}
	if e.Kind == event.Saved && r.hasHappened(l) && !l.hasRevision(r.restoreRevision) {
		index := slices.IndexFunc(s.truth.saved, func(m *messageRecord) bool {
			return m.savedIn.isLost && m.id.Stream == e.ID.Stream && m.id != e.ID && m.payload == e.Message.Payload
		})
		return index >= 0 && s.checkRepeat(l, "resent", e.ID, s.truth.saved[index].savedIn)
	}
	return e.Kind == event.Forwarded && r.hasHappened(l) && r.lostForwards[attemptKey{e.ID, e.Attempt.Number}]
}

// recordWitnessed omits a checkpoint whose keys were revoked or had ended on arrival, because no witness retains it.
func (r *rollback) recordWitnessed(transactions, responses [][]byte) {
	if r == nil || r.time != 0 {
		return
	}
	for index, encoded := range transactions {
		decoded, _ := ir.DecodeTransaction(encoded)
		certified, ok := decoded.(*ir.CheckpointTransaction)
		if !ok || certified.Checkpoint.Ledger != r.ledger.id {
			continue
		}
		if response, _ := ir.DecodeResponse(responses[index]); response.Err == nil || response.Err.Code != ir.CodeInactiveProfile {
			r.witnessed = append(r.witnessed, certified)
		}
	}
}

// recordAcceptedHeight is called for the last block of l.
func (s *simulation) recordAcceptedHeight(l *ledgerState, block statemachine.Block, responses [][]byte) {
	r, record := s.rollback, l.getLastBlock()
	if r == nil || r.time != 0 && record.admittedAt.UnixMilli() >= int64(r.time) ||
		!slices.Contains(s.operator.registry.ListNeighbours(r.ledger.id), l.id) {
		return
	}
	for index, encoded := range block.Transactions {
		decoded, _ := ir.DecodeTransaction(encoded)
		delivery, ok := decoded.(*ir.Delivery)
		if ok && responses[index] == nil && delivery.Checkpoint.Ledger == r.ledger.id {
			r.acceptedHeight = max(r.acceptedHeight, delivery.Checkpoint.Height)
		}
	}
	for _, e := range record.events.Events {
		if e.Kind == event.Claimed && r.ledger.hasClaimedBlock(e.Claim) {
			r.acceptedHeight = max(r.acceptedHeight, e.Claim.Height)
		}
	}
}

func (l *ledgerState) hasClaimedBlock(claim *event.Claim) bool {
	height := claim.Height % ir.IncarnationSpan
	return height < uint64(len(l.blocks)) && *claim == *event.NewClaim(claim.Link, l.blocks[height].checkpoint)
}

// isFromBeforeRollback reports whether a leader that was elected before the rollback can have proposed block.
func (r *rollback) isFromBeforeRollback(block *blockRecord) bool {
	return block.time <= r.maxBlockTime && block.admittedAt.UnixMilli() <= int64(r.maxAdmissionTime)
}

// mayTruncate reports whether the restore may drop the blocks of l from height on, because l has not served since.
func (r *rollback) mayTruncate(l *ledgerState, height uint64) bool {
	return r.isRestored(l.id) && !l.hasRevision(r.restoreRevision) && height > max(r.backupHeight, r.served.height)
}

// checkUnprovenBlocks requires that l has dropped unprovenBlocks once it is restored or in service.
func (s *simulation) checkUnprovenBlocks(l *ledgerState) {
	r, last := s.rollback, l.getLastBlock()
	if !r.hasHappened(l) {
		return
	}
	isServed := func(block *blockRecord) bool { return !block.isLost && block.height <= r.served.height }
	if !l.hasRevision(r.restoreRevision) && (last.precedesService || r.isFromBeforeRollback(last)) &&
		!slices.ContainsFunc(r.unprovenBlocks, isServed) {
		return
	}
	for _, block := range r.unprovenBlocks {
		switch {
		case block.isLost:
			s.count("rollback/unproven_repeat_dropped")
		case r.isSkipped:
			s.count("exempt/repeat_kept_after_skipped_witness")
		default:
			s.fail(CheckRollback, "%s keeps the uncommitted block %d, which repeats a lost block", l.name, block.height)
		}
	}
	r.unprovenBlocks = nil
}

// followFork drops the blocks of l from height on, and reports whether the rollback can have lost them.
func (s *simulation) followFork(l *ledgerState, height uint64) bool {
	r := s.rollback
	if !r.mayLack(l, l.blocks[height]) && !r.mayTruncate(l, height) {
		return false
	}
	s.logger.Info("final blocks are lost", "ledger", l.name, "first_height", height, "last_height", len(l.blocks)-1)
	s.count("rollback/with_lost_blocks")
	dropped := l.blocks[height:]
	r.served.height = min(r.served.height, height-1)
	r.lostBlocks, l.blocks = append(r.lostBlocks, dropped...), slices.Clip(l.blocks[:height])
	for _, block := range dropped {
		block.isLost, r.affectedKeys = true, append(r.affectedKeys, block.writtenKeys...)
		for _, e := range block.events.Events {
			switch e.Kind {
			case event.Saved, event.Attempted, event.Decided, event.Settled:
				s.audit.markAffectedID(e.ID)
			case event.Forwarded:
				r.lostForwards[attemptKey{e.ID, e.Attempt.Number}] = true
			}
		}
	}
	l.decided = slices.DeleteFunc(l.decided, func(d decision) bool { return d.block.isLost })
	return true
}

// isProvable reports whether a witness had the checkpoint of a lost block, certified with keys that are still valid.
func (s *simulation) isProvable() bool {
	r := s.rollback
	validators := s.operator.registry.GetValidators(r.ledger.id)
	return len(r.lostBlocks) > 0 && slices.ContainsFunc(r.witnessed, func(certified *ir.CheckpointTransaction) bool {
		epoch := validators.GetEpoch(certified.Certificate.Epoch)
		return certified.Checkpoint.Height >= r.lostBlocks[0].height &&
			!epoch.Revoked && (epoch.ValidUntil == 0 || epoch.ValidUntil > s.getClientTime(r.ledger.id))
	})
}

// isWitnessed reports whether a witness had a checkpoint, a delivery or a claim at or above height at the rollback,
// with keys of any epoch.
func (r *rollback) isWitnessed(height uint64) bool {
	isAtHeight := func(certified *ir.CheckpointTransaction) bool { return certified.Checkpoint.Height >= height }
	return r.acceptedHeight >= height || slices.ContainsFunc(r.witnessed, isAtHeight)
}

// mayServeWithout reports whether l may answer a read from a state without block.
func (r *rollback) mayServeWithout(l *ledgerState, block *blockRecord) bool {
	return r.mayLack(l, block) && (l.hasRevision(r.restoreRevision) || r.isSkipped || !r.isWitnessed(block.height))
}

// checkMissedDetection judges a ledger that has not stopped although every fault has ended.
func (s *simulation) checkMissedDetection() {
	switch r := s.rollback; {
	case r.isOnlyFault || s.isProvable():
		s.fail(CheckRollback, "%s lost %d blocks and has not stopped", r.ledger.name, len(r.lostBlocks))
	case len(r.lostBlocks) == 0 || s.GetLeader(r.ledger.id) == "":
	case s.hasFileBackups():
		s.fail(CheckRollback, "%s serves from file copies that lack %d blocks", r.ledger.name, len(r.lostBlocks))
	case r.isWitnessed(r.lostBlocks[0].height) && !r.isSkipped:
		s.fail(CheckRollback, "%s serves although a witness has the checkpoint of a lost block", r.ledger.name)
	default:
		s.count("exempt/rollback_without_evidence")
	}
}

// checkRepeat judges the last block of l, which has saved or decided id like the block earlier. It reports whether
// the limits of detection allow that.
func (s *simulation) checkRepeat(l *ledgerState, action string, id ir.MessageID, earlier *blockRecord) bool {
	r, block, reason := s.rollback, l.getLastBlock(), ""
	switch {
	case !earlier.isLost || l.hasRevision(r.restoreRevision):
	case r.isRestoredFirst:
	case r.isSkipped && !s.hasFileBackups():
		reason = "after_skipped_witness"
	case !r.isOnlyFault && !s.hasFileBackups() && !r.isWitnessed(r.lostBlocks[0].height):
		reason = "without_evidence"
	case r.isFromBeforeRollback(block):
		r.unprovenBlocks = append(r.unprovenBlocks, block)
		return true
	}
	if reason == "" {
		s.fail(CheckRollback, "%s has %s the ID %s again", l.name, action, s.Registry.FormatMessageID(id))
		return false
	}
	s.count("exempt/" + action + "_again_" + reason)
	return true
}

// checkStop requires that a stopped ledger has lost blocks and is not restored, that its validators' keys are
// stolen and not revoked, or that its own validators have signed a forged batch around its restart.
func (s *simulation) checkStop(machine *monitoredMachine) {
	l, r, t := machine.ledger, s.rollback, s.theft
	switch err := machine.CheckRollback(); {
	case err == nil:
	case r.hasHappened(l) && len(r.lostBlocks) > 0 && !l.hasRevision(r.restoreRevision):
	case t.hasValidatorKeys(l) && !l.hasRevision(t.revocationRevision):
		s.count("theft/blocks_of_stopped_ledger")
	case machine.GetStoppingWitness() != 0 && l.forged.explainsRefusal(err) && !t.hasCommitteeKeys(l):
		s.count("theft/blocks_of_ledger_stopped_by_forged_batch")
	default:
		s.fail(CheckFalseStop, "%s lost no block of its incarnation, and has no stolen keys in force: %v", l.name, err)
	}
}
