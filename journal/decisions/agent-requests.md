# What an agent may rely on

## Stale answers

A leader answered agents from its applied state. A deposed one does so for 1.4 s, and a new one before it knows what is committed.
A watcher that hears "no such height" challenges a genuine claim. On 2c549c8, `TestRandomFaultsWithAgentQueries` finds a stale answer in 4 of 40 seeds.

| Option | Result |
|---|---|
| ReadIndex for every query | Not built. It adds a round of heartbeats to each poll of each agent |
| `ReadByClock` | Not built. An idle ledger has no pending block, so its polls would all take the round |
| Raft's leader lease | Not built. Fast elections and handovers ignore that lease on purpose |
| A lease of one finality delay from a majority's last acknowledgement | Chosen |

A successor's first block is final one finality delay after its election at the earliest, so this lease delays no election. The time of an
acknowledgement is the echo that frames already carry. The leader must also have applied every block of its log that is due,
committed or not, because a successor may have committed it. With a finality delay of 400 ms, over 700 queries take no round, idle or loaded
(`TestAgentQueriesNeedNoRaftRound`). With a delay below the 200 ms between heartbeats, some queries of an idle ledger take one.
An overloaded leader now answers as late as it applies. That cost was not measured.

## Agents that are cut from the leader

| Option | Result |
|---|---|
| Move the leadership | Not built. No replica may be reachable for all agents, and an untrusted relayer could force elections |
| Followers answer and publish | Not built. Only the leader has the admitted batches and the certificates |
| A follower passes frames on, without state | Chosen |

The client asks through a follower only after a search of 1 s, so that a slow handshake does not select a proxy. It probes the direct route at
each renewal, with a request that leaves the subscription alone: otherwise a one-way cut would move the subscription to the dead direction.

## Caches

Attestors kept signing a checkpoint from their cache after the validator keys that certified it were revoked. Clearing caches at each revision
misses grace periods, which end without one, and requests in flight. Each entry now keeps its key epoch, and each use checks it.

| Cache | Finding |
|---|---|
| Verified checkpoints of attestors, proposers and watchers | Had no epoch. A forged distant time also evicted every genuine entry |
| A proposer's verified candidates | Had no epoch |
| Certificates and collected signatures | Were cleared only at a revision or a refusal |
| A watcher's position in the claim log | Stayed past claims that a revoked certificate had vouched for. It now starts again |
| A signer's assignment | Was read before an asynchronous verification |
| A signer's registry | Never expired, so a signer that was down or cut off during a revocation went on signing. It now needs a ledger's answer from the last 10 s |
| Signature validity; a peer's verified key; private keys | Keyed by the public key, so they hold no permission |
| TLS connections of processes and of the Go client; API streams | Checked again per frame, revision or read |
| The Go client's verdicts; the explorer's pages | Hold no permission: final outcomes, and reads that are repeated |

All 12 cases of `TestSignersRefuseCheckpointOfEndedValidatorEpoch` fail on 2c549c8.
