# Other programs' load lengthened the block interval

**Found by** measurements beside builds and tests: [a p99 of 260 ms instead of 187](../../decisions/adaptive-ticks.md#other-programs-load).

**Cause.** A leader cannot tell whose load it sees. Its bounds by the run queue and the publication delay pass whenever other programs delay it.

**Fix.** The leader multiplies its own CPU time by the number of the network's processes on its ledger's fullest host. That overestimates the network's share, because most processes need less than a leader.
Below 15% of the smallest machine, neither the utilization nor the late blocks of a busy machine lengthen the interval. The leader's own event loop and CPU time still do.

**Test.** `TestLoadOfOtherProgramsDoesNotLengthenTheInterval`.

**Cost.** A quiet ledger on a machine that the network itself fills keeps its interval. Its ticks are a small part of that load. A network that uses over 15% of a machine still lengthens its ticks beside other programs, where that frees some CPU.
