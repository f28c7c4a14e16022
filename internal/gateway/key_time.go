package gateway

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// After a restore below rules version 4, dates separate new unscoped transactions from those of the lost blocks.

// lostKeyRetention is how long after a restore a lost block's record of an SDK's idempotency key would have lasted.
const lostKeyRetention = ir.DefaultValidity + ir.ProducerRetention

// maxKeyTimeDelay is how far ahead a creation time may be for a refusal that the SDKs retry. It is half of their
// default request timeout.
const maxKeyTimeDelay = 10 * ir.Second

// checkKeyTime refuses a producer's first transaction until now has reached its KeyCreatedAt. No lost block then has
// one that is dated after the restore, on which checkUnknownKey relies.
func checkKeyTime(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	if transaction.Sequence != 1 || transaction.KeyCreatedAt <= now {
		return nil
	}
	code := ir.CodeRateLimited
	if transaction.KeyCreatedAt > now.Add(maxKeyTimeDelay) {
		code = ir.CodeInvalidArgument
	}
	return ir.Errorf(code, "key_created_at %d is %d ms after the ledger's time; check the client's clock",
		transaction.KeyCreatedAt, transaction.KeyCreatedAt.Sub(now))
}

// resetMaxLostTime is for the restore that starts the incarnation of restored, in a block with clockLag.
func (r *restoreState) resetMaxLostTime(restored *registry.Ledger, clockLag ir.Duration) {
	if r.WallTime = 0; r.IsScoped {
		r.SteppedTime = 0
	} else if clockLag > 0 && restored.HasRulesV3() {
		r.WallTime = r.Time.Add(clockLag)
	}
	r.MaxWallTime = r.WallTime
}

// getMaxLostTime returns the latest estimate of the restore's time, which bounds the times of the lost blocks.
func (r *restoreState) getMaxLostTime() ir.Time { return max(r.Time, r.WallTime, r.SteppedTime) }

// updateMaxLostTime applies what input shows about the clocks at the restore. A forward step shows that block time may
// have been behind. So does an unmeasured outage, during which the clocks may have been corrected. A wall time before
// WallTime shows that the clocks were ahead or are now behind, so a later ClockLag raises WallTime again. WallTime
// never decreases to less than input.Time, which keeps a refusal with ir.CodeRolledBack permanent.
func (g *Gateway) updateMaxLostTime(input statemachine.Block) {
	restore := &g.state.Restore
	if restore.IsScoped {
		return
	}
	if input.ClockStep > 0 && restore.Time > 0 && g.block.HasRulesV3() {
		restore.SteppedTime = min(max(restore.SteppedTime, restore.Time).Add(input.ClockStep), input.Time)
	}
	restore.WallTime = min(restore.WallTime, input.Time.Add(input.ClockLag))
	if input.ClockLag > 0 {
		estimate := max(restore.SteppedTime, restore.Time).Add(input.ClockLag)
		restore.WallTime = max(restore.WallTime, min(estimate, restore.MaxWallTime))
	}
}

// isBeforeRestoreWallTime reports whether the restore's WallTime can still decrease. No new producer starts until then.
func (g *Gateway) isBeforeRestoreWallTime() bool { return g.block.Time < g.state.Restore.WallTime }

// checkTransactionDate is checkFirstTransaction with a refusal that is transient while WallTime can still decrease,
// because the SDKs treat ir.CodeRolledBack as permanent.
func (g *Gateway) checkTransactionDate(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	err := g.checkFirstTransaction(transaction, now)
	if err != nil && g.isBeforeRestoreWallTime() {
		return ir.Errorf(ir.CodeRateLimited, "%s was restored with a block time that is behind its clocks; correct them "+
			"or, if they are right, run the `hopgate ledger accept-clock` that `hopgate health` prints", g.block.Ledger.Name)
	}
	return err
}

// checkFirstTransaction refuses an unknown producer's transaction that a lost block may have applied. Such a
// block accepted any validity up to MaxValidity, so only a signed creation time shows that a shorter one is new.
func (g *Gateway) checkFirstTransaction(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	restore, validity := &g.state.Restore, ir.DefaultValidity
	if g.block.HasRulesV3() && transaction.KeyCreatedAt == 0 && restore.Unreconciled.Keys[transaction.Sender] {
		validity = ir.MaxValidity
	}
	keyErr, limit := g.checkUnknownKey(transaction, now), restore.getMaxLostTime().Add(validity)
	// An SDK dates a transaction without a key by its signing, and the error must not speak of a key then.
	hasKey := !g.block.HasRulesV3() || transaction.KeyCreatedAt.Add(ir.DefaultValidity) != transaction.ValidUntil
	if keyErr != nil && hasKey || transaction.ValidUntil > limit {
		return keyErr
	}
	if validity == ir.MaxValidity {
		return ir.Errorf(ir.CodeRolledBack, "the transaction has no creation time, so it may precede the restore of %s; "+
			"use an SDK that signs one, or run this release's `hopgate ledger reconcile %s --keys --sender %s`",
			g.block.Ledger.Name, g.block.Ledger.Name, transaction.Sender)
	}
	return g.checkValidUntil(transaction, limit)
}

// checkUnknownKey refuses a transaction whose idempotency key, if the ledger lacks it, a lost block may have had.
func (g *Gateway) checkUnknownKey(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	restoredAt := g.state.Restore.getMaxLostTime()
	if transaction.KeyCreatedAt == 0 || transaction.KeyCreatedAt > restoredAt ||
		now.Sub(restoredAt) > lostKeyRetention || !g.state.Restore.Unreconciled.Keys[transaction.Sender] {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack, "%[1]s was restored at %[2]s, and a lost block may have applied this "+
		"idempotency key; give a newer key's creation time, or reconcile and run "+
		"`hopgate ledger reconcile %[1]s --keys`", g.block.Ledger.Name, restoredAt.Std().UTC())
}
