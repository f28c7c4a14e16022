# Unauthenticated connections took a replica's memory and processor

**Found by** a model tester (evidence and API), on ea271bc. `operations-review.md` admitted the processor time.

**Symptom.** 4,000 incomplete TLS handshakes on the API port took an idle replica from 40 MiB to 1.4 GiB.

**Cause.** The API counted a connection only after its handshake, and TLS buffers a certificate message of up to 256 KiB. Neither port limited the rate of handshakes, and the peer chose their cost.

**Fix.** Both ports use `transport.HandshakeLimiter`. It bounds the pending connections by closing the oldest of the host that has the most, reads at most 32 KiB from each, and starts 500 handshakes
per second, host by host in turn. A server ignores intermediate certificates, which the authority never issues, and offers neither P-384 nor P-521. The same script now peaks at 80 MiB.

**Tests.** `TestHandshakeSizeIsLimitedUntilRelease`, `TestHandshakeRateServesHostsInTurn`, `TestServerIgnoresIntermediateCertificates`, `TestHandshakeRefusals`.

**Cost.** A client that shares its address with a flood of handshakes waits behind it, or has its connection closed.
