# Requests that net/http answers itself were outside every limit

**Found by** a model tester (the core).

**Symptom.** A monitor, or a revoked client, sent HTTP/2 requests with a forbidden header and read no response. The replica reached 1.4 GiB in 20 s,
and exited at its memory cap. `OPTIONS *` did the same.

**Cause.** All limits were in the handler, and net/http substitutes its own for such requests.

**Fix.** The API does the TLS itself and counts each HEADERS frame against the client until its request reaches the handler, or the connection closes.
At the limit a connection waits, so that a burst of valid requests on a busy replica loses nothing. `OPTIONS *` goes to the handler. The tester's
script now peaks at 105 MiB, and at 184 MiB with `OPTIONS *`.

**Rejected.** Timeouts bound no burst. `ServeConn` of golang.org/x/net takes any connection, but is deprecated. Counting only rising stream IDs can be
evaded with a malformed frame.

**Test.** `TestStreamsThatBypassTheHandlerCountAgainstTheirClient`.

**Cost.** One reservation per request. A failed handshake no longer has a line in the debug log.
