# Nothing named a full disk as the cause of a stop

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** A replica stopped on a full disk that also held its log, and neither `health` nor `up` said why. The tester's script is lost; this is the case that its name
led to.

**Cause.** Both quote the process's log or standard error, which the process could not write.

**Fix.** Both ask the file system. Running processes report it too, so that it shows from another machine while any process of the host runs.

**Tests.** `TestFullDiskIsReportedWithoutALog`, on a tmpfs. It skips where user namespaces are not allowed.

**Cost.** None.
