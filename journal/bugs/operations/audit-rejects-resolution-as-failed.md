# Open: the audit reports a correct resolution of a failed message as a violation

**Found by.** The simulator: seeds 1349 and 1513 of 702a6d2a fail `verdict_mismatch`.

**Symptom.** A destination decided a message as `channel_closed` just before its source was retired by force, so no acknowledgement arrived.
The operator resolved the unknown outcome as failed, which settles it as `cancelled`. The audit reported that the two verdicts differ. The message never executed, and no answer said that it had.

**Cause.** `resolve` treats the verdicts of messages that did not execute as interchangeable (`matchDecision` in `client`), and `--as failed` always gives `cancelled`.
`compareVerdict` in `internal/audit` requires equal verdicts, also of a resolved message.

**Not fixed**, and without a direct test. For a resolved message, the audit could compare the verdicts as `matchDecision` does.
