# Lead: expire attempts carry the whole payload, past every limit

**Found by.** A model tester, by reading. Refuted in part, by reading.

An expire attempt does carry the payload, and the `rate_limit` of the message's own path does not apply, because it takes the settlement link. It is not unlimited: it is a resend of
the settlement group, so it pays a token per 2 KiB from the base rate or the settlement link's pace, which follows that link's queue. It also needs its owner's share of the outbox and the timers' budget.

The payload stays, because the destination's record of an expired message is where its proof and `messages --failed --batch` find it.

**Measured.** With a timeout below the round trip, every message makes an expire attempt. At 2,000 messages/s of 32 bytes for 5 minutes they kept up, and none failed.
Large payloads were not measured.
