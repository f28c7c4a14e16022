# After one false claim, `health` called every challenged claim false

**Found by** a model tester (protocols and bounds), on real processes.

**Symptom.** A false claim had been repaired. Later the watchers challenged true claims, because their sender was down. `health` reported `false_claim`, and advised revoking the proposers, which delays the link by a window.

**Cause.** The finding needed a recent challenge and a count of lies above 0. That count is never reset.

**Fix.** The overview has the time of the last proof, which the protocol stored already, and the finding needs that to be within `--since`. A replica of an earlier release lacks the field, and gets the earlier rule.
The removal's entry in the refusal log differs from a challenge only in its text, which I did not want to parse.

**Test.** Two cases of `TestDiagnose`. The tester's script passes.
