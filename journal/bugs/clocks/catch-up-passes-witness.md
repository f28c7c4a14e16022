# A ledger that caught up passed its witness's time by up to 1 s

**Found by** the simulator (`block_time`, `applied_before_final`, seed 170 at commit eb617e6a).

**Symptom.** A ledger was 2.8 s behind, and most of its clocks were then set 364 ms ahead. It stepped to those clocks, and not to its witness's time.

**Cause.** The leader took the whole refused step if the witness confirmed all but 1 s of it, so that the delay of the answer would leave no refused rest.

**Fix.** That margin is 250 ms, the largest step that needs no witness.

**Cost.** An answer that takes over 250 ms leaves a reported offset of its delay, which needs `accept-clock`. The query has no nonce, so the leader cannot measure that delay.

**Test.** `TestLedgerDoesNotFollowItsClocksBeyondItsWitnessByLessThanASecond` fails without the fix.
