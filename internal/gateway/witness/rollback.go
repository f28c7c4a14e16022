package witness

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// rollbackEvidence is a checkpoint that the ledger's validators certified and that its chain lacks.
type rollbackEvidence struct {
	Checkpoint ir.Checkpoint
	Epoch      uint32
	// Witness is set, and Epoch is 0, if the checkpoint is instead that of a batch which that ledger accepted.
	Witness ir.LedgerID `json:",omitzero"`
}

// contradictsChain reports whether the applied blocks are known to lack checkpoint.
func (e *Evidence) contradictsChain(checkpoint ir.Checkpoint) bool {
	own, err := e.chain.History.GetCheckpoint(checkpoint.Height)
	if err != nil && err.Code == ir.CodePruned {
		return e.restore.ContradictsRestart(checkpoint)
	}
	return err != nil || own != checkpoint
}

// checkRollbackEvidence refuses a checkpoint of this ledger unless it proves a rollback anew. Validators
// sign only applied blocks, so a transaction enters a later block than its checkpoint. In Apply the log is
// therefore the read barrier, and a ledger that lost nothing has the checkpoint.
func (e *Evidence) checkRollbackEvidence(certified *ir.CheckpointTransaction) *ir.Error {
	checkpoint := certified.Checkpoint
	if checkpoint.GetIncarnation() < e.block.Ledger.Incarnation {
		return ir.Errorf(ir.CodeDuplicateBatch, "height %d precedes incarnation %d",
			checkpoint.Height, e.block.Ledger.Incarnation)
	}
	if slices.ContainsFunc(e.state.Rollbacks, func(known rollbackEvidence) bool {
		return known.Epoch == certified.Certificate.Epoch &&
			known.Checkpoint.GetIncarnation() >= checkpoint.GetIncarnation()
	}) {
		return ir.Errorf(ir.CodeDuplicateBatch, "%s is stopped already", e.block.Ledger.Name)
	}
	if !e.contradictsChain(checkpoint) {
		return ir.Errorf(ir.CodeDuplicateBatch, "the checkpoint at height %d contradicts no retained one",
			checkpoint.Height)
	}
	return nil
}

// applyRollbackEvidence stops the ledger. It keeps one checkpoint per epoch, because each epoch is revoked alone.
func (e *Evidence) applyRollbackEvidence(certified *ir.CheckpointTransaction) *ir.Error {
	if err := e.checkRollbackEvidence(certified); err != nil {
		return err
	}
	added := rollbackEvidence{Checkpoint: certified.Checkpoint, Epoch: certified.Certificate.Epoch}
	others := slices.DeleteFunc(e.state.Rollbacks, func(known rollbackEvidence) bool {
		return known.Epoch == added.Epoch
	})
	e.state.Rollbacks = slices.Insert(others, 0, added)
	return nil
}

// DropRollbackEvidence drops the evidence of revoked keys and of earlier incarnations. The end of an
// epoch's grace period does not make its certificates false, so it ends no stop.
func (e *Evidence) DropRollbackEvidence() {
	validators := e.block.Registry.GetValidators(e.block.LedgerID)
	e.state.Rollbacks = slices.DeleteFunc(e.state.Rollbacks, func(known rollbackEvidence) bool {
		return known.Witness == 0 && validators.GetEpoch(known.Epoch).Revoked ||
			known.Checkpoint.GetIncarnation() < e.block.Ledger.Incarnation
	})
}

// IsStopped implements statemachine.Witnessed. It is also true for the rest of the block that installs a new incarnation, whose height may
// be that of a lost block.
func (e *Evidence) IsStopped() bool {
	return len(e.state.Rollbacks) > 0 || e.state.IsSuperseded || e.block.IsIncarnationEnded
}

// CheckRollback implements the method of inspect.Gateway. Its text depends on the process, so Apply must not use it.
func (e *Evidence) CheckRollback() *ir.Error {
	if len(e.state.Rollbacks) > 0 && !e.state.IsSuperseded &&
		e.GetNewestRegistry().GetLedger(e.block.LedgerID).Incarnation > e.block.Ledger.Incarnation {
		return ir.Errorf(ir.CodeRolledBack, "%s was restored, and is stopped until it has installed that revision",
			e.block.Ledger.Name)
	}
	return e.checkInstalledStop()
}

func (e *Evidence) checkInstalledStop() *ir.Error {
	switch {
	case e.state.IsSuperseded:
		return e.checkSuperseded()
	case e.GetStoppingWitness() != 0:
		return ir.Errorf(ir.CodeRolledBack, "%[1]s is stopped: it lacks the block at height %[2]d, of which %[3]s "+
			"accepted a batch; run `hopgate ledger restore %[1]s` or, only if %[1]s has its current disks, "+
			"`hopgate ledger skip-witness %[3]s --ledger %[1]s`",
			e.block.Ledger.Name, e.state.Rollbacks[0].Checkpoint.Height,
			e.block.Registry.GetLedgerName(e.GetStoppingWitness()))
	case len(e.state.Rollbacks) > 0:
		evidence := e.state.Rollbacks[0]
		return ir.Errorf(ir.CodeRolledBack, "%[1]s is stopped: it lacks the block at height %[2]d that its validators "+
			"certified in key epoch %[3]d; run `hopgate ledger restore %[1]s`, "+
			"or revoke that epoch if its keys were stolen",
			e.block.Ledger.Name, evidence.Checkpoint.Height, evidence.Epoch)
	case e.block.IsIncarnationEnded:
		return ir.Errorf(ir.CodeRolledBack, "%s starts a new incarnation after this block", e.block.Ledger.Name)
	}
	return nil
}

// CheckStopped refuses what a stopped ledger must not apply. Revisions and dismissals can end the stop, and
// checkpoints keep it a witness.
func (e *Evidence) CheckStopped(transaction ir.Transaction) *ir.Error {
	switch transaction.(type) {
	case *ir.RevisionTransaction, *ir.FenceTransaction:
		return e.checkSuperseded()
	case *ir.CheckpointTransaction, *ir.RefusalReport, *ir.EvidenceDismissal:
		return nil
	}
	return e.checkInstalledStop()
}

// RecordRestart follows a block at previousTime. A stopped ledger has not restarted.
func (e *Evidence) RecordRestart(input statemachine.Block, previousTime ir.Time) {
	if input.PrecedesService && e.block.HasRulesV3() && len(e.state.Rollbacks) == 0 {
		e.restore.RecordRestart(previousTime, e.collectWitnessTimes())
	}
}

// checkSuperseded fails if the ledger has a revision that a move of the sequencer has omitted.
func (e *Evidence) checkSuperseded() *ir.Error {
	if !e.state.IsSuperseded {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack, "%[1]s is stopped: it has a registry revision that the other ledgers lacked "+
		"when the sequencer moved; run `hopgate ledger restore %[1]s` with a backup from before that revision",
		e.block.Ledger.Name)
}
