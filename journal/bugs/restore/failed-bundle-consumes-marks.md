# A failed `bundle` used up the initial marks

**Found by** a model tester (operator tools), as a lead.

**Symptom.** `bundle --all-hosts` failed at one host and left the earlier hosts' bundles. A repetition refused that output, and in a new one those hosts had no marks.

**Cause.** Each permit was withdrawn while its bundle was being written.

**Fix.** All bundles are completed in temporary directories. Only then are the permits withdrawn and the directories renamed. A crash during that last step still needs `--initial`;
the opposite order could give out a mark twice.

**Test.** `TestFailedBundleCommandKeepsTheInitialMarks`.

**Cost.** None.
