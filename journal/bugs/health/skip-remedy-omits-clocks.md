# The remedy for a silent witness omitted the clocks

**Found by** a model tester (the operator's tools).

**Symptom.** A ledger rebooted with clocks 2 hours ahead. After the `ledger skip-witness` that `health` printed, a message expired early.

**Cause.** A skip also ends the check of the time. The manual and the command's help required right clocks, and `health` only current disks.

**Fix.** Every remedy of `health` with a skip states both conditions. The command itself still does not check the clocks.

**Test.** `TestEverySkipOfAWitnessRequiresRightClocks`.

**Cost.** None.
