# A large call cost a replica 250 ms

**Found by** a model tester, on ea271bc.

**Symptom.** A governance call of 1 MiB took far longer than the leader estimates from its size.

**Cause.** Decoding costs per JSON value, and an input can have one for every three bytes.

**Fix.** Governance 3 and lending 2 refuse an input above 256 KiB or 512 tokens before they decode it. Earlier versions must replay unchanged.

**Tests.** `TestInputWithManyValuesIsRefusedBeforeItIsDecoded`.

**Cost.** None: the largest valid input has about 210 tokens.
