# An idle producer with `RefuseWhenOverloaded` refused every message

**Found by** a model tester (the SDKs), by reading.

**Symptom.** A rate-limited message failed with its stopped channel. Later calls of `Send` failed with `rate_limited`, even after `Flush`.

**Cause.** Only an answer ended the overload, and the producer had nothing left to transmit.

**Fix.** A producer without pending messages discards the overload at the next `Send`.

**Test.** `TestIdleProducerIsNotOverloaded`.

**Cost.** None known.
