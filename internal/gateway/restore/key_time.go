package restore

import "github.com/fallowmere/hopgate/ir"

// After a restore below rules version 4, dates separate new unscoped transactions from those of the lost blocks.

// lostKeyRetention is how long after a restore a lost block's record of an SDK's idempotency key would have lasted.
const lostKeyRetention = ir.DefaultValidity + ir.ProducerRetention

// maxKeyTimeDelay is how far ahead a creation time may be for a refusal that the SDKs retry. It is half of their
// default request timeout.
const maxKeyTimeDelay = 10 * ir.Second

// CheckKeyTime refuses a producer's first transaction until now has reached its KeyCreatedAt. No lost block then has
// one that is dated after the restore, on which checkUnknownKey relies.
func CheckKeyTime(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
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

// checkTransactionDate is checkFirstTransaction with a refusal that is transient while WallTime can still decrease,
// because the SDKs treat ir.CodeRolledBack as permanent.
func (t *Tracker) checkTransactionDate(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	err := t.checkFirstTransaction(transaction, now)
	if err != nil && t.isBeforeRestoreWallTime() {
		return ir.Errorf(ir.CodeRateLimited,
			"%s was restored with a block time that is behind its clocks; correct them "+
				"or, if they are right, run the `hopgate ledger accept-clock` that `hopgate health` prints", t.block.Ledger.Name)
	}
	return err
}

// checkFirstTransaction refuses an unknown producer's transaction that a lost block may have applied. Such a
// block accepted any validity up to MaxValidity, so only a signed creation time shows that a shorter one is new.
func (t *Tracker) checkFirstTransaction(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	restore, validity := t.state, ir.DefaultValidity
	if t.block.HasRulesV3() && transaction.KeyCreatedAt == 0 && restore.Unreconciled.Keys[transaction.Sender] {
		validity = ir.MaxValidity
	}
	keyErr, limit := t.checkUnknownKey(transaction, now), restore.getMaxLostTime().Add(validity)
	// An SDK dates a transaction without a key by its signing, and the error must not speak of a key then.
	hasKey := !t.block.HasRulesV3() || transaction.KeyCreatedAt.Add(ir.DefaultValidity) != transaction.ValidUntil
	if keyErr != nil && hasKey || transaction.ValidUntil > limit {
		return keyErr
	}
	if validity == ir.MaxValidity {
		return ir.Errorf(ir.CodeRolledBack,
			"the transaction has no creation time, so it may precede the restore of %s; "+
				"use an SDK that signs one, or run this release's `hopgate ledger reconcile %s --keys --sender %s`",
			t.block.Ledger.Name, t.block.Ledger.Name, transaction.Sender)
	}
	return t.checkValidUntil(transaction, limit)
}

// checkUnknownKey refuses a transaction whose idempotency key, if the ledger lacks it, a lost block may have had.
func (t *Tracker) checkUnknownKey(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	restoredAt := t.state.getMaxLostTime()
	if transaction.KeyCreatedAt == 0 || transaction.KeyCreatedAt > restoredAt ||
		now.Sub(restoredAt) > lostKeyRetention || !t.state.Unreconciled.Keys[transaction.Sender] {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack, "%[1]s was restored at %[2]s, and a lost block may have applied this "+
		"idempotency key; give a newer key's creation time, or reconcile and run "+
		"`hopgate ledger reconcile %[1]s --keys`", t.block.Ledger.Name, restoredAt.Std().UTC())
}

// checkValidUntil refuses a transaction that expires no later than one that was signed at the restore, at limit.
func (t *Tracker) checkValidUntil(transaction *ir.ClientTransaction, limit ir.Time) *ir.Error {
	if transaction.ValidUntil > limit {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack, "the transaction may precede the restore of %s, and a lost block may "+
		"have applied it; reconcile it and sign a new one, with valid_until above %d", t.block.Ledger.Name, limit)
}
