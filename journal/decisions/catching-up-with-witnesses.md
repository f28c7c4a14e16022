# A ledger that is behind catches up

## Problem

A ledger whose clocks and a witness were both over 1 s ahead of its block time [refused every transaction](clock-lag-and-slew.md#a-ledger-that-is-behind-closes-no-block) until `accept-clock`.
That had two defects. The blocks that a leader must close, to start its term or to store a clock's jump, still ran the due handlers, whose messages got early deadlines.
And two plain cases stopped a ledger with right clocks: the correction of clocks that had drifted behind, and a restore from before an accepted step.

## Options

| Option | Result |
|---|---|
| A block flag that postpones handlers | Not built. It needs rules version 4, so older networks keep the wrong answer, and both outages stay |
| Add the confirmed lag to deadlines, and keep the time | Not built. Every block would carry the lag, and the ledger would still execute inbound messages after their deadlines |
| Follow the latest witness, whatever the clocks say | Not built. Neighbours need no trust, and one of them could then expire every message |
| Follow only if every witness is ahead | Not built. A step that the operator accepts on one ledger would never spread, so the refusal would stay |
| Follow only if the clocks and the witness agree to 1 s | Not built. Of two ledgers that are behind by 30 s and 60 s, with right clocks, neither would move |
| **Step to the earlier of the clocks and a witness's checked time** | Chosen. It uses the step of `accept-clock`, so no window is shortened, and the log's format is unchanged |

No ledger is then knowingly behind. That removes the refusal, the lag in reports, a health finding, a metric and an alert.
A new leader with a refused step still waits up to 1 s for its witnesses, now before its first block and not only before its first admission.

## Why it is sound

The step ends at most 250 ms ([at first 1 s](../bugs/clocks/catch-up-passes-witness.md)) after a time that another ledger has already, and never after the ledger's own clocks. The next ledger follows only a lead of over 1 s.
So a wrong step of all clocks moves nothing unless some ledger gets ahead in another way:

| Way | Guard |
|---|---|
| `accept-clock`, or `skip-witness` after a reboot | The operator has declared those clocks right |
| A reboot | The ledger waits while it is ahead of a witness, and its unchecked time is not followed |
| `ledger add` | There was none, which is why this rule was rejected before. A ledger without a block now checks its time as after a reboot, if the registry has a revision. Without a link it asks the sequencer |
| Clocks that differ at genesis | None. A neighbour follows only if its own clocks then make the same error |

The cost: `accept-clock` with wrong clocks now moves every ledger that has the same wrong clocks. Before, those stopped, and served again on their own time after the correction.

## The limit that stays

A source whose clocks stay behind sets early deadlines (`TestKnownIssueSourceWhoseClocksStayBehindSetsEarlyDeadlines`). No rule of the source can fix that.
Take a source that is cut off when it saves a message with a timeout of 10 s. In one run every clock is right. In the other, its clocks have been 12 s slow since its last contact.
It sees the same in both, so it signs the same deadline, which must not be late in the first run and is therefore early in the second.
With a neighbour in reach it sees the difference, but the run then equals one in which that neighbour is ahead or lies, and following it is the third option above.

Refusing small backward steps would remove one way to fall behind, and not the others (a slow start, a suspension). [Both attempts failed](clock-lag-and-slew.md#backward-steps).

## Changed tests

The tests that required the refusal now require the time after the step. The restore tests that need a ledger which stays behind hide the witness's time from the start; their assertions are unchanged.

The simulator's `block_time` took the step for a gain, in seeds where a ledger had rebooted behind. It now permits a step of at least 1 s that ends at true time.
