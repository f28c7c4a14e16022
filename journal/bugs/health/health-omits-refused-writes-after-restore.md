# `health` exited 0 while a restored ledger refused every write

**Found by** a model tester (clocks and restore), on e63541c.

**Symptom.** After a restore with clocks 48 hours ahead, each send failed with `rate_limited`, and `health` reported only a degraded `clock_offset`.

**Cause.** The overview had the restore's block time, not the date that the refusals use.

**Fix.** The overview's `restore.time` is that date. While the last block precedes it, `health` reports `restore_pending` as stuck, with the remedy for the clocks.

**Test.** `TestRestoreWithABlockTimeBehindTheClocksIsStuck` fails without the fix.

**Cost.** `restore.time` can change within an incarnation.
