# Four leads in the storage layer

**Found by** model testers and a review, by reading.

| Lead | Result | Test |
|---|---|---|
| A replica does not start if its `MANIFEST` is missing before the first state commit | True only if its log has reports and no signed transaction; two other cases started on real processes. That refusal is for logs of rules version 1. A later one is now set aside, and the replica recovers | `TestUnnamedDiskIsCheckedByItsContents` |
| A delta whose entry is compacted counts as corruption, so a wrong pin would make all replicas set their data aside | No wrong pin is known. It is now an error that stops the process | `TestPartOfACompactedEntryIsNoCorruption` |
| Every Pebble error without an errno counts as corruption | Unchanged. It applies only to opening an existing database. A held lock and a halted write have an errno, the manifest's version refuses a newer format first, and the data is set aside, not deleted | |
| Direct and buffered I/O are mixed on one file | The one buffered write, at a start, now [needs a failed direct read](torn-page-loses-synced-records.md). Buffered reads were tested already | `TestReadsDuringDirectWritesSeeNoStalePages` |
