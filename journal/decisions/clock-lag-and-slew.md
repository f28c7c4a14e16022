# A source that is behind, and a slew of most clocks

A model reviewer found both, and [describes their symptoms and causes](../reviews/caveat-verdicts.md#the-three-new-known-issues). The first attempts failed; [the last section](#what-was-built) has the fixes.
Unless a test is named, each figure is from one run of four replicas in virtual time. No attempt reached the simulator.

## Backward steps

After 20 backward steps of 200 ms and their correction, block time is 4 s behind. Two changes of `updateLeaderClock` were built.

| Attempt | Gain | Failure |
|---|---|---|
| Allow a forward step of up to `lostTime` | No lag after the correction, also with a restart of the leader after each step | The lag is 4 s until the correction. The ledger follows a step above 250 ms, which is wrong if the small ones were right, and expires messages in flight either way. `TestSavedTimeFromBeforeBackwardStepsAllowsNoForwardStep` fails in 8 of 8 seeds |
| A second token bucket, for the backward steps that the leader's own wall clock confirms | The lag is 199 ms before the correction and 0 after it. The known issue's message does not expire early | `TestSlewOfTheLeadersClockNeedsNoOperator` fails in 4 seeds, with block time 1.75 s **ahead**. Monotonic clocks that are 500 ppm fast leave it 484 ms ahead after 30 minutes, instead of 1 ms. At 1% on the leader, a block is final early |

The second attempt therefore shortens windows. With a restart of the leader after each step its lag is still 4 s, because no frame carries that bucket.

Not tried: charging only discontinuities between the leader's wall clock and its monotonic clock, with a bucket that the next leader inherits. It would not cover a suspension.

## Slew

`CLOCK_MONOTONIC_RAW` was modelled by giving each replica's `Elapsed` a rate of its own. The runtime was not changed, and no real clock was slewed.

| Clocks | Block time minus true time |
|---|---|
| All slewed by 1/12 for 24 s, as today | The test group's check fails: a block is applied 2 ms before the end of its finality delay |
| The same slew, all replicas on exact raw clocks | 250 ms, and the other 1.75 s are reported |
| The same, only the followers on raw clocks | As today |
| The same, only the leader on a raw clock | 2 s, unreported. Probably the followers' faster clocks count as a suspension of the leader |
| Right wall clocks, all raw clocks 500 ppm slow, 30 minutes | **−484 ms**, reported |
| The same, but 500 ppm fast, or only the leader's slow | At most 1 ms |

So the raw clock fixes the slew once the whole group uses it, and these mixed groups are no worse than today.
But NTP removes an oscillator's error from the monotonic clock, and not from the raw one. On hardware that is slow by more than the drift bound of 200 ppm, a ledger with right wall clocks
would keep falling behind, and set early deadlines without any fault. A slew that corrects wrong clocks would leave it behind too. The change was not made.

Not tried: the raw clock, scaled by a long-term estimate of its rate.

## What was built

The refusal of writes in this section and in the last one was later [replaced by a step](catching-up-with-witnesses.md).

The attempts above change how time advances in normal operation. These two do not, and need no rules version.

**A source that is behind refuses sends and calls.** It needs two signs: its leader refuses a forward step of over 1 s, and a witness's time is over 1 s ahead.
With the first alone, a wrong step of its own clocks would stop it. With the second alone, one wrong neighbour would.

- A leader that serves had stopped asking its witnesses, so it polls again while it refuses a step. Sends in the first round trip after the step still pass.
- The code is `overloaded`. `paused` would be final, which is wrong for the repeat of a transaction whose first copy took effect.
- The check is in the ledger, not in the gateway, so the messages of handlers are not refused. Refusing those would change what a block computes.
- While the clocks stay behind, the source cannot tell the run from one with a neighbour that is ahead: `TestKnownIssueSourceWhoseClocksStayBehindSetsEarlyDeadlines`.
- The tests of restores that undo an accepted step send from a ledger that is a minute behind. Their set-up now hides the witness's time from the leader.

**The monotonic clock gains at most 0.1% on the raw one** (`internal/monotonic`). A slew by 1/12 for 70 s gains 70 ms instead of 5.8 s. Rates of 500 ppm pass unchanged,
which the raw clock alone did not allow. Two simpler forms were rejected on paper:

| Form | Why not |
|---|---|
| One read of each clock per sample | A preemption between the two reads looks like a slew, and that time is discarded for good. The raw clock is now read on both sides |
| Subtract the excess only at each sample | The clock would gain 8 ms and stop for 8 ms in every 100 ms. The last interval's rate now applies until the next sample, so that happens once per slew |

No real clock was slewed.

## A reboot that no ledger measured

Clocks that are ahead after a reboot of every machine equal a longer outage, so this has no fix. The usual cause, a wrong hardware clock, ends when the time service starts.

| Default | Why not |
|---|---|
| Order the systemd units after `time-sync.target` | Done too, but `up` and containers do not use them, and the target waits only if the time service has a waiting unit enabled |
| A replica does not start until its kernel is synchronized | One rebooted machine would stay down although the others have the time |
| The leader waits for a synchronized majority after every unmeasured outage | A laptop or a test machine without a time service would need `skip-witness` after each reboot. So would a network that stops before its first `TIME` file |
| **The same, but a replica reports only if `TIME` is of another boot and says that the clock was synchronized then** | Chosen. It waits only where there is something to wait for |

A witness whose time is checked ends the wait, so one ledger that measured the outage, or one skip, releases all. The first version followed only a backward correction:
clocks that booted 30 s behind left a refused step, which with the rule above can refuse sends. The time now follows both ways while no block has it.

The kernel's state is `maxerror` below 16 s, as in `timedatectl`. On real processes the reboot was simulated by editing `TIME`; no real time service was started.

## A ledger that is behind closes no block

A model tester found four ways around the refusal of sends and calls.

| Case | Evidence | Change |
|---|---|---|
| The ledger that is ahead is not a neighbour | Real processes: after a step of all clocks and `accept-clock` on `rollup`, a message of `alpha` with a timeout of 90 s expired in 3.7 s | A ledger that is behind adds its lag to the time in its reports. The frame is unchanged |
| Handlers send | Virtual time | The leader admits nothing, and requests no block |
| A new leader admits a repeated send before its witness answers | Virtual time | It waits for the first answers, at most 1 s, if it refuses a step |
| A rebooted neighbour reports the time of its unchecked clocks | Virtual time: a ledger with the right time refused sends | Only a witness that serves counts. The lag is then kept until the step ends, or that witness's restart would hide it |

| Option for handlers | Why not |
|---|---|
| Add `Block.ClockLag` to their deadlines | No witness confirms that value, so a wrong step would make deadlines late |
| Fail their `Send` | It changes what a block computes, and turns a delay into a final `application_error` |
| Refuse only deliveries | Deferred handlers and requested blocks still run |
| Mark the blocks `PrecedesService` | The gateway records a restart for those |

The cost is that such a ledger also stops its transit and its registry changes. `accept-clock` and a correction of the clocks need no block.
A new leader still closes the block that proves the earlier terms: `TestKnownIssueNewLeaderThatIsBehindRunsDueHandlers`. A flag in the block could postpone its handlers, under a new rules version.
