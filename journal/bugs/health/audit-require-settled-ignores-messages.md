# `audit --require-settled` passed with stuck messages

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After any `bench`, an unsettled message of another sender counted as pending, and the command exited 0.

**Cause.** With any client record, the auditor applied its expectation only to recorded messages. That is right for `bench`, which drains only its own.

**Fix.** `audit` sets `Config.ExpectsUnreported`.

**Tests.** `TestRequireSettledCoversMessagesWithoutAHistory`.

**Cost.** None.
