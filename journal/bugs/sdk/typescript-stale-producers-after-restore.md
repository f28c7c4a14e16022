# After a restore, each idle TypeScript producer failed one new write

**Found by** a model tester, on ea271bc.

**Symptom.** New sends failed with `rolled_back`, and so could their repeats.

**Cause.** The client keeps one producer for each concurrent write, and a refusal discarded only the one that it hit.

**Fix.** That refusal discards all idle producers, and the client signs the write again with a new one. It does not if a transmission may have had an effect.

**Test.** In TypeScript, "new sends after a restore are saved once each, although their producers precede it".
