# `TestRerouteAroundFaultyHub` passed only if its slow link was first reported as stalled

**Found by** repeating the CI stages side by side on eight busy cores. "passes one packet per second" failed in one of the first five runs: its message had not settled after 60 s.

**Cause.** The hub's first report decides what the source does, and the sizes of the first batches decide that report.

| First report | When | The source | The message settled after |
|---|---|---|---|
| `stalled` | A batch of three or more packets uses up the limit for 2.5 s | Resends at once | About 5 s |
| `slow` | The batches are smaller, or an end is late with its blocks | [Waits](../../../docs/reference/failover.md#resends) until the message is 2 minutes late | Its position in the backlog, at the link's rate |

The failed run's hub had reported `slow` and never `stalled`. With a limit of 2 or 3 packets per second, 4 of 4 runs took that branch, and 20 s or more.
With a limit of 1, 31 of 31 runs took 4 to 7 s. So the test's timeout was half of the wait that the manual specifies.

**Fix.** That case first waits for its backlog, for at most those 2 minutes. The timeouts of 60 s and the assertions follow unchanged. In the usual branch the backlog settles within seconds.
The case no longer fails if a resend after `stalled` takes between one and three minutes. The three other cases still do,
and so does [a test in virtual time](../../reviews/changed-tests-last-finds.md).
With a limit of 3 for the first 4 s, which favours the second branch, the old test failed in one of two runs with the same message, and the new one passed twice, once after 76 s.

**Not changed.** Messages behind a link that passes one packet per second can wait 2 minutes beside an idle path. A shorter wait would change the rules of resends.
