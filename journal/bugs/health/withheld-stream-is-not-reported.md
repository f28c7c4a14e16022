# `health` did not name a stream whose messages were all withheld

**Found by** repeating the CI stages side by side on eight busy cores. In one of seven runs, `TestKill` saw no finding of the kind `stream` for 60 s, with all of B killed and one message sent.
`health` did report the ledger, and the link with "9 batches waiting".

**Cause.** A source withholds a new message behind a lasting stop. That message has no attempt in transit and so no timeout, and only a timeout sets the stream's `overdue_since`, which was all that `health` read.
The test usually sends before the stop is reported. In the failed run the report came 2.2 s after the kill; the log does not have the time of the send. Sending after the report gave the same output.

| Option | Verdict |
|---|---|
| The source derives `overdue_since` from its withheld messages | It would also correct the metric and the explorer. Not tried: it changes the gateway |
| `health` names each stream with unsettled messages to an unavailable ledger | It misses a dead hub and dead relayers |
| `health` names a stream if its source knows of a stop on each allowed path, and its oldest message is 3 s beyond the round trip | Chosen |

**Tests.** `TestStreamWhoseMessagesAreAllWithheld` timed out without the fix. `TestDiagnose` has the rule's three cases. `TestKill` is unchanged.

**Cost.** One path search per stream that is not overdue, while its source knows of a stop.

**Open.** `overdue_since` is still unset, so `backlog_overdue_seconds` and the explorer's streams miss such a stream (`TestKnownIssueWithheldMessagesAreNeverOverdue`). `health` sees only the application's policy,
so it misses withheld messages whose own policy or path excludes the paths that work.
