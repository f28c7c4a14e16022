# Two ledgers waited for each other after a restore

**Found by** the simulator, seed 480 at 0c6f8e1.

**Symptom.** `remedy_failed`: b waited because a had a contradicting checkpoint of keys that were no longer valid. a had restarted too, and waited for b. Neither took the restore's revision.

**Cause.** The simulated operator differed from `ledger restore`. The command lets the other ledgers skip the restored one whatever they wait for; the simulator did so only if it was stopped.

**Fix.** The simulator does what the command does, and the seed passes at that commit. Comparing the two showed that the command [skipped too much](../clocks/reboot-expires-early.md).

**Test.** `TestRestoreEndsTheWaitOfTwoLedgersForEachOther` builds the same wait on real processes, with the sequencer in either role. The command ends it.
