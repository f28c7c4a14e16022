# `TestBrowser` failed now and then

**Found by** CI, and by a model tester (flaky tests), who saw three more failures.

| Case | Cause | Fix |
|---|---|---|
| Forgeries | CI's output has the root `3416633900283352`. The explorer took 16 digits for a hash only if one was a letter, which fails for 1 root in 1,845, and the page has two | A hash also follows `root`, `key` or `digest`. A new case failed without that |
| A stalled channel had two red edges | Earlier cases had stopped `bypass` three times, and each relapse multiplies a link's hold-down by 4 | Its own network. The assertion is unchanged; the tester's patch had exempted avoided links |
| A stalled channel had two red edges on its own network, in one of five runs on eight busy cores | The test counted them once. That run does not name the second edge. With three networks on one core, single observations reported the links of processes that answered too late, in one run only `gamma ↔ rollup`, and later ones withdrew them. A stuck acknowledgement of the first message, the first guess, added no edge | It waits until `alpha ↔ hub` is the only red edge. Any other that stays still fails it; one that disappears no longer does |
| A stuck message read "on time" after `retry` | The message was withheld, and its status lost the cause | The product was fixed by `stopped_link`. A new case forces that state, beside the old one |
| No "outcome unknown" within 60 s of a restore | **Not established.** It failed in 1 of 17 whole runs, and in none of 24 alone. The earlier cases leave both directions between `beta` and `gamma` in a hold-down, which fits, and was not shown | Its own network |

Each of the 15 cases with a fault now gets a new network. Three of them had relied on the halt that an earlier case left, and one on an earlier execution; they now make those themselves.
With four at a time, the test took 94 s on 20 cores at a load of 80, against 204 s in CI before.

A failed `.ci/run` ends with each failed test's name and its last lines, without the networks' logs.
