# A standby relayer yielded to a slow primary

Found by a model tester (limits). After a cut, the primary returned with stalls of 0.7 s, and p99 was 750 ms instead of the standby's 250 ms.

**Cause.** The primary sent a yield notice when it had *lost* a race, and the standby obeyed. Taking the link back needed a whole poll without progress, or 5 s of lag.

**Fix.** A relayer yields only after it has lost races itself, and takes over at 100 ms of lateness. [The decision](../../decisions/relayer-races.md) has the options and the numbers.
The tester's script now has a p99 of at most 120 ms after the heal, against 118 ms during the cut.

**Tests.** `TestStandbyKeepsItsLinksWhenASlowPrimaryReturns`, `TestStandbyDeliversOnTimeWhileThePrimaryIsSlow`.

**Cost.** A primary's return repeats about 32 batches per link. A standby of 54749450 still yields on the notice.
