# Refused resends wrote their payloads to the source's log twice a second

**Found by** a model tester (the SDKs). A regression of 9073c25.

**Symptom.** With a full backlog and 3,000 channels of one unknown fate of 2 KB each, an idle Go client transmitted about 300 MB in 35 s.

**Cause.** Each try has a message of every channel, and the delay between tries was at most 500 ms.

**Fix.** While all channels of a group are refused, the delay doubles until the group transmits 32 KiB/s. A waiting sender or a new resend ends the delay. TypeScript resends only for a waiting write.

**Test.** `TestLargeRefusedResendBacksOffUntilASenderWaits`.

**Cost.** Without a waiting sender, a resend of 1 MiB can follow the end of the refusal by 32 s.
