# One claim with the greatest time disabled every watcher

Found by a model tester (evidence and API).

**Symptom.** After a claim with the time 2^53 - 1, no watcher challenged or logged anything, and a forged batch executed.

**Cause.** The claim's maturity exceeded `ir.MaxTime`, so the whole status response did not decode. The watcher dropped that error and read the same page for ever.

**Fix.** The status query saturates the maturity; blocks compute what they did. A watcher that gets no statuses assumes that every unconfirmed claim stands, so it also
challenges at a replica of the previous release. It logs each failed request, and `health` reports lasting ones as `watchers_failing`.

**Tests.** `TestClaimWithTheGreatestTimeDisablesNoWatcher`, `TestStatusOfAClaimWithTheGreatestTimeDecodes`, `TestWatcherReportsALastingError`. The simulator ends some seeds with this attack.

**Cost.** None.
