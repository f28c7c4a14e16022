# Which promises the known limits of security break

By reading. None of the three was changed in the code.

| Limit | Promises | Verdict |
|---|---|---|
| One stolen replica certificate can send false Raft frames | P137 and P10 | No promise covers a replica that lies, and the README excludes it. The trust model's "lose their keys" overstated: it holds for signing keys. It got a row for the TLS key, which later became a [known issue](../bugs/security/stolen-replica-key-loses-blocks.md). A fix needs Byzantine consensus |
| Any writer can join a consumer group and commit its entries | P139, P140, P301 | None is broken. P140 gives writers that right, and one that joins is a worker of the group. A restriction needs an access list, which is a feature |
| A client believes a revoked replica for up to 60 s, and a thief of half of a ledger's certificates for longer | P143 | It holds within the documented 60 s. Half of a ledger is beyond the trust model's minority. A shorter bound needs a poll per request |
| A running ledger decides under its old registry until a revision reaches it | P144, P146, P252 | None is broken: a revocation applies from its installation on, and P252 makes the result depend on the installed revision. A ledger that stopped without news of the sequencer would break P344 |

A forged claim that delays a restart [broke P44 in part](../bugs/restore/challenged-claim-makes-a-restart-wait.md).
