# The Go SDK retried on a dead connection until its timeout

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** A proxy dropped the packets of one connection. A send to the healthy leader got an unknown fate after 20 s.

**Cause.** A failover cancelled only the stream. The next one used the pooled socket, which HTTP/2's pings close after 20 s.

**Fix.** A silent stream closes its socket if that has received nothing for half of the failover timeout.

**Test.** `TestWriteReplacesDeadConnections`.

**Cost.** The other requests on that socket fail over too.
