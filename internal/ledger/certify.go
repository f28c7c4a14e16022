package ledger

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/ledger/certify"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Certify collects a threshold of validators' signatures of a statement that this replica's
// machine endorses. It fails with ir.CodeInvalidArgument if the machine does not.
func (r *Replica) Certify(statement []byte, done func(certificate ir.Quorum, err *ir.Error)) {
	var started *certify.Collection
	var err *ir.Error
	if r.isServing() {
		r.env.RunEvent(func() {
			if started, err = r.certifier.NewCollection(statement, r.applied.Height, done); err == nil {
				r.certifier.StartCollection(started, false)
			}
		})
	}
	if started == nil {
		done(ir.Quorum{}, cmp.Or(err, r.newNotServingError()))
	}
}

// certifyBlock publishes a block's statement on a leader, and signs it on a preferred signer.
func (r *Replica) certifyBlock(block *pendingBlock, result statemachine.Result) {
	isPushed := !block.block.IsInterim // A signer applies an interim block late, unless it is asked.
	if isPushed {
		r.certifier.PushSignature(r.node.GetLeader(), result.Statement, r.clock.GetQuorumTime()-block.finalAt)
	}
	if !r.isLeading() {
		return
	}
	queued, finalAt := r.subscribers.NewPublication(&block.block, result), block.finalAt
	if queued == nil {
		return
	}
	started, err := r.certifier.NewCollection(result.Statement, r.applied.Height, func(certificate ir.Quorum, _ *ir.Error) {
		delay := r.clock.GetQuorumTime() - finalAt
		r.proposer.scheduler.RecordPublication(delay)
		r.balancer.RecordBlockDelay(delay)
		r.subscribers.FinishPublication(queued, certificate)
	})
	if err != nil {
		r.env.Logger().Warn("a block is not published", "ledger", r.config.Ledger, "height", block.block.Height+result.HeightOffset, "error", err)
		return
	}
	r.subscribers.QueuePublication(queued)
	r.certifier.StartCollection(started, isPushed)
}

func (r *Replica) isSignerRequested(peer *group.Member) bool {
	return r.certifier.GetPreferredSigners()&(1<<peer.Index) != 0 && r.proposer.isActive && r.subscribers.HasTopicSubscriber()
}
