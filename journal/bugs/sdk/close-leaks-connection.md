# `Close` left a connection open

**Found by** a model tester (clients and applications), on ea271bc.

**Symptom.** Short-lived clients used up the 1,024 connections of their identity, and sends to a healthy ledger failed.

**Cause.** `Close` closed idle connections, and the shared producer's stream had not ended yet.

**Fix.** It closes the sockets, and no socket outlives the client.

**Test.** `TestCloseClosesEveryConnection`.
