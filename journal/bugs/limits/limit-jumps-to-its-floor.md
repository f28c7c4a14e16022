# A limit jumped to 1,024 messages/s whenever its queue was empty

**Found by** a model tester (clients). 100 messages/s into a link that carried 50 left up to 2,745 waiting, or 54 s of the link, long after the limit had started. A trace of `overload-disk` showed the same jumps at six sources at once.

**Cause.** No limit was below 1,024/s divided by 8 for each second of delay, whatever the capacity. That floor was meant to undo a limit after a false delay.

| Option | Longest delay of a virtual link at six times its capacity of 50/s, in transactions of 30 messages, s |
|---|---|
| None | 6.7 |
| The floor is at most the capacity | 14.6. It held the delay at 1 s, which then counted as a baseline, and the floor was back |
| The floor applies only under a baseline (chosen) | 1.7 |

The floor also ended a low limit quickly. In its place, every limit below 1,024/s first probed as fast after a long overload as after a short one. That overshot five times on real processes, where the
link's burst hid the queue for 2 s, and left up to 694 messages waiting. So only a limit below a load that the queue has carried before probes that fast.
With that, transactions of 0.6 s of the capacity each get 80% of it, and those of 0.2 s get 98% at a delay of at most 1.1 s.

**Test.** `TestLimitOfASlowLinkStaysNearItsCapacityOnceTheQueueIsEmpty`.

**Cost.** In the model, refusals of 100 messages/s outlast a slow period of 20 to 40 s by up to 10 s instead of 5, like those of higher rates.
