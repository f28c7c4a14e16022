# The end of a burst of refusals was never counted

**Found by** a model tester (evidence and API), on ea271bc.

**Symptom.** Of 200 refused batches, the refusal log and the counters had 118.

**Cause.** The leader added what exceeded the rate of reports to the next refusal with that link and code, which need not come.

**Fix.** The leader flushes such counts after 1 s, within the same rates. A leader that stops in that second loses them, like a report in a block that it has not committed.

**Tests.** `TestEndOfABurstOfRefusalsIsCounted`.

**Cost.** One more block after a burst.
