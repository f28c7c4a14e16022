# `followInbox` hung on a cursor of the wrong type

**Found by** a model tester (clients), on ea271bc.

**Symptom.** With `null`, `""` or `"1\n"` it gave neither an entry nor an error.

**Cause.** The check of the cursor coerced it, and the refusal of the undecodable request counted as `unavailable`, which a subscription retries without end.

**Fix.** The cursor is validated, and an undecodable request gives `invalid_argument`.

**Test.** In TypeScript, "input that would be changed or ignored is refused by name".
