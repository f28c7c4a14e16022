# One message on a slow path switched off failover for its stream

**Found by.** A model tester (record against promises).

**Symptom.** A later message waited 1,232 s behind a dead hub while another worked.

**Cause.** A group's timer follows its oldest message. After a revision had shortened the route, that one was due last.

**Fix.** Under rules version 3 such a revision starts a resend over the new route, as a return to the preferred path does. A resend in progress is
restarted instead of cancelled.

**Test.** `TestMessageOnASlowPathDoesNotDelayTheFailoverOfLaterOnes`.

**Cost.** One more attempt of the messages on the slow path.
