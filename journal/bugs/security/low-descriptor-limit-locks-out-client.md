# At 1,024 open files, 80 followers locked their client out

**Found by** a model tester (review of fixes). A regression of 9e37b16.

**Symptom.** `send` reported that the ledger does not answer, with `unexpected EOF`.

**Cause.** [The bounds on connections](api-connections-exhaust-descriptors.md) reserved three quarters of a low limit, which left a client 68. A further connection was closed without an answer.

**Fix.** Half of such a limit is reserved, and at least 512 descriptors: the database keeps up to 256 files open. A client then has 136 connections.
A surplus connection gets `overloaded` with the limit and the remedies. It counts as a handshake until it is closed, so the total stays bounded.

**Test.** `TestSurplusConnectionGetsAnErrorThatNamesTheLimit`.

**Cost.** At 1,024 open files, storage and peers have 512 descriptors instead of 768. A client still has fewer connections than on ea271bc, which let them exhaust the descriptors.
