# The backoff grew although every probe was answered

**Found by** a model tester, also on ea271bc.

**Symptom.** A hub with `outbox_bytes` of 1 MB forwarded 43 messages of each resend. The pause between rounds grew to over 30 s, and about 22 of 500 messages expired on an idle path.

**Cause.** Each round ends with a timeout, and the backoff counted all timeouts until everything overdue had settled.

**Fix.** Under rules version 3, it counts only those since the last probe that was acknowledged within its round trip. A later answer resets nothing: on a congested path,
the next probe would replace each one before its acknowledgement. The paths' failure counts stay, and so does the small size of later probes.

**Test.** `TestAnsweredProbesCauseNoBackoff` fails without the fix.

**Cost.** A hub that drops most of each resend gets one per two round trips, within the same retry tokens.
