# Two checks of `replica replace` that stay as they are

**Found by** a model tester (the operator's tools), by reading. Both verdicts are by reading too.

**An address from the hosts file.** `resolveTarget` returns before its address check. That check would pass, because it accepts a host that owns the
address. A hosts file may give several hosts one address, also for `init`, and placement then treats them as separate machines.

**A majority instead of the threshold.** `probeReplacement` protects the log, which needs a majority. A remote replica is already stopped, a local one
starts again at once, and the others keep their keys, so a replacement removes no signer for good. A check of the threshold would refuse the repair of
a ledger that has too few signers.
