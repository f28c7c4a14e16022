# `ledger losses` exited 0 with an incomplete list

**Found by** a model tester (operator's tools): in one run, 13 lost messages were outside the listed ranges. That run was not repeated, so an early read is only its likely cause.

**Cause.** Until a source's stream ends arrive, the ledger has no ranges for it. The command printed a note on standard error, and succeeded. The manual runs it right after the restore.

**Fix.** It waits for the pending sources up to `--timeout`. If some remain, it prints the known ranges and exits 1.

**Test.** `TestLossesFailWhileASourceIsPending`, which stops the relayers.

**Cost.** While a source is down, the command takes 10 s and fails.
