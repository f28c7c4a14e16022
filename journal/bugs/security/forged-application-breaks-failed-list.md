# A forged application name broke the list of failed messages

**Found by.** A model tester (evidence and API).

**Symptom.** `messages --failed` exited 1 for that pair of ledgers.

**Cause.** A settlement link decided messages of any application name, and the API parses only valid ones.

**Fix.** Under rules version 3 the destination refuses a name that no revision can add. The SDK skips such decisions in older history.

**Test.** `TestExpiryOfAnInvalidApplicationNameIsRefused`, `TestFailureWithAnInvalidApplicationNameIsNotListed`.

**Cost.** None.
