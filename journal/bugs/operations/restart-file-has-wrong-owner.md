# The announcement of a restart had its caller's owner and umask

**Found by** a model tester (operator tools), as a lead.

**Symptom.** By the code, a `run/NAME.restart` of root failed the service user's next restart, and with umask 077 the process could not read it.

**Cause.** The command created the file and opened it for writing.

**Fix.** It locks the existing directory of the process's keys, which both users can read.

**Test.** `TestRestartAnnouncementCreatesNoFile`. No test runs as two users.

**Cost.** None.
