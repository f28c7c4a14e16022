// Package admission decides, on a leader, which transactions enter a block. Its state is not replicated: Apply tells
// it what has been applied, and never reads it.
package admission

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/gateway/revisions"
	"github.com/fallowmere/hopgate/internal/gateway/witness"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Parts is the parts against which a Controller checks transactions. It changes none of their replicated state.
type Parts struct {
	Block     *block.Context
	Decoder   *prepare.Decoder
	Restore   *restore.Tracker
	Links     *links.Table
	Producers *producers.Table
	Revisions *revisions.Log
	Witness   *witness.Evidence
	Paths     Paths
	Host      *apphost.Host
}

// Controller decides which transactions enter a leader's blocks.
type Controller struct {
	parts Parts
	// drawSample is as gateway.Config.DrawSample.
	drawSample func(limit int) int
	// restoreCheck is nil before SetRestoreCheck.
	restoreCheck func(ir.Incarnation) *ir.Error
	view         pendingView
	// appliedLimits has the clients' debts at rate limits from applied transactions.
	appliedLimits congestion.Table
}

// NewController returns a Controller without pending transactions.
func NewController(parts Parts, drawSample func(limit int) int) *Controller {
	c := &Controller{parts: parts, drawSample: drawSample}
	c.ResetAdmission(nil)
	return c
}

// pendingView is the leader's view of the transactions that are in its log but not applied. It only
// decides what enters a block. Apply checks everything again and never reads it.
type pendingView struct {
	// now is the time of the last admission.
	now   ir.Time
	links map[ir.LinkID]*linkAdmission
	// batches omits those of earlier leaders. applyLag is that of the block that is being applied.
	batches  congestion.BatchQueue
	applyLag ir.Duration
	// producers maps a producer's key to its last admitted sequence.
	producers map[string]uint64
	clients   clientAdmission
	queues    queueView
	// registry has the admitted revisions, or is nil. fenceTerm is that of the last admitted fence.
	registry     *registry.Registry
	fenceTerm    registry.Term
	reports      map[reportKey]*reportLimit
	reportBudget quota.TokenBucket
}

// ResetAdmission implements the method of statemachine.Machine.
func (c *Controller) ResetAdmission(pending []statemachine.Block) {
	c.view = pendingView{
		links: map[ir.LinkID]*linkAdmission{}, producers: map[string]uint64{}, reports: map[reportKey]*reportLimit{},
		queues: queueView{limits: c.appliedLimits.CopyRateLimits(), charged: map[transactionKey]pathLoads{}, lastCalls: map[callKey]pathLoads{}},
	}
	c.parts.Witness.ClearAdmitted()
	c.ExtendAdmission(pending)
}

// ExtendAdmission implements the method of statemachine.Machine.
func (c *Controller) ExtendAdmission(pending []statemachine.Block) {
	for _, block := range pending {
		c.parts.Witness.AddPendingBlock(block.Height, block.Time)
		batch := c.parts.Decoder.NewBatch(c.parts.Block.Registry, block.Time) // never verified: a leader admitted these transactions
		for _, encoded := range block.Transactions {
			prepared := c.parts.Decoder.DecodeTransaction(batch, encoded)
			switch transaction := prepared.Decoded.(type) {
			case *ir.ClientTransaction:
				// A refusal here only means that Apply will refuse it too.
				_ = c.admitClientTransaction(transaction, prepared.EstimatedWork, block.Time, true)
			case *ir.Delivery:
				c.getLinkAdmission(transaction.Link).addBatch(transaction.Sequence)
				prepared.Checkpoint, _ = transaction.ComputeCheckpoint()
			case *ir.ProtocolTransaction:
				c.getLinkAdmission(transaction.Link).addChange(prepared.LinkChange, block.Time)
			case *ir.RevisionTransaction:
				_ = c.admitRevision(transaction.Revision, true)
			case *ir.FenceTransaction:
				_ = c.admitFence(transaction, true)
			case *ir.CheckpointTransaction:
				c.parts.Witness.AddPendingCheckpoint(transaction)
			}
			if err := prepared.Check.Err; err == nil {
				c.parts.Witness.AdmitStatement(prepared.GetEvidence(), block.Time)
			} else if err.Code == ir.CodeUnknownLink || err.Code == ir.CodeUnknownEpoch {
				c.parts.Witness.MarkUndecoded(block.Height)
			}
		}
	}
}

