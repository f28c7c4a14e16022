# A status says only what the ledgers know

## Problem

A tester in Chromium found eight false statements. Five were in `status` and `messages` too, because all three print the Go SDK's
`Status`. Each was reproduced on real processes before its fix (`test/status`, `internal/explorer/web/test/browser.mjs`).

| Statement | Cause | Fix |
|---|---|---|
| "No delivery has led to an outcome", while the destination was down | The page ignored `outcome_unknown` | The page says that it is unknown |
| The countdown restarted after `cancel` or `retry` | The SDK traced only the latest attempt | It traces the first too, and follows the one that is ahead |
| "Accepted by gamma" and "will retry" for a refused attempt | An arrival describes a batch, not a message | `FindArrival` returns the refusals of the accepting block |
| "Cancelling" on a closed channel | The source cancels the successors of a failure by itself | The source names the message that closed the channel |
| Attempt 1, then 47 | The number is the stream's | No interface shows it as a count |
| "Send it again" on a closed channel | The advice depended only on the verdict | It depends on the header too |
| No payload until a reload | The source's proof was taken as final | The page asks again every 5 s |
| `revision_missing` during a change | One sample of an installation that takes time | The observer waits up to 4 s for the revision |

None of the fixes changes what a block computes.

## Counting attempts

- **A number per message in the packet.** The route groups compare an acknowledgement's number with that of a probe, so this replaces the retry logic.
- **A counter per message in the store.** It costs a write for each resent message, in the blocks that recover from a fault.
- **A bit-sliced counter of bitmaps in the stream's state.** It is small for ranges, but needs new rules, and has no value for older messages.
  The source also forgets it at the settlement, so the deciding attempt would still need another label.
- **No count (chosen).** Attempts are "first", "latest" and "deciding", and `messages` shows the time of the latest. JSON keeps `number`, which
  identifies the attempt in proofs and refusals.

The first three were not built or measured.

## Attempts between the first and the latest

The source keeps up to three attempts: the first, its group's last and the last requested one. It does not keep their kinds, and derives the
latest's from the present state. Reporting the third would sometimes call a cancel attempt a delivery, and two retries would still hide one.
So the status follows the first or the latest. If it follows the latest into a challenge window, it says that an earlier attempt may arrive
sooner. `expected_by` remains an upper bound.

A first attempt on another path is traced only until its expected time. Otherwise each status after a failover would wait 3 s for the dead hub.

## Finding a refusal

Asking each receiver for refusals would add a round trip per hop to every status. `ListArrivals` instead reports the height of the
ledger's newest refusal, and the SDK sends `FindArrival` only for a batch that was accepted at or before it.

The log does not tell a refused packet from a refused delivery, which is logged under the ID of its first packet. A racing relayer's
`duplicate_batch` can thus name the message in the block that accepts it. A refused delivery blames the link's own hop, so the SDKs ignore
such entries, except for `policy_violation`. A refusal that the log lacks leaves "dropped or refused", and a hop without a receipt is "received", not "accepted".

## A revision in progress

A revision has no time, so one sample cannot show how long it has been missing. Requiring two consecutive findings would fix only the
explorer, and not `health --strict`. The wait costs 4 s only while a revision is really missing. A ledger that needs longer to install one is still reported.
