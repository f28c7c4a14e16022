# The audit reported a correct resolution of a failed message as a violation

**Found by.** The simulator: seeds 1349 and 1513 of 702a6d2a fail `verdict_mismatch`.

**Symptom.** A destination decided a message as `channel_closed` just before its source was retired by force, so no acknowledgement arrived.
The operator resolved the unknown outcome as failed, which settles it as `cancelled`. The audit reported that the two verdicts differ. The message never executed, and no answer said that it had.

**Cause.** `resolve` treats the verdicts of messages that did not execute as interchangeable, and `--as failed` always gives `cancelled`.
`compareVerdict` in `internal/audit` requires equal verdicts, also of a resolved message.

**Fix.** A source's or client's `cancelled` beside another failure is judged when the audit finishes, and is a violation unless the source has logged a resolution of that message.
The judgement waits because a client's record can arrive before the source's event. A resolution that contradicts the destination about the execution is still a violation.

**Test.** `TestResolutionAsFailedAgreesOnlyWithAFailure`. Its second case was the expected failure. Seeds 145, 1349, 1513, 2025, 2785 and 3497 pass.

The first version accepted any two failures of a resolved message. A second reader found that looser than needed.
