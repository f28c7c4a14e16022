# A congestion limit misread its link's rate limit

**Found by** a model tester (fixes). Both are regressions of unreleased changes.

| Symptom | Cause | Fix |
|---|---|---|
| After `link set --rate-limit 0`, sends were held for 20 s instead of 7 | Without its [floor](limit-jumps-to-its-floor.md), only the slow probe raised the limit | A higher or removed rate limit ends it |
| With mixed payload sizes, a stall of 1 s started a limit at a third of the rate limit | The arrivals' cost was compared with the rate limit times the cost of the last transaction's messages | It is the mean cost of the last 3 s |

**Tests.** `TestLimitEndsWhenTheRateLimitOfItsLinkRises`, `TestMixedPayloadSizesBelowARateLimitStartNoLimit`.

**Cost.** A raised rate limit that is still too low fills the queue once more. A source knows only its own payload sizes, so other sources' larger ones still make the link seem fuller.
