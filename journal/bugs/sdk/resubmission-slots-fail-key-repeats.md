# Repeats of keys timed out behind the resubmission slots

**Found by** a model tester (the SDKs). A regression against ea271bc.

**Symptom.** With a finality delay of 4 s, 700 keyed ordered Go sends timed out before finality. 380 of their repeats then failed with `unavailable` on a healthy ledger.

**Cause.** Each repeat waits for its key's resubmission, which held one of 64 slots for a finality delay, while 768 keyed writes can be in flight.

**Fix.** A keyed resubmission takes free capacity of the limit for keyed writes, which its own write has just released, and a slot only if there is none.
The tester's script now returns all 700 IDs in 4.1 s.

**Rejected by argument.** Waiting for that capacity: writes that hold it can wait for the resubmission's barrier. Admitting the repeat early: the channel's next message would still wait for a slot.

**Test.** `TestKeyedResubmissionsAreAsConcurrentAsKeyedWrites`. `TestResubmissionsToAStalledSourceDoNotDelayAnother` now also runs without keys, so that it still fills the slots.

**Cost.** During an outage, up to 768 more resubmissions retry, and a new keyed write can wait behind them and fail with them.

**Limits.** While keyed writes queue for that limit, resubmissions had only the 64 slots; see [key-repeats-fail-above-keyed-limit.md](key-repeats-fail-above-keyed-limit.md).