// Admit implements the method of statemachine.Machine.
func (c *Controller) Admit(encoded []byte, now ir.Time) statemachine.Admission {
	return c.admitTransaction(encoded, now, false)
}

func (c *Controller) admitTransaction(encoded []byte, now ir.Time, mayDefer bool) statemachine.Admission {
	c.view.now = now
	batch := c.parts.Decoder.NewBatch(c.parts.Block.Registry, now)
	prepared := c.parts.Decoder.DecodeTransaction(batch, encoded)
	batch.Verify()
	err := cmp.Or(c.parts.Witness.CheckStopped(prepared.Decoded), prepared.Check.Err)
	timing, work := c.getTiming(prepared.Decoded), prepared.EstimatedWork
	if err == nil {
		switch transaction := prepared.Decoded.(type) {
		case *ir.ClientTransaction:
			if err = c.checkClientLoad(transaction.Sender, now); err == nil {
				err = c.admitClientTransaction(transaction, work, now, false)
			}
		case *ir.Delivery:
			if len(transaction.Certificate) > 0 && !c.parts.Block.HasRulesV5() {
				err = ir.Errorf(ir.CodeUnavailable, "a delivery with a certificate needs rules version 5, which is not active")
			} else if err = c.checkDelivery(batch, &prepared, transaction, now, mayDefer); err == nil {
				timing, work = c.admitDelivery(transaction, now)
				if mayDefer && len(batch.ListSignatures()) > 0 {
					deferred := c.deferCheck(batch, prepared, transaction, now)
					return statemachine.Admission{Include: encoded, Timing: timing, Work: work, Deferred: deferred}
				}
			}
		case *ir.CursorTransaction:
			err = c.parts.Links.CheckCursor(transaction.Cursor, now)
		case *ir.SkipTransaction:
			err = cmp.Or(c.parts.Links.CheckOutboxStart(transaction.Start, now), c.checkPause(transaction.Start.Link))
		case *ir.ProtocolTransaction:
			err = c.admitLinkChange(transaction.Link, prepared.LinkChange, now, timing.IsImmediate)
		case *ir.CheckpointTransaction:
			if err = c.parts.Witness.AdmitCheckpoint(transaction); err == nil {
				return statemachine.Admission{Include: encoded, Timing: timing}
			}
		case *ir.StreamEndsTransaction:
			err = c.parts.Restore.CheckStreamEnds(&transaction.StreamEnds)
		case *ir.RevisionTransaction:
			if err = c.admitRevision(transaction.Revision, false); err == nil {
				return statemachine.Admission{Include: encoded, EndsBlock: true, Incarnation: c.getAdmittedRestore()}
			}
		case *ir.FenceTransaction:
			if err = c.admitFence(transaction, false); err == nil {
				return statemachine.Admission{Include: encoded, EndsBlock: true, Incarnation: c.getAdmittedRestore()}
			}
		case *ir.LostDeliveryReport, *ir.EvidenceDismissal:
			err = ir.Errorf(ir.CodeUnauthorized, "only a leader reports or dismisses a lost delivery")
		case *ir.LinkReport, *ir.LoadReport:
			err = ir.Errorf(ir.CodeUnauthorized, "only a leader logs the report of a link or of the load")
		case *ir.RefusalReport:
			err = ir.Errorf(ir.CodeUnauthorized, "only a leader makes refusal reports")
		}
	}
	if err == nil {
		c.parts.Witness.AdmitStatement(prepared.GetEvidence(), now)
		return statemachine.Admission{Include: encoded, Timing: timing, Work: work}
	}
	report := c.reportRefusal(prepared.Decoded, err, now)
	isReportPending := report == nil && prepare.IsLogged(prepared.Decoded, err)
	return statemachine.Admission{
		Include: report, Err: err, IsReportPending: isReportPending, Timing: statemachine.Timing{MayBeOvertaken: true},
	}
}
