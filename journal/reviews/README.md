# Reviews

Second readings of designs, code, promises and changed tests.

- [An independent check of the operations on hosts, backups and retirements](operations-check.md)
- [Caveats that excused a loss or a leak](caveats.md)
- [Changed tests of the storage and runtime ports](changed-tests-rules-4-tstorage.md)
- [Changed tests of rules version 5](changed-tests-rules-5.md)
- [Design review](design-review.md)
- [Five known limits of the agents](optimistic-known-limits.md)
- [Reproductions of restores, and the tests that replace them](changed-tests-rules-4-restore.md)
- [Review against the libraries' sources and the specification](library-review.md)
- [Review of budgets and shares](budgets-review.md)
- [Review of changed checks and late fixes](late-changes-review.md)
- [Review of direct I/O, references into the log, open entries, handovers and forwarding](review-ledger-and-storage.md)
- [Review of first starts, restore permits and recoveries without a member](permit-review.md)
- [Review of flow control](congestion-review.md)
- [Review of hash-linked checkpoints and sublinks](cover-review.md)
- [Review of key tables, donors and deferred checks](verification-review.md)
- [Review of linked checkpoints and covers under rules version 4](cover-review-rules-4.md)
- [Review of restores and `topology apply`, and the reproduction scripts](restores-and-topology-apply.md)
- [Second reading: a permit that stays valid, changed tests and three fixes](permits-and-changed-tests.md)
- [Review of outcomes, restores, deferrals and channels](outcomes-review.md)
- [Review of short proofs, key rotation and roles](proofs-review.md)
- [Review of the changed tests of clocks, lists and statuses](changed-tests-rules-4-tclocks.md)
- [Review of the changed tests of ordered channels](changed-tests-rules-4-tchannels.md)
- [Review of the changed tests of restores, clocks, outcomes and the block schedule](changed-tests-rules-4-trestore.md)
- [Review of the fixes to time, recovery, directories and agents](ledger-review.md)
- [Review of the operators' tools](operations-review.md)
- [Review of the tests that changed with overload control, pacing, balancing and retirement](changed-tests-rules-4-overload.md)
- [Review of the tests that changed with rules version 3](changed-tests-rules-3.md)
- [Review of the tests that changed with scoped writes, the archive's comparisons and lending 3](changed-tests-rules-4-tkeys.md)
- [Review of the tests that the move of the sequencer changed](changed-tests-rules-4-tsequencer.md)
- [Review of the tests that the rule for copied disks changed](changed-tests-rules-4-tcopies.md)
- [Review of two changed clock tests](changed-tests-rules-4-tclocks2.md)
- [Second reading of the last changed tests, and a report of `test/promises` across a restore](changed-tests-rules-4-late.md)
- [Simulator seeds that fail](failing-seeds.md)
- [Tests that changed with routing by the state of links](changed-tests-rules-4-tfailover.md)
- [Tests that depended on a race](changed-tests-rules-4-flakes.md)
- [Tests that had not been seen to fail](tests-without-their-fix.md)
- [The check of the promises after the block schedule](promise-check-block-schedule.md)
- [The check of the promises under rules version 4](promise-check-rules-4.md)
- [The checker on a network that is short of CPU and refuses sends](promises-under-refusals.md)
- [The independent check of the promises](promises.md)
- [The promises under refusals, withheld messages, handovers and the upgrade](promise-check-overload.md)
- [The promises with forwarded appends, saturated machines and the split replica](promise-check-forwarding.md)
- [The simulator excused more than the limits of a restore](simulator-exemptions.md)
- [The tests of the leads about plain use and ordinary faults](leads-of-plain-use.md)
- [Three replaced tests and five open weaknesses](open-weaknesses.md)
- [Two checks of `replica replace` that stay as they are](replacement-check-verdicts.md)
- [Verdicts on the caveats of ea271bc](caveat-verdicts.md)
- [Verdicts on the suspected weaknesses of security](trust-model-verdicts.md)
- [Weaknesses that remain under rules version 3](remaining-weaknesses.md)
- [Which limits of restores have no fix](limits-without-a-fix.md)
- [Which promises the known limits of security break](security-limits-and-promises.md)
- [Records of clients' requests after the fixes of rules version 5](record-check-rules-5.md)
- [Review of the tests that changed with the work on small machines](changed-tests-small-machines.md)
- [Final check of the promises under overload](promise-check-small-machines.md)
- [Known bugs of 54749450 that had no test](bugs-without-a-test.md)
- [The remedies of `health` for hangs and lockouts](remedies-of-hangs.md)
- [Tests that changed after 4201d2d8, and their second readers](changed-tests-hangs-and-limits.md)
- [The check of clients' requests after the fixes of hangs and limits](promise-check-hangs-and-limits.md)
- [The false reports of 54749450](false-reports.md)
- [False statements of the manual, and the list of open bugs](false-statements-of-the-manual.md)
- [The tests that were weaker at 54749450](weakened-tests.md)
- [Review of the tests that changed with the last finds](changed-tests-last-finds.md)
- [Checks after the last fixes](promise-check-last-finds.md)
