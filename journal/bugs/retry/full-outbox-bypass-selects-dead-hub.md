# A send bypassed a congested hub's full outbox to a dead hub

**Found by** a model tester (failover). It was a regression of 442ad61, [the bypass of a dead hub's full outbox](full-outbox-blocks-failover.md).

**Symptom.** A pinned load kept the outbox of a rate-limited link full, and the other hub was down. 12 sends with different options were saved, and in 2 of 6 runs up to 7 expired.
Before 442ad61, most were refused with `backlog_full`, and none expired.

**Cause.** The age of the oldest batch counted as a failure, also on a link that drained steadily. The dead hub's outbox had capacity, so it was selected.
The later probes of the working path [did not fit in its outbox](new-sends-starve-resends.md).

**Fix.** 442ad61 is reverted. A client can repeat a refused send, whereas an expiry is final and closes an ordered channel.

**Rejected**, by reasoning: bypassing only a link without any progress. That still saves messages for an untested path, and their resend needs capacity in the full outbox when its hub returns.

**Test.** `TestFullOutboxDivertsNoSendToAnUntestedPath` fails with 442ad61.

**Cost.** A dead hub's full outbox refuses sends with new options again.
