# Idle connections made a replica exit

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** Under a limit of 4,096 open files, 4,500 silent connections to the API port left no descriptor for the next log segment.

**Cause.** That of [api-handshakes-unbounded](api-handshakes-unbounded.md). Besides, the bounds on authenticated connections ignored the limit of open files, and health probes on the transport port had none.

**Fix.** Every kind of inbound connection that is not a peer's has a bound. Below 4,864 open files all shrink in proportion, so that 1,024 descriptors, or at least half of a small limit, remain. Revoked certificates have one share together.

With 1,024 open files and 1 GiB of data segment, a leader got 4,000 incomplete handshakes and 450 requests for long errors at once. It peaked at 235 MiB, and another client's 18 messages each executed within 0.6 s.

**Tests.** `TestIdleConnectionsLeaveDescriptorsToTheReplica`, `TestConnectionLimitsLeaveDescriptorsToStorage`.

**Cost.** A replica with a low limit accepts fewer clients: 273 connections at 1,024 open files.
