# Design review

A model that wrote none of the code read the tree, and reread each warning for a loss or a leak under default settings.

## Revoking a process's certificate

After `replica replace`, the old `tls.pem` still authenticated as that member: two processes could vote under one name, and any
stolen process certificate could read payloads through the API for two years.

| Option | Verdict |
|---|---|
| The process record holds its certificate's fingerprint | Every renewal needs a revision, and on several hosts an overlap of two fingerprints |
| A revocation list signed by the authority | A second thing to distribute, beside revisions that already reach every process |
| A new name for the replacement | A key set's members never change |
| A generation in the record and in the certificate | Chosen. Renewal keeps the generation, and a process whose registry lags still accepts the new certificate |

A check at the handshake alone leaves open connections, so the transport repeats it, one map lookup, before each read and write of
a peer. Its cost was not measured. A process that lacks the revision still accepts the old certificate. `operator-tool` has no
record and cannot be revoked; it is stored beside the authority's key.

## The explorer's port

Any local user could read payloads from the loopback port. A token in the URL would also work on macOS, but breaks typed and shared
links. The explorer looks up the owner of each connection's socket in `/proc/net/tcp` instead.

## Other findings

- The archive cursor could not be removed, so a ledger whose archiver was retired grew to 64 times its quota. `archive detach` removes it.
- The atomic write did not sync the directories that it created, so a power loss could take a new process's key directory with it.
- The import rules were deny lists that predated half of the packages. Rows 1 to 5 are now allow lists. One planted import for each of
  six rules, and one `time.Now`, were all reported.
- `deadcode -test ./...` found nothing. Without `-test` it lists only code that tests use.

## Left as they are

- A ledger prunes unarchived history at 64 times its quota. The alternative is a full disk, and those messages keep their status proofs.
- Two copies of the operator's directory can sign two revisions with one number, if each reaches a different part of the network.

Both were fixed later; see [open-weaknesses.md](open-weaknesses.md).

## Second review: the changes after `baseline`

Another model, which wrote none of the code, read the commits from 28472e8 to 236f048.

### Tests that pinned the former defaults

The block interval went from 40 to 50 ms and the commit interval from 10 to 20 s. Four tests failed, and their fixtures then pinned the former
values. Each of the four stayed as strict at those values. But two pins were in shared fixtures, so the fault tests of `internal/ledger` and
`internal/agents` no longer ran at the default interval. Both fixtures use the default again.

| Test | At the new default | Now |
|---|---|---|
| `TestTimeFollowsCorrectionOfAllClocks` | **A fault.** A forward step made 2 s of blocks final at once. The leader counted their lag as a lack of CPU, and stretched the interval by over 65 ms | No pin, same seeds and limits. Blocks that a step made final do not count. `TestForwardClockStepDoesNotStretchTheInterval` saw about 50 ms before the fix |
| `TestFramesAndSignaturesPerBlock` | **A cost.** 750 Raft frames per 100 blocks against a limit of 420; see below | The 40 ms case is unchanged, and a second case bounds the default at today's cost |
| `TestFalseClaimRemovesItsProposerAndTheStandbyClaimsAgain` | No fault. 50 messages share fewer blocks, which gives 83 claims | The 40 ms case remains, and a run at the default counts claims per batch |
| `TestIdleLedgerOnlySendsHeartbeats` | No fault. The commit comes after 10 to 30 s, and the test waited 20 s | The 10 s case is unchanged, and a run at the default waits 31 s |

With a finality delay of 400 ms, 50 ms blocks do not fit the replication interval of 115 ms: the next append often comes too late to carry the
commit index, which then needs its own heartbeat. In virtual time, with 7 replicas:

| Variant | Raft frames/s | Appends/s (calculated) |
|---|---|---|
| 40 ms | At most 105 | 8.3 |
| 50 ms, kept | 150 | 7.5 |
| 50 ms, replicating with the block nearest to the interval's end | 119 | 10 |

The last was not adopted, because an append costs every replica an fsync, which is worth more than ten round trips. Its CPU time was not measured.

The agents' pin also widened `speculationMargin`, to which a configured interval is added and the default is not. Its 150 ms covered 40 ms plus the
largest stretch. At 50 ms a leader could see a short window end 10 ms before `Apply` did, which costs a refusal and a retry. Found by reading; it is 160 ms now.

The other changes to existing tests follow changed signatures or add assertions. `TestDueTransactionClosesItsBlockEarly` has the new interval's
values with the same tolerance.

### Caveats

| Caveat | Verdict |
|---|---|
| A replica served outcomes and proofs to a revoked client until it applied the revocation | **A leak under default settings**, with no bound on a follower that lags. Fixed |
| `Options.ClockReads` can give a stale read | Off by default, and no command sets it |
| A destination whose clock is far behind refuses with `window_open` | It needs most of a ledger's clocks to be wrong, and ends in one execution or a verifiable expiry, as NO-LOSS and NO-PARTIAL allow |

A Raft round for every outcome would undo the gain in [reads.md](../decisions/reads.md). The replica instead checks the client again after `ReadByClock`, which
takes the round only on a replica that is idle, lagging or cut off. In virtual time, with a transaction every 10 ms, none of 7,000 samples needed it
at finality delays of 0.4, 0.8, 2 and 12 s. With one every 200 ms, 90 did at 0.4 s. The latency on a real network was not measured again. What remains
needs a stopped monotonic clock, lasts at most one finality delay, and shows only what the client could read before its revocation.

### Structure

- The three queue searches were in three files about other things. They are in `internal/gateway/search.go`.
- The limit of the block interval was written in `registry` and in `internal/topology`. It is `registry.MaxBlockInterval`.
- The API's `snapshot` was not a state snapshot. It is `readResult`.
- A search for repeated lines found only imports, declarations, one error return and generated code. A count of references found no unused function.
