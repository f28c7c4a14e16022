# `up` could fail on the port of a process that had just been killed

**Found by** a model reviewer.

**Symptom.** `TestCrashesUnderLoadLoseAndRepeatNothing` once failed with an address in use after `chaos kill --all`.

**Cause.** A process counts as ended once it has lost its lock. Linux releases that lock before it closes the sockets. After 98 of 100 kills the port
was still bound when the lock was free, for up to 0.3 ms. Preemption can prolong that. The test's failure was not reproduced, so another program's use
of the port remains possible.

**Fix.** `up`, `restart` and the restart in `replica replace` wait up to 5 s for ports that are in use.

**Test.** `TestUpWaitsForThePortOfAKilledProcess`, in which a listener stands for the socket. No test covers the wait of a restart.

**Cost.** `up` reports a port of another program 5 s later.

**Not this race.** `replica replace` once found port 8600 in use in `TestRestoreKeepsMachineSnapshotsFromBeforeAReplacement`. No process of that
network had had the port, and it was within the reservation. The transport ports of test/operator end at most 32 above the base, of 128 reserved. A
reservation excludes only other tests, so another program is the likely cause.
