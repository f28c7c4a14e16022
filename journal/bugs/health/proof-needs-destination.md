# A settled message had no proof while its destination was down

**Found by** a model tester (record against promises), on ea271bc.

**Symptom.** `proof` failed with `unavailable`, although the source could prove the verdict.

**Cause.** The SDKs asked the source only after the answer `pruned`.

**Fix.** They also ask it if the destination does not answer and the source has settled the message.

**Tests.** `TestSourceAnswersForASettledMessageWithoutTheDestination`, and in TypeScript "a settled message has a proof while its destination is down".
