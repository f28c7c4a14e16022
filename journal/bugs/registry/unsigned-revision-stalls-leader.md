# Unsigned revisions stalled a leader

**Found by** a model tester (evidence and API), on ea271bc.

**Symptom.** A writer submitted revisions with 262,001 empty records. Each took 800 ms of the leader's event loop, and the ledger had up to 7 elections in 30 s.

**Cause.** The records were parsed three times before the signatures were checked, and any writer could submit a revision.

**Fix.** Among clients only an administrator may submit one. That left relayers, which are not trusted either. So admission first decodes only the number, the predecessor and the operators, and checks the
signatures. The format and `Apply` are unchanged.

The tester's script now fails in its set-up, because its writer gets `unauthorized` where it waits for `invalid_revision`. The tests show both halves.

**Tests.** `TestRevisionOfAWriterIsRefusedBeforeItIsParsed`; `TestRecordsOfAnUnsignedRevisionAreNotParsed`, which counted a million allocations before.

**Cost.** A writer can no longer pass on a signed revision.
