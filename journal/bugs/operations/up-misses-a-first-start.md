# `up` on empty disks waited two minutes, and did not name the first start

**Found by** repeating the CI stages side by side on eight busy cores. In one of seven runs, `TestBundleThatIsInstalledAgainStartsNoLedger` got "b-r3 is not ready … is recovering" from `up`.

**Cause.** `up` asked each replica of a bundle once whether it waits for a first start. A status that took over 2 s, or came before the replica or a peer had opened its log, counted as "no".
`up` then waited for a health that only `ledger first-start` can bring. The failed run's log does not say which of the two happened.

**Fix.** The check is repeated while `up` waits, until a replica has a term. It stops there so that a later silence of the peers with data cannot look like an empty ledger.

**Test.** `TestUpNamesTheFirstStartOfAReplicaThatAnswersLate` pauses one replica during the first request. Without the fix it failed with the same error.

**Cost.** Further status requests, only in a bundle and until the first term is seen.
