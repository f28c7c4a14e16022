# Lists and key commands omitted a retired ledger in silence

**Found by** a model tester (retirement), on 54749450: `messages --all` lacked what it had sent, `ledger losses` lacked the lost executions of its messages, and its
validators' keys survived `host replace` and could not be listed or revoked.

**Cause.** `Registry.Records()` omits a retired ledger with its replicas and validators. That suits whatever needs a working ledger, and was also used for data and keys.
Every caller was read:

| Callers | Now |
|---|---|
| `ListMessages`, `messages`, `application list`, `archive`, and the explorer's lists, search and ledger page | Include it. If it does not answer, that is a warning (the gap `retired`), and no failure |
| `profile`, staged epochs and their activation, the keys of `host replace`, the check of a bundle's keys | Include its validators |
| The quorum groups of `restart --rolling NAME` and of a replacement's target, host addresses, the loopback check of fault hooks, completion | Include its replicas |
| The pending sources of a restore | Unchanged, because no relayer brings its stream ends. The overview adds a range from each stream's first undecided sequence, without an end, and `ledger losses` warns. It is computed by the query, so it covers earlier restores |
| `up`, `health`, metrics, `registry status`, drains, rules and application upgrades, restores | Omit it, as the manual says: it need not run |
| Routing, relayers, agents, `ctx.Ledgers()`, load and fault tools, revision sources, the sequencer | Omit it: it has no link, and may lag |
| Those that read only links, clients, applications or operators | Both methods give the same |

Making `Records()` complete, with a second method for the others, was considered. Most callers need the omission, so the same mistake would have had more places.

**Tests.** `TestListsIncludeARetiredLedgerOrWarn`, `TestPagesIncludeARetiredLedger`, `TestRolesAndKeysChangeOnARetiredLedger`,
`TestRetiredLedgerServesReadsAfterAHostReplacement` and `TestRestoreReportsAnOpenRangeForASourceThatWasRetiredWithoutItsStreamEnds`.

**Cost.** While a retired ledger is stopped, each list has a warning. If its addresses drop packets, each list also waits for the request timeout.
`ledger losses` lists the open ranges also for a source that was retired before the backup, because the state does not have the backup's revision.

Drains, `up` and `host replace` [followed later](host-replace-discards-retired-ledger.md).
