# `messages --failed --batch` succeeded without some messages of an ordered channel

**Found by** a model tester (clients), with a second symptom of the same cause. 200 ordered messages failed, the source pruned the events of their sends, and the destination the first of its decisions.

| Symptom | Before | After |
|---|---|---|
| `--batch` printed 63 of 200 lines, and the resend executed order 138 first | Exit 0 | Exit 1, and the first missing ID |
| `--sender bob --channel invoices` also listed 200 failures of another client and channel | 201 rows | 1 row |

**Cause.** A failure whose send was pruned got a made-up header: unordered, and on whichever channel the filter named. The source's outcome log has the sender and the channel, but was asked only about senders, and only within the filter's channel.
If the event of the settlement was pruned too, the failure was not named at all.

**Fix.** One pass over the outcome log completes such failures, removes those that do not match, and adds those that both other logs have pruned. It adds only what settled before the retained events, so a message that fails during the command is not reported as lost.
No log still says whether these were ordered, so `--batch` assumes it. If the outcome log is pruned too, a channel whose first line failed with `channel_closed` still shows the gap. Otherwise only the warning is left.

**Cost.** `--batch` also exits 1 for a pruned failure that was unordered. It still prints every line that it has, and `--min-sequence` leaves old failures out.

**Tests.** `TestFailedListNamesOrderedMessagesThatBothLogsHavePruned`, `TestResendIsRefusedIfItsChannelLacksTheFirstFailure`.
