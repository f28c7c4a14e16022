# A source does not refuse sends while a ledger ahead of it is overloaded

**Found by** the benchmarks of `overload.md`.

**Symptom.** Above the capacity of a hub, latency grows without a bound, and sources resend what is only late. Nothing is lost, but messages can expire.

**Cause.** A leader refuses only for its own lateness. From a source, an overloaded path looks like one that recovers from an outage, during which sends must be saved.

**Not fixed.** It takes a signal from the late ledger, and a controller that copes with up to 12 s of finality delay. Commit e47890b has that attempt. `congestion.md` has the targets that it missed, and `congestion-review.md` the
ten defects that one review found in it, among them a saved message that was reported as refused. It was not tried again.

**Tests.** `TestKnownIssueSourceSavesMoreThanItsPathCarries`, which is expected to fail.
