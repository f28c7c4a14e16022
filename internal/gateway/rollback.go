package gateway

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
func (g *Gateway) contradictsChain(checkpoint ir.Checkpoint) bool {
	own, err := g.history.GetCheckpoint(checkpoint.Height)
	if err != nil && err.Code == ir.CodePruned {
		return g.restore.ContradictsRestart(checkpoint)
	}
	return err != nil || own != checkpoint
}

// checkRollbackEvidence refuses a checkpoint of this ledger unless it proves a rollback anew. Validators
// sign only applied blocks, so a transaction enters a later block than its checkpoint. In Apply the log is
// therefore the read barrier, and a ledger that lost nothing has the checkpoint.
func (g *Gateway) checkRollbackEvidence(certified *ir.CheckpointTransaction) *ir.Error {
	checkpoint := certified.Checkpoint
	if checkpoint.GetIncarnation() < g.block.Ledger.Incarnation {
		return ir.Errorf(ir.CodeDuplicateBatch, "height %d precedes incarnation %d",
			checkpoint.Height, g.block.Ledger.Incarnation)
	}
	if slices.ContainsFunc(g.state.Rollbacks, func(known rollbackEvidence) bool {
		return known.Epoch == certified.Certificate.Epoch &&
			known.Checkpoint.GetIncarnation() >= checkpoint.GetIncarnation()
	}) {
		return ir.Errorf(ir.CodeDuplicateBatch, "%s is stopped already", g.block.Ledger.Name)
	}
	if !g.contradictsChain(checkpoint) {
		return ir.Errorf(ir.CodeDuplicateBatch, "the checkpoint at height %d contradicts no retained one",
			checkpoint.Height)
	}
	return nil
}

// applyRollbackEvidence stops the ledger. It keeps one checkpoint per epoch, because each epoch is revoked alone.
func (g *Gateway) applyRollbackEvidence(certified *ir.CheckpointTransaction) *ir.Error {
	if err := g.checkRollbackEvidence(certified); err != nil {
		return err
	}
	added := rollbackEvidence{Checkpoint: certified.Checkpoint, Epoch: certified.Certificate.Epoch}
	others := slices.DeleteFunc(g.state.Rollbacks, func(known rollbackEvidence) bool {
		return known.Epoch == added.Epoch
	})
	g.state.Rollbacks = slices.Insert(others, 0, added)
	return nil
}

// dropRollbackEvidence drops the evidence of revoked keys and of earlier incarnations. The end of an
// epoch's grace period does not make its certificates false, so it ends no stop.
func (g *Gateway) dropRollbackEvidence() {
	validators := g.block.Registry.GetValidators(g.block.LedgerID)
	g.state.Rollbacks = slices.DeleteFunc(g.state.Rollbacks, func(known rollbackEvidence) bool {
		return known.Witness == 0 && validators.GetEpoch(known.Epoch).Revoked ||
			known.Checkpoint.GetIncarnation() < g.block.Ledger.Incarnation
	})
}

// getAdmittedRestore returns the incarnation that the admitted revisions start, or 0.
func (g *Gateway) getAdmittedRestore() ir.Incarnation {
	if next := g.admission.registry.GetLedger(g.block.LedgerID).Incarnation; next > g.block.Ledger.Incarnation {
		return next
	}
	return 0
}

// isStopped is also true for the rest of the block that installs a new incarnation, whose height may
// be that of a lost block.
func (g *Gateway) isStopped() bool {
	return len(g.state.Rollbacks) > 0 || g.state.IsSuperseded || g.block.IsIncarnationEnded
}

// IsStopped implements statemachine.Witnessed.
func (g *Gateway) IsStopped() bool { return g.isStopped() }

// CheckRollback implements inspect.Gateway and linkquery.Server.
func (g *Gateway) CheckRollback() *ir.Error {
	switch {
	case g.state.IsSuperseded:
		return g.checkSuperseded()
	case g.GetStoppingWitness() != 0:
		return ir.Errorf(ir.CodeRolledBack, "%[1]s is stopped: it lacks the block at height %[2]d, of which %[3]s "+
			"accepted a batch; run `hopgate ledger restore %[1]s` or, only if %[1]s has its current disks, "+
			"`hopgate ledger skip-witness %[3]s --ledger %[1]s`",
			g.block.Ledger.Name, g.state.Rollbacks[0].Checkpoint.Height, g.block.Registry.GetLedgerName(g.GetStoppingWitness()))
	case len(g.state.Rollbacks) > 0:
		evidence := g.state.Rollbacks[0]
		return ir.Errorf(ir.CodeRolledBack, "%[1]s is stopped: it lacks the block at height %[2]d that its validators "+
			"certified in key epoch %[3]d; run `hopgate ledger restore %[1]s`, "+
			"or revoke that epoch if its keys were stolen",
			g.block.Ledger.Name, evidence.Checkpoint.Height, evidence.Epoch)
	case g.block.IsIncarnationEnded:
		return ir.Errorf(ir.CodeRolledBack, "%s starts a new incarnation after this block", g.block.Ledger.Name)
	}
	return nil
}

// checkStopped refuses what a stopped ledger must not apply. Revisions and dismissals can end the stop, and
// checkpoints keep it a witness.
func (g *Gateway) checkStopped(transaction ir.Transaction) *ir.Error {
	switch transaction.(type) {
	case *ir.RevisionTransaction, *ir.FenceTransaction:
		return g.checkSuperseded()
	case *ir.CheckpointTransaction, *ir.RefusalReport, *ir.EvidenceDismissal:
		return nil
	}
	return g.CheckRollback()
}

// recordRestart follows a block at previousTime. A stopped ledger has not restarted.
func (g *Gateway) recordRestart(input statemachine.Block, previousTime ir.Time) {
	if input.PrecedesService && g.block.HasRulesV3() && len(g.state.Rollbacks) == 0 {
		g.restore.RecordRestart(previousTime)
	}
}
