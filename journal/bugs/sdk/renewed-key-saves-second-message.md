# The SDKs signed an expired repeat of a key again, and its message executed twice

**Found by** a model tester (the SDKs). A regression of 9073c25.

**Symptom.** A key was saved at hour 0 and repeated at hour 22, with an unknown fate. At hour 26 both SDKs saved its message again, without an error.

**Cause.** They took `transaction_expired` within a day of the repeat's signing as proof that nothing was saved. A ledger prunes a key 25 hours after its first use.

**Fix.** Neither SDK signs an expired keyed transaction again. The channel's next message fails with the gap error, unless it repeats the key.
TypeScript had the same mistake for a write whose machine was suspended between signing and transmission. With a key, that now fails with `transaction_expired`.

**Rejected by argument.** Renewing within a day of `KeyCreatedAt`: the renewed transaction can itself be delayed, and the caller can repeat the key.

**Tests.** `TestExpiredKeyedUnknownFateIsNotSignedAgain`, which replaces a test that required the renewal, and one case each in `refused-resend.test.ts` and `clock.ts`.

**Cost.** After an outage of more than an hour, the caller must repeat the key. A TypeScript client whose clock is an hour behind gets the error instead of a second try.
