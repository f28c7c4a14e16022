# The TypeScript client blamed a retry for a deferred message

**Found by** a model tester, on ea271bc.

**Symptom.** A message that the destination had deferred and then dropped was blocked by `retry`. The Go client said `application`.

**Cause.** Only the source knows of the deferral then, and the TypeScript client did not read its field `deferred`.

**Fix.** It reads the field, with the Go client's precedence: a deadline, a missing path and a fault on the path come first.

**Test.** `sdk/typescript/test/pending.test.ts`.

**Cost.** None.
