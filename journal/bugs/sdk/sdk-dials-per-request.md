# A burst of reads opened one connection for each

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** Of 4,000 concurrent statuses on a healthy network, up to 2,289 failed, with up to 14,678 sockets.

**Cause.** Once a connection has its 1,000 streams, net/http dials for every waiting request. The handshakes slowed the replica, so the reads were hedged and dialled again.

**Fix.** At most 8 connections per replica, which hold more streams than a client's share.

**Test.** `TestConcurrentReadsShareFewConnections`.
