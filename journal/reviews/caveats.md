# Caveats that excused a loss or a leak

A reading of the manual found passages that warned of a fault instead of preventing it. No option below was timed.

## Fixed

| Caveat | Choice | Rejected |
|---|---|---|
| The explorer showed payloads to any host, or to any user without `/proc/net/tcp` | It refuses to start | A login: its password and the payloads would cross the network without TLS, which a proxy already has |
| Archivers shared a cursor | The cursor has one owner, and `--take-over` replaces it without a moment of pruning | A cursor per archive: one forgotten trial run would stop the ledger at 64 times its quota. A check in the archiver: the faster one sees nothing wrong |
| A failed batch that was sent twice ran twice | A key per line, from the failed message's digest. The line names its sender, because keys are per client | A key per file: a second list overlaps the first. The price is one finality delay per ordered line |
| Signatures that agents gave a thief outlived the revocation | The same revision revokes every signer of the ledger's outbound links | Binding the validators' epoch into the evidence, which changes both verifiers. The price is retries on other links of those signers |
| A revocation ended a true rollback stop | The command refuses a stopped or unreachable ledger without `--no-rollback` | Keeping the stop: a thief could force a restore, with its unknown outcomes. The ledger cannot tell a forged checkpoint from a lost one |
| Restoring the sequencer needed its start or `--sequencer` | The first other ledger orders that revision, if all others answer | A quorum of ledgers for every revision, which is a second consensus protocol |
| Queued forgeries kept a link rate-limited | A packet with a revoked hop is refused before its other hops are verified | Not charging for such packets: a forger would add a revoked hop and use the CPU freely. Purging outboxes: their batches are certified |
| The TLS authority was permanent | `certificate rotate-authority` rewrites the manifest's field during a stop | A revision: processes fetch revisions over the connections that the thief can impersonate |

The guess that the manifest's authority is hashed, and so needs a file that overrides it, was wrong: nothing covers that field. Both SDKs therefore needed no change.

## Kept

- **History before the first archiver run.** A ledger cannot know that an archiver will come. Keeping everything would fill the disk, or stop every network that
  has none. The outcomes stay provable, the archiver reports the gap, and a run before the traffic prevents it.
- **A pinned path is not sent again.** Only the source's route group has it, until the message settles. The history has the path taken, but pinning that would
  send routed messages back over the path that failed. The policy, which the destination enforces, is kept. Recording the pin takes a change of the event format.
- **A resend key lasts 24 hours**, as every key does. A permanent one would be unbounded state.
- **A suspended replica** gives a revoked client only outcomes and arrivals that precede the revocation in its log. The client could read those before, and
  a response that the network delayed has the same effect. Preventing it takes a Raft round for each outcome ([reads.md](../decisions/reads.md)).
- **The report of a process that missed a revocation.** The process cannot know of the revision. Requiring a recent confirmation of its registry would silence
  exactly the partitioned processes that `health` must diagnose. The report has clocks, peers' names and refusals, and no message.
- **A fork at the sequencer's restore** needs a second copy of the operator's directory whose revision reached no ledger but a restored one. No running ledger knows of
  that revision, so no check can find it. It follows the loss of a majority, outside the fault model, and the next registry command reports it.
