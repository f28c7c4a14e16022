# A limit outlasted the slow period that had started it

**Found by** the known issue `BacklogOfASlowPeriodDrainsBelowTheCapacity`.

**Cause.** The capacity is measured over 3 s, which hides a queue that drains in a moment. A shorter interval overstates a disk that commits in bursts, and so did a faster probe.

**Fix.** A limit remembers whether its queue had carried the same load before, so that the capacity has fallen and the load has not risen. Only then, and only once, a drain faster than that load sets the capacity.

| Model: the last refusal after a slow period of 4; 6; 8; 12; 20; 40 s, with a producer of 1,000 messages/s | Before, s | Now |
|---|---|---|
| 0.5 s of finality | 2.8; 4.0; 5.5; 10.4; 11.9; 13.2 | 0; 0.6; 0.1; 4.2; 6.4; 5.9 |
| 4 s | 0; 3.4; 4.8; 6.3; 9.8; 14.5 | 0; 0; 4.8; 0; 3.9; 9.5 |

**Test.** `TestBacklogOfASlowPeriodDrainsAtTheCapacity`.

**Still open.** After a long slow period the limit has already removed the queue, so no drain shows the capacity (`TestKnownIssueLimitOutlastsALongSlowPeriod`).

**Cost.** If the capacity stays low and the queue drains in a burst, it fills once more.
