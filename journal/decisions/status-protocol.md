# A status that any host can ask any process for

**Problem.** Agents have no API. Their reports go only to clients, and a host's bundle has none. A connection with a process's certificate replaces that process's own connection.

**Decision.** The transport port accepts the ALPN protocol `hopgate-status/1`: one JSON request and one answer, never installed as a peer. A process of ea271bc negotiates no protocol, and the caller leaves before
its hello, so nothing is displaced there either. A client key in every bundle was rejected, because it would let a stolen host read messages.

It serves [rolling restarts](../bugs/operations/concurrent-rolling-restarts.md), [missing keys](../bugs/health/missing-key-is-invisible.md), [outdated agents](../bugs/registry/agent-misses-every-move.md) and [the check for forks](../bugs/registry/two-sequencers-fork-the-registry.md).

**Test.** `TestStatusRefusesRevokedCertificatesAndInvalidRevisions`.
