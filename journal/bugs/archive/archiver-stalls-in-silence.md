# The archiver stalled on a large record, on many revisions and on a certificate

**Found by** model testers (limits; operator's tools). In each case it ran and printed nothing, until the ledger stopped deciding at 64 times its history quota.

| Case | Cause | Fix |
|---|---|---|
| A record of 12 MB over 12 Mbit/s | Only a whole message reset a Go stream's watchdog, whose timeout is at most 8 s | Each read of the response resets it |
| A record that takes over a minute | The new test found it behind the first: only a whole message renewed the registry's confirmation, so the record was discarded on arrival | Each read does that too |
| 140 key changes | `CertifyHistory` sent all 11 MB of revisions with every record | The request has the number and hash of the caller's last revision. The SDK puts its own back, so its result is unchanged |
| `rotate-authority`, or an expired client certificate | A subscription took a failed handshake for an outage | It ends with `unauthorized` once most replicas fail that way. A replica's own expired certificate is still an outage, since the client can do nothing about it |

The TypeScript SDK already counted chunks.

**Tests.** `TestStreamWhoseBytesArriveIsNotSilent` and `TestSubscriptionEndsIfNoHandshakeCanSucceed` failed without the fixes. `TestCertifyHistoryOmitsTheRevisionsThatItsCallerHas` is of the new fields.

**Cost.** A timer reset and a lock per read, and a hash of one revision per record on each side. A Go subscription no longer waits for the renewal of its own expired certificate.
