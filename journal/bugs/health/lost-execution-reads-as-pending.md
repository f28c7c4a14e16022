# An execution that a restore had lost read as an ordinary pending message

**Found by** a model tester, on ea271bc.

**Symptom.** A message executed, its acknowledgement was held up, and its destination was restored from an earlier backup. Its status was then `pending`
without `outcome_unknown`, in both SDKs. A Go client that had read the outcome went on to report `executed`.

**Cause.** Until the source's stream ends arrived, the destination answered that it had no decision. Afterwards it answered `outcome_unknown`, which the SDKs
ignored until the source had learned it too. The Go client replaced every unknown outcome by its cached verdict, not only that of an outage.

**Fix.** Until the stream ends arrive, the status and the proof of an undecided message fail with `rolled_back` at the destination. It is an error and no new
field, so that a client of the raw API cannot overlook it. Both SDKs set `outcome_unknown` for either answer, and the Go client drops its cached verdict.

**Failed attempt.** The first fix only read the verdict `outcome_unknown`. The test on real processes, with the relayers stopped, showed the other two causes.

**Tests.** `TestExecutionThatARestoreLostHasAnUnknownOutcome`, `TestDecisionThatTheDestinationLostIsAnUnknownOutcome`,
`TestPrunedDigestIsNotReportedAsAMissingOutcome`, `TestStatusAcrossRestores`.

**Cost.** Until the stream ends arrive, such a status lists the destination in `unreachable`, and `stream advance` fails.
