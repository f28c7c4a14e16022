# A crash after a majority had set its disks aside needed a forced recovery

**Found by** a model tester (log comparison).

**Symptom.** A returned disk won over a majority of backups. One crash while they caught up left the ledger down until a forced recovery. Nothing was
lost.

**Cause.** Those disks counted as empty until they were current, and no poll ends with a majority of empty disks.

**Fix.** The reset disk's `RECOVERING` mark stores the term of the leader for which it was set aside, and a new frame kind reports it. A log with an
entry of that term has every committed entry that the disk dropped, so the disk does not count as empty if the poll's floor has that term or a later
one. A disk that had lost data before stores no term. A leader reports a differing log only once an entry of its own term is on its disk.

**Model.** `models/recovery.pml` now has marked disks, any number of which may be empty, and two set-asides. The rule is safe for three members with
three terms and two restarts (18.8 million states) or two terms and three restarts, and for four members with two terms and two restarts. The search
with three terms and three restarts did not finish, after 41 million states without an error. Never counting such a disk is unsafe with one restart.
The model has no reused terms.

**Tests.** `TestGroupRecoversFromACrashAfterAMajorityHasSetItsDisksAside` failed in all 24 seeds.
`TestDisksThatWereSetAsideCountAsEmptyWithoutTheirLeadersLog` and `TestResetTermLastsAsLongAsItsMark` are guards. On real processes of one host, the
ledger continued after the leader was killed or stopped, and after all followers were killed.

**Cost.** A follower whose query arrives before that write asks again with the leader's next message.
