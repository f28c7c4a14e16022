# The start and the end of a slew shorten a delay

**Found by** `TestSlewOfMostClocksIsReportedAsAStep`, which applied a block 39 µs early once another log write had moved its schedule. It failed for 6 of 40 other seeds, by up to 0.9 ms. No real clock was slewed.

**Cause.** `monotonic.Clock` compared the system's clock with the raw one every 100 ms, and applied the last interval's rate until then. After a slew by 1/12 it fell up to 8 ms behind, and caught up at the next sample.
At the start of a slew it ran as far ahead. A delay that began or ended there was short by that much.

| Option | Result |
|---|---|
| Wait 1 s after the slew, in the test | Hides the defect. Reverted |
| Read the raw clock at every call | Not tried: one system call per read of the time |
| Read it at every call during a slew | Fixes only the end |
| Also read it once per millisecond outside a slew | Chosen |

**Fix.** Between samples the clock is limited by the raw clock, by the same formula as at a sample, so there is nothing to catch up. A slew goes unnoticed for at most 1 ms, which is 83 µs at 1/12.

**Test.** `TestStartAndEndOfASlewShortenNoDelay`: 400 ms counted as over 406 ms, and now as at most 400.4 ms, the documented 0.1%. The ledger's test has its earlier timing again.
Its group allows no error at all, and 1 of 100 seeds fails by 93 µs: the permitted 0.1% applies until the first sample after the slew.

**Cost.** Up to 1,000 more system calls per second and process, and one per read of the time during a slew. The effect on throughput was not measured.

The remaining 0.1% was [removed later](slews-and-small-steps-shorten-delays.md).
