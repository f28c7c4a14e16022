# A limit jumped to 1,024 messages/s whenever its queue was empty

**Found by** a model tester (clients). 100 messages/s into a link that carried 50 left up to 2,745 waiting, or 54 s of the link, long after the limit had started. A trace of `overload-disk` showed the same jumps at six sources at once.

**Cause.** No limit was below 1,024/s divided by 8 for each second of delay, whatever the capacity. That floor was meant to undo a limit after a false delay.

| Option | Longest delay of a virtual link at six times its capacity of 50/s, s |
|---|---|
| None | 6.7 |
| The floor is at most the capacity | 14.6. It held the delay at 1 s, which then counted as a baseline, and the floor was back |
| The floor applies only under a baseline (chosen) | 1.7, with 92% of the capacity |

The floor also ended a low limit quickly. Instead, a limit below 1,024/s now probes as fast after a long overload as after a short one.

**Test.** `TestLimitOfASlowLinkStaysNearItsCapacityOnceTheQueueIsEmpty`.

**Cost.** In the model, refusals of 100 messages/s outlast a slow period of 20 to 40 s by up to 10 s instead of 5, like those of higher rates.
