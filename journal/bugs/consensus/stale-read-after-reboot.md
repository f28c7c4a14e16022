# After a reboot with clocks that were behind, reads denied a confirmed send

**Found by** a model tester (replication and storage), on ea271bc.

**Symptom.** With a finality delay of 20 s and clocks 20 s behind, `status` gave `unknown_message` for about 19 s.

**Cause.** By those clocks the last block was not final yet, so reads took it for one that no replica had applied.

**Fix.** After an outage that no boot clock has measured, reads wait for every block in the log.

**Rejected.** Raising the bound to the clocks plus the finality delay: reads under load would wait for new blocks too.

**Test.** `TestReadAfterARebootWithClocksThatAreBehindSeesEveryConfirmedSend`.

**Cost.** After a reboot of all its machines, a ledger's reads can wait one finality delay.
