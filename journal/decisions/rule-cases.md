# A case for each rule

Two bugs planted in the chain checker passed every test: H7 checked on the first hop only, and C5 allowing `cancel` on a settlement
link. Most invalid vectors were genuine proofs with one field altered, so a signature refused them before the rule could.

Tagging vectors with a rule and comparing the error's code would not have found that: many rules share a code. The test instead removes
the rule's check from each verifier and requires that the vector is then *accepted*. That needs journeys which are wrong and genuinely
signed, so `forgetest` signs each hop after the change.

- The existing vector `zero_attempt_number` failed this test. Its batch sequence was taken from the attempt's number, so H9 refused it as well as C4.
- Two pairs of rules could not have separate cases. C2 was always true of a proof, while a proof rule checked the same of the outcome's checkpoint;
  C2 now applies to that checkpoint's ledger. P4 repeated C1, and no longer does.
- J3 to J7 only make an error more precise. Without one of them a later rule refuses the proof, so for those the test requires another code or hop.
- P2, P6, P10, S3 and H6 include other rules. Their removal skips the call, and the included rules have their own cases.
- H5's zero root has no case: it would take a preimage of the zero hash.

Rule names as arguments of every check, with a switch to disable one, would be shorter than text edits. It would also put a way to skip
verification into the product, and could not plant a partial bug such as the two above.
