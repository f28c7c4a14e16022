# A source's outage left a gap in a producer's ordered channel

**Found by** a model tester. ea271bc has it too.

**Symptom.** With the source down for 25 s, lines 31 to 224 of `send --batch` failed with `unavailable`, and line 225 executed directly after line 30.

**Cause.** A stall fails what the producer holds with `unavailable`, which did not count as a transient refusal.

**Fix.** It does now, and so does `transaction_expired`: neither says anything about the message. Producers and batches stop the channel. No operation's result has these codes, so no block changes.

**Limits.** An unknown fate does not stop a Go producer's channel. The client resubmits that transaction, and the channel continues even if the ledger then excludes it.

**Test.** `TestOutageStopsAnOrderedChannel`.

**Cost.** After a stall, a program must send the failed payload again or call `Flush`.
