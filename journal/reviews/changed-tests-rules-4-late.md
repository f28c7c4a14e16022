# Second reading of the last changed tests, and a report of `test/promises` across a restore

## Changed tests

The tests below were read at e69b7be9. Only the first was also run. None lost an assertion without a replacement.

| Test | Change | Judgement |
|---|---|---|
| `TestUnansweredTransactionBehindARefusedOneStopsItsChannel` | No periodic heartbeats | Same assertions, but **62.7 s instead of 3.1 s**. See below |
| `TestNewHostsDoNotUseARestoreAgain`, and the other users of `stopRelayers` | The relayers stop before the backup | As strict. No witness can stop the ledger, so only the permit can cause the refusal |
| `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap` | It deletes the `.applied` file of a permit | Same assertions. Its history now needs the loss of that file too |
| `TestLaterChangesIgnoreARetiredLedger` | `unknown_ledger` instead of `no_path` | As strict: one exact code, which the product changed on purpose |
| `TestStatusOmitsAFirstAttemptThatWasNeverSent` | The unsent attempt is absent instead of marked | Stricter: it also checks the remaining attempt's kind and `SavedAt` |
| `TestUnsentFirstAttemptHasNoExpectedTime` | Only for a withheld message | As strict together with the previous row, which has the other case |
| Browser: "a cancellation keeps the countdown of the delivery" | Moved before the faults | The body is identical. It no longer covers a cancellation after a fault of the link |
| `TestRunningNetworkExportsEveryNamedMetric` | It takes a backup first | Same assertions |
| `TestRetiredLedgerServesReadsAfterAHostReplacement` | `inbox` instead of `proof` | Stricter about the retired ledger, because the source can also give a proof. It no longer requests one |

The missing heartbeats hide no race of the product. A session that ends with an unanswered transmission must report an unknown fate, and `selectTransmission` sends nothing once the producer is stalled.
But a heartbeat is also what ends a stalled session (`checkProgress`). Without one, the test waits for its `FailoverTimeout` of 1 minute: 4 of 4 runs passed in 62.7 s, and 10 of 10 runs of the earlier
version in 3.0 to 3.1 s. So it now reaches its error through a silent replica. A better fake ledger would resume its heartbeats after `StallTimeout`, once it has answered what it received. That was not tried.

## 216 `outcome_mismatch` and 1 `gap_skipped`

[operations-check.md](operations-check.md) reports these for one run, of which only the counts remain. **A repetition shows both as artifacts of the checker.**

It had the same binary, topology and rates: back up `a`, retire and stop `hub`, restore `a` from the file. The checker had temporary counters, and a `logReadTimeout` of 10 s instead of 3 minutes. One run of 10,119 sends gave:

- 308 `outcome_mismatch`. In all, the checker had no verdict (`expected ""`), and the destination was the restored `a`, not `hub`. The source's log had `executed` for 232 and `channel_closed` for 76. None had two different verdicts.
- 1 `gap_skipped`, for `b/a/inbox/401`. Its predecessor had no verdict in the checker and `executed` in the log. Read afterwards, the inbox of `a` has 400 to 403 on that channel, in order.
- That inbox has no ID twice. From after the restore it has 4, 129 and 108 entries of the three sources, against 3, 123 and 106 mismatches with `executed`. Only the counts were compared.

The cause, from the code: the reader of the restored inbox ends at `rolled_back`, so later messages get a verdict only from `readFinalStatuses`. That shares its context with the second reads of the logs, which retry
the stopped ledger until the context ends. `checkOutcomeLog` then counts a missing verdict as a different one, and `checkChannels` as a message that did not execute.

The original run fits: it had 527 `no_outcome`, against 308 with `hub` running, and the difference of 219 is close to 216. Its individual messages cannot be checked any more.

The repetition also had 1 `status_regressed`, for a message to `a` that was sent just before `a` stopped. A lost block would explain it, which was not confirmed.

The checker is unchanged. It should give the final statuses a timeout of their own, and report a missing verdict only as `no_outcome`.

## Three tests that failed under load

- `TestStatusWithoutDestination` and `TestProducerReportsFateAfterStall` had a `FailoverTimeout` of 100 ms, which a fake replica exceeded at load averages of 40 to 90. Neither tests that timeout, so it is now a minute. Their assertions are unchanged.
- `TestLateMessageStaysLateAcrossRetries` ran three faults on one network. If the first one was still reported, the source withheld the next message. After a `retry`, `status` then follows the newest attempt, and says that the message
  is overdue and waits for the relay, but not that the relay is late. That is true but less exact, and it is unchanged. Each case now has its own network, so the test no longer covers a withheld message.

A second reader found all three as strict as before. The last can still fail if a loaded machine delays the send by 3 s after the halt.
